//! A player's entry in a roster, as text: `KEY[+LIFE][@IP:PORT]`.

use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;

use anyhow::{Context, Error, Result};
use skidline_sync::{Life, PublicKey};

/// For whoever has tried to race with keys alone.
pub const HOW_TO_ANNOUNCE: &str = "With keys alone a race could be run twice, and have two results. Start each `peer` \
    with --announce before the roster's file exists. It prints KEY+LIFE, and waits. Give those lines to `skidline roster`, \
    or write the lives in the roster as \"first_lives\", in seat order";

/// What `peer --announce` prints, and `roster` takes.
pub struct Entry {
    pub key: PublicKey,
    pub life: Option<Life>,
    pub address: Option<SocketAddr>,
}

impl FromStr for Entry {
    type Err = Error;

    fn from_str(text: &str) -> Result<Entry> {
        let (text, address) = split(text.trim(), '@');
        let (key, life) = split(text, '+');
        Ok(Entry {
            key: key.parse().map_err(Error::msg).context("public key")?,
            life: life.map(str::parse).transpose().map_err(Error::msg).context("life")?,
            address: address.map(str::parse).transpose()?,
        })
    }
}

impl fmt::Display for Entry {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.key)?;
        self.life.iter().try_for_each(|life| write!(f, "+{life}"))?;
        self.address.iter().try_for_each(|address| write!(f, "@{address}"))
    }
}

fn split(text: &str, at: char) -> (&str, Option<&str>) {
    text.split_once(at).map_or((text, None), |(before, after)| (before, Some(after)))
}
