//! What a feed and a spectator say. It is public for tests and the fuzzer, and not stable.
//!
//! A feed is a stream of [`Item`]s. The stream travels in [`Answer`]s to the spectator's [`Ask`]s.

#![allow(missing_docs)]

use std::time::Duration;

use serde::{Deserialize, Serialize};
use skidline_protocol::wire::{CheckpointCertificate, Claim, Conditions, Entry, encode};
use skidline_sync::{Bytes, Frame};

use crate::Address;

/// Every path takes a datagram of this length.
pub const LONGEST_DATAGRAM: usize = 548;
/// The most that an [`Answer::Data`] adds to its bytes.
pub const DATA_HEADER: usize = 22;
/// No honest item comes near this length.
pub const LONGEST_ITEM: usize = 1 << 20;
/// The most of the stream that may be on its way.
pub const WINDOW: u64 = 32 * 1024;
/// The most gaps in one [`Ask`], and addresses in one [`Answer::Full`].
pub const LONGEST_LIST: usize = 8;
/// Each end says something this often, and takes the other for gone after the longer time.
pub const PULSE: Duration = Duration::from_millis(250);
pub const SILENCE: Duration = Duration::from_secs(2);

/// Drawn afresh for each feed that a spectator asks. Nobody off the path can guess it.
pub type Visit = Bytes<8>;
/// Shows that a spectator hears what is sent to its address, so that a feed can't be aimed at anyone.
pub type Pass = Bytes<8>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Datagram {
    Ask(Visit, Ask),
    Answer(Visit, Answer),
    /// From either end: the visit is over.
    Bye(Visit),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ask {
    pub pass: Pass,
    /// How the race's hash begins.
    pub race: Bytes<8>,
    /// The last frame that it had decided when the visit began, unless it needs a state.
    pub after: Option<Frame>,
    /// Whether it offers to feed others.
    pub feeds: bool,
    /// It has the stream up to here, and lacks these ranges of what follows.
    pub have: u64,
    pub gaps: Vec<(u64, u64)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    /// Ask again with this.
    Pass(Pass),
    /// There is no place here. These spectators are fed from here, and offer to feed.
    Full(Vec<Address>),
    /// The stream from this offset. With no bytes, it says how much has been sent.
    Data(u64, Vec<u8>),
}

/// One thing that a spectator can check from the roster and the items before it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Item {
    /// The roster, as JSON.
    Roster(String),
    /// Every stream has the whole log, and each entry goes ahead of all that follows from it.
    Ruling(Entry),
    /// It comes after the start ruling, which has its hash.
    Conditions(Conditions),
    /// Go on from the snapshot of this certificate, whose pieces follow, or from the start.
    Join(Option<CheckpointCertificate>),
    /// The snapshot's top level first, and each level in order.
    Piece(Vec<u8>),
    Claim(#[serde(with = "packed")] Claim),
    Certificate(CheckpointCertificate),
    /// The result file, without the log that the stream has brought already.
    Result(String),
}

/// A claim as it is packed in a racer's datagram.
mod packed {
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};
    use skidline_protocol::wire::{Claim, Part};

    pub fn serialize<S: Serializer>(claim: &Claim, to: S) -> Result<S::Ok, S::Error> {
        Part::Inputs(claim.clone()).packed().serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Claim, D::Error> {
        match Part::unpack(&Vec::deserialize(from)?) {
            Some((Part::Inputs(claim), [])) => Ok(claim),
            _ => Err(Error::custom("that is no claim")),
        }
    }
}

/// How a hash begins.
pub fn prefix(hash: &[u8; 32]) -> Bytes<8> {
    Bytes(std::array::from_fn(|at| hash[at]))
}

impl Datagram {
    pub fn to_bytes(&self) -> Vec<u8> {
        encode(self)
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Datagram> {
        postcard::from_bytes(bytes).ok().filter(|_| bytes.len() <= LONGEST_DATAGRAM)
    }
}

impl Item {
    /// As it is in the stream, behind its length.
    pub fn to_bytes(&self) -> Vec<u8> {
        let body = encode(self);
        [&(body.len() as u32).to_le_bytes()[..], &body].concat()
    }

    /// The item that `stream` begins with, and its length, once it is all there. The inner `None` is no item.
    pub fn first_in(stream: &[u8]) -> Option<(Option<Item>, usize)> {
        let (length, rest) = stream.split_first_chunk()?;
        match u32::from_le_bytes(*length) as usize {
            length if length > LONGEST_ITEM => Some((None, stream.len())),
            length => Some((postcard::from_bytes(rest.get(..length)?).ok(), length + 4)),
        }
    }
}
