//! Who could sign, and what each signature was bound to.

use ed25519_zebra::VerificationKey;
use serde::{Deserialize, Serialize};

use crate::{Bytes, Hash, Life, Seat, Seats, Signature, Version};

/// All that a reader trusts. Its keys must have been checked: none is of small order, or there twice.
pub struct Roster {
    pub race: String,
    pub keys: Vec<Bytes<32>>,
    /// One for each key, or none.
    pub first_lives: Vec<Life>,
}

impl Roster {
    /// What the race is.
    pub fn hash(&self) -> Hash {
        let Roster { race, keys, first_lives } = self;
        Hash::of(&match first_lives.is_empty() {
            true => encode(&(race, keys)),
            false => encode(&(race, keys, Some(first_lives))),
        })
    }

    /// None, if it has more keys than a race could.
    pub(crate) fn seats(&self) -> Seats {
        Seats::ALL.filter(|seat| (seat.index() + 1..=8).contains(&self.keys.len()))
    }

    /// By the rules of ZIP-215.
    pub(crate) fn signed(&self, seat: Seat, message: &[u8], signature: &Signature) -> bool {
        let key = self.keys.get(seat.index()).and_then(|it| VerificationKey::try_from(it.0).ok());
        let signature = ed25519_zebra::Signature::from_bytes(&signature.0);
        key.is_some_and(|key| key.verify(&signature, message).is_ok())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signed<T> {
    pub seat: Seat,
    pub body: T,
    pub signature: Signature,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificate<T, S = Signature> {
    pub body: T,
    pub signatures: Vec<(Seat, S)>,
}

impl<T, S> Certificate<T, S> {
    pub fn signers(&self) -> Seats {
        self.signatures.iter().map(|&(seat, _)| seat).collect()
    }
}

/// The kinds of signed statement that files hold.
#[derive(Clone, Copy)]
pub enum Kind {
    Run = 1,
    Vote = 2,
    CheckpointVote = 4,
}

/// The race that signatures are of.
pub struct Context<'a> {
    pub version: Version,
    pub roster: &'a Roster,
    pub race: Hash,
}

impl Context<'_> {
    /// `binding` is a hash of the log, as far as this kind of statement is bound to it.
    pub fn check(
        &self,
        (kind, binding): (Kind, Hash),
        seat: Seat,
        body: &impl Serialize,
        by: &Signature,
    ) -> bool {
        let said = (self.race, binding, kind as u8, seat, body);
        let message = match self.version {
            Version::V3 => encode(&(b"skidline/2", said)),
            Version::V4 => encode(&(b"skidline:", 4u32, said)),
        };
        self.roster.signed(seat, &message, by)
    }
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, Vec::new()).expect("plain values always encode")
}

pub fn quorum(members: usize) -> usize {
    if members < 4 { members / 2 + 1 } else { (members + 3) / 2 }
}
