//! The ticket: where the host is, and a secret that gets its bearer into the lobby.

use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Result};
use data_encoding::BASE32_DNSSEC;
use serde::{Deserialize, Serialize};
use skidline_iroh::Relay;
use skidline_iroh::iroh::{EndpointAddr, TransportAddr};
use skidline_sync::Hash;

const PREFIX: &str = "skid1";
/// Bytes of a hash at the end, to tell a ticket that was damaged in a chat from a host that is gone.
const CHECK: usize = 2;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Secret([u8; 16]);

impl Secret {
    pub fn draw() -> Result<Secret> {
        let mut bytes = [0; 16];
        getrandom::fill(&mut bytes).context("the system has no source of randomness")?;
        Ok(Secret(bytes))
    }

    /// How the names of the ticket's races begin. It is public, and gives the secret away to nobody.
    pub fn name(&self) -> String {
        format!("race-{}", &Hash::of(&self.0).to_string()[..24])
    }
}

#[derive(Serialize, Deserialize)]
pub struct Ticket {
    pub secret: Secret,
    pub host: EndpointAddr,
    relay_certificate: Option<Vec<u8>>,
}

impl Ticket {
    pub fn new(secret: Secret, mut host: EndpointAddr, relay: Relay) -> Ticket {
        // The relay is enough to meet at, and the ticket is then shorter and names no home address.
        let has_relay = !matches!(relay, Relay::None);
        host.addrs.retain(|address| TransportAddr::is_relay(address) == has_relay);
        let relay_certificate = match relay {
            Relay::At { certificate, .. } => certificate,
            Relay::None | Relay::Public => None,
        };
        Ticket { secret, host, relay_certificate }
    }

    /// Everyone uses the host's relay, so a player who restarts is still where the card says.
    pub fn relay(&self) -> Relay {
        let certificate = self.relay_certificate.clone();
        let url = self.host.relay_urls().next().cloned();
        url.map_or(Relay::None, |url| Relay::At { url, certificate })
    }
}

impl fmt::Display for Ticket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = postcard::to_stdvec(self).map_err(|_| fmt::Error)?;
        bytes.extend_from_slice(&Hash::of(&bytes).0[..CHECK]);
        write!(f, "{PREFIX}{}", BASE32_DNSSEC.encode(&bytes))
    }
}

impl FromStr for Ticket {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Ticket> {
        let text: String = text.split_whitespace().collect();
        let decode = || {
            let bytes = BASE32_DNSSEC.decode(text.strip_prefix(PREFIX)?.as_bytes()).ok()?;
            let (body, check) = bytes.split_last_chunk::<CHECK>()?;
            postcard::from_bytes(body).ok().filter(|_| Hash::of(body).0.starts_with(check))
        };
        decode().context("that is not a whole ticket: copy all of what `skidline host` printed")
    }
}
