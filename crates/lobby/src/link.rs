//! The link: where the page is, whose race it is, and a secret that gets its bearer into the lobby.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use skidline_party::{Contact, Invitation, from_code, to_code};
use skidline_sync::{Hash, PublicKey};
use skidline_webrtc::{Meeting, random};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Secret([u8; 16]);

impl Secret {
    pub fn draw() -> Secret {
        Secret(random().0)
    }

    /// How the names of the ticket's races begin. It is public, and gives the secret away to nobody.
    pub fn name(&self) -> String {
        format!("race-{}", &Hash::of(&self.0).to_string()[..24])
    }

    pub(crate) fn invitation(&self, host: Contact) -> Invitation {
        Invitation::open(self.0, host)
    }

    /// What shows that `key` knows the secret. The introducer sees it, and can get no other key in with it.
    pub fn pass(&self, key: &PublicKey) -> [u8; 32] {
        blake3::derive_key("skidline lobby pass", &[&self.0[..], &key.0].concat())
    }
}

/// `PAGE/#race=CODE`, and `&via=INTRODUCER` if that is not the page's server. A browser sends no server what follows the `#`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Link {
    pub page: String,
    pub introducer: String,
    pub secret: Secret,
    /// Only this key's word counts in the lobby.
    pub host: PublicKey,
}

#[derive(Debug, thiserror::Error)]
#[error("that is not a whole link: copy all of it")]
pub struct BadLink;

impl Link {
    pub fn contact(&self) -> Contact {
        Contact { key: self.host, address: Vec::new() }
    }

    pub fn meeting(&self) -> Meeting {
        Meeting::new(&self.introducer, self.secret.name())
    }
}

impl fmt::Display for Link {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/#race={}", self.page, to_code(&(self.secret, self.host)))?;
        if self.introducer == self.page { Ok(()) } else { write!(f, "&via={}", self.introducer) }
    }
}

impl FromStr for Link {
    type Err = BadLink;

    fn from_str(text: &str) -> Result<Link, BadLink> {
        let (page, fragment) = text.trim().split_once('#').ok_or(BadLink)?;
        let page = page.split('?').next().unwrap_or(page).trim_end_matches("index.html");
        let page = page.trim_end_matches('/');
        let field = |name| fragment.split('&').find_map(|it| it.strip_prefix(name));
        let (secret, host) = field("race=").and_then(from_code).ok_or(BadLink)?;
        Ok(Link {
            page: page.into(),
            introducer: field("via=").unwrap_or(page).into(),
            secret,
            host,
        })
    }
}
