//! Runs a [`Session`](skidline_sync::Session) on real sockets and a real clock, in the caller's thread.
//!
//! A [`Peer`] joins a session to a [`Transport`], such as [`Udp`], and to a [`DataFolder`] for the
//! result. The game calls [`Peer::tick`] and [`Peer::wait`] in turn until the first says to stop.

#![deny(missing_docs)]

mod clock;
mod files;
mod peer;
mod transport;
mod udp;

pub use clock::now;
pub use files::{DataFolder, FileError, RosterFile, create_key, fresh_life, read_key};
pub use peer::{Endpoint, Peer};
pub use transport::{Arrival, Transport};
pub use udp::{Route, Udp};
