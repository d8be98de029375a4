//! The ticket: where the host is, and a secret that gets its bearer into the lobby.

use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use skidline_iroh::Relay;
use skidline_iroh::iroh::{EndpointAddr, TransportAddr};
use skidline_lobby::{Secret, from_code, to_code};

const PREFIX: &str = "skid1";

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
        write!(f, "{PREFIX}{}", to_code(self))
    }
}

impl FromStr for Ticket {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Ticket> {
        let text: String = text.split_whitespace().collect();
        text.strip_prefix(PREFIX)
            .and_then(from_code)
            .context("that is not a whole ticket: copy all of what `skidline host` printed")
    }
}
