//! The ticket: where the host is, and a secret that gets its bearer into the lobby.

use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use skidline_iroh::iroh::{EndpointAddr, RelayUrl};
use skidline_iroh::{Node, Relay};
use skidline_lobby::Secret;
use skidline_party::{Contact, from_code, to_code};
use skidline_sync::Bytes;

const PREFIX: &str = "skid1";

#[derive(Clone, Serialize, Deserialize)]
pub struct Ticket {
    pub secret: Secret,
    pub host: EndpointAddr,
    relay_certificate: Option<Vec<u8>>,
    /// The relay through which a race goes on if the first dies. If there is one, it follows the rest.
    #[serde(skip)]
    pub spare: Option<RelayUrl>,
}

impl Ticket {
    pub fn new(secret: Secret, node: &Node, relay: Relay) -> Ticket {
        // The relay is enough to meet at, and the ticket is then shorter and names no home address.
        let (mut host, has_relay) = (node.address(), !matches!(relay, Relay::None));
        host.addrs.retain(|it| if has_relay { it.is_relay() } else { it.is_ip() });
        let relay_certificate = match relay {
            Relay::At { certificate, .. } => certificate,
            Relay::None | Relay::Public => None,
        };
        Ticket { secret, host, relay_certificate, spare: node.spare_relay().filter(|_| has_relay) }
    }

    pub fn contact(&self) -> Contact {
        let address = postcard::to_stdvec(&self.host).unwrap_or_default();
        Contact { key: Bytes(*self.host.id.as_bytes()), address }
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
        let code = self.spare.as_ref().map_or_else(|| to_code(self), |it| to_code(&(self, it)));
        write!(f, "{PREFIX}{code}")
    }
}

impl FromStr for Ticket {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Ticket> {
        let text: String = text.split_whitespace().collect();
        let with_spare = |(ticket, spare)| Ticket { spare: Some(spare), ..ticket };
        text.strip_prefix(PREFIX)
            .and_then(|code| from_code(code).map(with_spare).or_else(|| from_code(code)))
            .context("that is not a whole ticket: copy all of what `skidline host` printed")
    }
}
