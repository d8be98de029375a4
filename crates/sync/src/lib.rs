#![doc = include_str!("../README.md")]
#![deny(missing_docs)]

mod bytes;
#[allow(missing_docs)]
mod checkpoints;
mod config;
mod determinism;
mod divergence;
mod game;
#[allow(missing_docs)]
mod inputs;
#[allow(missing_docs)]
mod link;
mod pacing;
#[allow(missing_docs)]
mod rejoin;
mod replay;
mod result;
#[allow(missing_docs)]
mod roll;
mod roster;
#[allow(missing_docs)]
mod rulings;
mod screen;
mod seat;
mod session;
#[allow(missing_docs)]
mod signing;
mod stats;
#[cfg(test)]
mod tests;
mod time;
mod timeline;
#[doc(hidden)]
pub mod wire;
#[allow(missing_docs)]
mod witness;

pub use bytes::{Bytes, Hash};
pub use config::Config;
pub use determinism::{Detour, Nondeterminism, check_determinism};
pub use divergence::Divergence;
pub use game::{Certified, Change, Event, Game, Input, LoadReason, Why};
pub use link::packet::MAX_DATAGRAM;
pub use replay::{InvalidReplay, MalformedReplay, Replay, Replayed};
pub use result::{InvalidResult, MalformedResult, Outcome, RaceResult, Standings, Statement};
pub use roster::{Life, PublicKey, Roster, RosterError, SecretKey, Signature};
pub use seat::{MAX_SEATS, PerSeat, Seat, Seats, SeatsIter};
pub use session::{Ending, Session, Setup, SetupError, Status, Tick, Wake};
pub use signing::CheckedSignatures;
pub use stats::{LinkStats, Stats};
pub use time::{FRAMES_PER_SECOND, Frame, Time};
