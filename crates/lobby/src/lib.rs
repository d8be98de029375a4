//! The lobby: the only time that the host is special. It has no I/O but an [`Endpoint`](skidline_webrtc::Endpoint)'s letters.
//!
//! A guest says [`Hello`], and the host's [`Room`] gives it a [`Notice`] whenever things change. At the start each
//! machine is told how many bots to run, they join as guests do, and everyone gets the [`Card`]. For the next race the
//! host opens the same room again. A guest with a ticket comes over iroh, and one with a [`Link`] pays a [`Visit`].

mod card;
mod link;
mod lookout;
mod room;
mod swap;
mod visit;

pub use card::{Card, LOBBY_WAIT, Player};
pub use link::{BadLink, Link, Secret, from_code, to_code};
pub use lookout::{Advice, Lookout};
pub use room::{Door, Hello, Notice, Refusal, Room};
pub use swap::Swap;
pub use visit::{HostGone, Visit};
