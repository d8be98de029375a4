#![doc = include_str!("../README.md")]
#![deny(missing_docs)]

mod clock;
mod files;
mod join;
mod peer;
mod replay;
mod start_note;
mod transport;
mod udp;

pub use clock::now;
pub use files::{DataFolder, FileError, RosterFile, create_key, fresh_key, fresh_life, read_key};
pub use join::JoinError;
pub use peer::{Endpoint, Peer};
pub use transport::{Arrival, Transport};
pub use udp::{Route, Udp};
