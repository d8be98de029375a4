//! What gets a player into a party: its secret, and whom to call.

use std::fmt;
use std::str::FromStr;

use data_encoding::BASE32_DNSSEC;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use skidline_sync::{Bytes, Hash, Life, PublicKey, Roster};

use crate::error::within;
use crate::{Error, MAX_ADDRESS, encode};

const PREFIX: &str = "party1";
/// Bytes of a hash at the end, to tell a code that was damaged in a chat from a host that is gone.
const CHECK: usize = 2;

/// A key, and where its [`Network`](crate::Network) finds it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contact {
    /// The player's public key.
    pub key: PublicKey,
    /// Over UDP it is text, such as `192.0.2.1:7000`. WebRTC and a `Transport` need none.
    pub address: Vec<u8>,
}

/// All that is needed to join a party, or to come back to it. As text it is letters and digits, which survive any chat.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Invitation {
    pub(crate) secret: Bytes<16>,
    pub(crate) founder: PublicKey,
    /// Whether the contacts are the only members that there can be.
    pub(crate) is_closed: bool,
    pub(crate) contacts: Vec<Contact>,
}

impl Invitation {
    /// To a party that anyone who has the invitation may join. `secret` must come from a secure source of randomness.
    ///
    /// [`Party::host`](crate::Party::host) makes one by itself.
    pub fn open(secret: [u8; 16], host: Contact) -> Invitation {
        let (secret, founder) = (Bytes(secret), host.key);
        Invitation { secret, founder, is_closed: false, contacts: vec![host] }
    }

    /// To a party of these `members` and no others, as from a matchmaker or a platform's lobby. It need not be secret.
    ///
    /// Each member gives the same name and the same keys, in the same order. Those are their places, and the first who is there hosts.
    pub fn closed(name: &str, members: Vec<Contact>) -> Result<Invitation, Error> {
        let keys = Vec::from_iter(members.iter().map(|it| it.key));
        let (secret, founder) = (Bytes::of(&encode(&(name, &keys))), keys.first().copied());
        let founder = founder.unwrap_or_default();
        Invitation { secret, founder, is_closed: true, contacts: members }.checked()
    }

    /// A name for the party that gives its secret away to nobody.
    pub fn name(&self) -> String {
        format!("party-{}", Bytes::<12>::of(&self.key()))
    }

    /// Whom a newcomer calls.
    pub fn contacts(&self) -> &[Contact] {
        &self.contacts
    }

    pub(crate) fn key(&self) -> [u8; 32] {
        blake3::derive_key("skidline party", &encode(&(self.secret, self.founder, self.is_closed)))
    }

    pub(crate) fn position(&self, key: &PublicKey) -> Option<usize> {
        self.contacts.iter().position(|it| it.key == *key)
    }

    pub(crate) fn admits(&self, key: &PublicKey) -> bool {
        !self.is_closed || self.position(key).is_some()
    }

    /// The contacts, as the seats of a race that has the party's name.
    pub(crate) fn roster(&self) -> Result<Roster, Error> {
        let keys = Vec::from_iter(self.contacts.iter().map(|it| it.key));
        crate::start::roster_of(self.name(), &keys, &vec![Life::default(); keys.len()])
    }

    pub(crate) fn checked(self) -> Result<Invitation, Error> {
        self.roster()?;
        self.contacts.iter().try_for_each(|it| within("address", &it.address, MAX_ADDRESS))?;
        Ok(self)
    }
}

impl fmt::Debug for Invitation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Invitation(to {})", self.name())
    }
}

impl fmt::Display for Invitation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{PREFIX}{}", to_code(self))
    }
}

impl FromStr for Invitation {
    type Err = Error;

    fn from_str(text: &str) -> Result<Invitation, Error> {
        let text: String = text.split_whitespace().collect();
        let read = text.strip_prefix(PREFIX).and_then(from_code::<Invitation>);
        read.and_then(|it| it.checked().ok()).ok_or(Error::BadInvitation)
    }
}

/// Any value as letters and digits, with a check: for an invitation of a game's own that says more.
pub fn to_code(value: &impl Serialize) -> String {
    let mut bytes = encode(value);
    bytes.extend_from_slice(&Hash::of(&bytes).0[..CHECK]);
    BASE32_DNSSEC.encode(&bytes)
}

/// The reverse of [`to_code`], if the code is whole.
pub fn from_code<T: DeserializeOwned>(code: &str) -> Option<T> {
    let bytes = BASE32_DNSSEC.decode(code.as_bytes()).ok()?;
    let (body, check) = bytes.split_last_chunk::<CHECK>()?;
    postcard::from_bytes(body).ok().filter(|_| Hash::of(body).0.starts_with(check))
}
