//! Version 3 of the protocol, frozen: enough of it to check what its races saved.
//!
//! **Never change a type or a rule here, or in `replay/v3`.** They say what was signed then, flaws and all, and
//! `fixtures/protocol-3` holds them to it. They share only `base` with the live code, and the types of their answers.
//!
//! Nothing here signs, and no peer takes a message of these types. No race of a later version passes here either:
//! a log must begin with a start that a quorum signed as version 3.

pub mod abandonment;
pub mod log;
pub mod result;
pub mod run;

use serde::{Deserialize, Serialize};

use crate::{Hash, Roster, Seat, Signature};

pub const VERSION: u32 = 3;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signed<T> {
    pub seat: Seat,
    pub body: T,
    signature: Signature,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificate<T, S = Signature> {
    body: T,
    signatures: Vec<(Seat, S)>,
}

impl<T, S> Certificate<T, S> {
    fn signers(&self) -> crate::Seats {
        self.signatures.iter().map(|&(seat, _)| seat).collect()
    }
}

/// The kinds of signed statement that files hold.
#[derive(Clone, Copy)]
enum Kind {
    Run = 1,
    Vote = 2,
    CheckpointVote = 4,
}

/// What the signatures of one race are bound to.
struct Context<'a> {
    roster: &'a Roster,
    race: Hash,
    /// The hash of the start ruling, and a running hash of all the rulings. Zero until the start.
    start: Hash,
    rulings: Hash,
}

impl Context<'_> {
    fn check(&self, kind: Kind, seat: Seat, body: &impl Serialize, by: &Signature) -> bool {
        let binding = if matches!(kind, Kind::Vote) { self.rulings } else { self.start };
        let message = encode(&(b"skidline/2", self.race, binding, kind as u8, seat, body));
        self.roster.signed(seat, &message, by)
    }
}

/// The hash of the roster's name, keys and any first lives.
pub fn race(roster: &Roster) -> Hash {
    let keys = Vec::from_iter(roster.seats().iter().filter_map(|seat| roster.key(seat)));
    let lives = Vec::from_iter(roster.seats().iter().filter_map(|seat| roster.first_life(seat)));
    Hash::of(&match lives.is_empty() {
        true => encode(&(roster.race(), keys)),
        false => encode(&(roster.race(), keys, Some(lives))),
    })
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, Vec::new()).expect("plain values always encode")
}

pub fn quorum(members: usize) -> usize {
    if members < 4 { members / 2 + 1 } else { (members + 3) / 2 }
}
