//! Versions 3 and 4 of Skidline's protocol, frozen: enough of them to check what their races saved.
//!
//! Programs use it through `skidline-protocol`, which chooses the reader and gives the answers in its own types.
//!
//! **Never change what a type or a rule here means.** They say what was signed then, flaws and all, and `fixtures`
//! holds them to it. This crate uses no other of the project's, not even for a seat, so no live change can reach it.
//!
//! Nothing here signs, and no peer takes a message of these types. No race of a later version passes here either:
//! a log must begin with a start that a quorum signed as the version that reads it.

pub mod abandonment;
mod base;
pub mod log;
pub mod replay;
pub mod result;
pub mod run;
mod signing;

pub use base::{Bytes, Frame, Hash, Life, PerSeat, Seat, Seats, Signature};
pub use signing::Roster;

/// A version that is read here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Version {
    V3 = 3,
    V4 = 4,
}

impl Version {
    /// How its files name it. Those of version 3 don't.
    fn named(self) -> Option<u32> {
        (self > Version::V3).then_some(self as u32)
    }
}
