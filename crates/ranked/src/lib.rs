#![doc = include_str!("../README.md")]
#![deny(missing_docs)]

mod agent;
mod event;
mod folder;
mod ice;
mod member;
mod outbox;
mod race;

pub use event::{Error, Event};
pub use member::{Member, Options};
pub use race::Race;
pub use skidline_league_client as client;
pub use skidline_league_client::Entry;
