//! Peer-to-peer rollback netcode that survives dropouts and cheaters.

#![deny(missing_docs)]

mod bytes;
mod config;
mod game;
mod roster;
mod seat;
mod time;

pub use bytes::{Bytes, Hash};
pub use config::Config;
pub use game::{Certified, Change, Event, Game, Input, LoadReason, Why};
pub use roster::{Life, PublicKey, Roster, RosterError, SecretKey, Signature};
pub use seat::{MAX_SEATS, PerSeat, Seat, Seats, SeatsIter};
pub use time::{FRAMES_PER_SECOND, Frame, Time};
