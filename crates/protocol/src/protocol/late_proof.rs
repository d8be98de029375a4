//! Proof of an equivocation that came to light after the finish was ruled.
//!
//! It can't void that race, since a void would be a second result. It still convicts the key.

use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::Value;

use crate::protocol::log::{Entry, Log};
use crate::protocol::proof::Proof;
use crate::protocol::version::{OtherProtocol, Reader, Unread, UnreadableVersion};
use crate::{Roster, Seat, Seats};

/// Proof that seats signed two inputs for one frame of a race, as a file. It changes no result.
///
/// It needs no signature but the cheaters' own and the log's, so anyone may hand it in.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct LateProof {
    protocol: u32,
    /// Inputs are bound to the log that opened their term.
    log: Vec<Entry>,
    forks: Vec<Proof>,
}

/// What the files of all versions share.
#[derive(Deserialize)]
struct File {
    protocol: u32,
    log: Value,
    forks: Value,
}

/// A file that is no late proof at all, or is one of a version that this library can't read.
#[derive(Debug, thiserror::Error)]
#[error("{}", .0.describe("a proof of cheating"))]
pub struct MalformedLateProof(Unread);

impl MalformedLateProof {
    /// Its version, if that is why it was not read. Such a file is neither invalid nor to be written over.
    pub fn unreadable(&self) -> Option<UnreadableVersion> {
        self.0.version()
    }
}

/// Why a well-formed late proof convicts nobody.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
#[non_exhaustive]
pub enum InvalidLateProof {
    #[error(transparent)]
    OtherProtocol(#[from] OtherProtocol),
    #[error("ruling {0} of the log is not signed by a quorum of this roster")]
    UnprovedRuling(usize),
    #[error("it accuses nobody")]
    Empty,
    #[error("it accuses seat {0} twice")]
    Repeated(Seat),
    #[error("nothing proves that seat {0} cheated")]
    UnprovedCheat(Seat),
}

impl LateProof {
    /// Nothing is checked.
    #[doc(hidden)]
    pub fn new(log: &Log, forks: Vec<Proof>) -> LateProof {
        LateProof { protocol: log.protocol(), log: log.entries().to_vec(), forks }
    }

    /// Reads the file.
    pub fn from_json(text: &str) -> Result<LateProof, MalformedLateProof> {
        let file = serde_json::from_str(text).map_err(Unread::Json);
        file.and_then(LateProof::read).map_err(MalformedLateProof)
    }

    fn read(File { protocol, log, forks }: File) -> Result<LateProof, Unread> {
        if Reader::of(Some(protocol))? != Reader::Live(protocol) {
            let why = format_args!("version {protocol} of the protocol had none");
            return Err(serde_json::Error::custom(why).into());
        }
        let (log, forks) = (serde_json::from_value(log)?, serde_json::from_value(forks)?);
        Ok(LateProof { protocol, log, forks })
    }

    /// The version of the protocol that its race was run by.
    pub fn protocol(&self) -> u32 {
        self.protocol
    }

    /// The file.
    pub fn to_json(&self) -> String {
        serde_json::to_string(self).expect("a proof always encodes") + "\n"
    }

    /// Checks everything, trusting only `roster`, and gives the seats that it convicts: at least one.
    pub fn verify(&self, roster: &Roster) -> Result<Seats, InvalidLateProof> {
        OtherProtocol::check(self.protocol, roster)?;
        let (log, context) = Log::follow(self.protocol, &self.log, roster)
            .map_err(InvalidLateProof::UnprovedRuling)?;
        let mut cheaters = Seats::NONE;
        for fork @ Proof::Inputs(claim, _) in &self.forks {
            let seat = claim.seat();
            if cheaters.contains(seat) {
                return Err(InvalidLateProof::Repeated(seat));
            } else if log.lineup().term(seat, claim.term()).is_none() || !fork.verify(&context) {
                return Err(InvalidLateProof::UnprovedCheat(seat));
            }
            cheaters.insert(seat);
        }
        if cheaters.is_empty() { Err(InvalidLateProof::Empty) } else { Ok(cheaters) }
    }
}

impl<'de> Deserialize<'de> for LateProof {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<LateProof, D::Error> {
        LateProof::read(File::deserialize(from)?).map_err(D::Error::custom)
    }
}

#[cfg(test)]
mod tests;
