#![doc = include_str!("../README.md")]
#![deny(missing_docs)]
#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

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
