#![doc = include_str!("../README.md")]
#![deny(missing_docs)]
#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod core;
mod cup;
mod error;
mod invitation;
mod link;
mod network;
mod party;
#[cfg_attr(target_arch = "wasm32", path = "browser.rs")]
#[cfg_attr(not(target_arch = "wasm32"), path = "native.rs")]
mod platform;
mod seal;
mod spikes;
mod start;
mod status;
mod stream;

pub use crate::core::{Core, Event, Member, Options, Phase, Place, To};
pub use cup::{Contender, Cup, Score, Standing};
pub use error::Error;
pub use invitation::{Contact, Invitation, from_code, to_code};
pub use network::Network;
#[cfg(all(feature = "iroh", not(target_arch = "wasm32")))]
pub use network::iroh::OverIroh;
#[cfg(any(feature = "webrtc", target_arch = "wasm32"))]
pub use network::webrtc::OverWebRtc;
#[cfg(not(target_arch = "wasm32"))]
pub use network::{transport::OverTransport, udp::OverUdp};
pub use party::Party;
pub use seal::is_partys;
pub use start::{Call, Entry, Pledge, Start, Ticket, Vouch};

/// The most bytes in a member's name.
pub const MAX_NAME: usize = 64;
/// The most bytes in a member's choice.
pub const MAX_CHOICE: usize = 512;
/// The most bytes in the host's settings.
pub const MAX_SETTINGS: usize = 2048;
/// The most bytes in one message.
pub const MAX_MESSAGE: usize = 2048;
/// The most bytes in a member's address.
pub const MAX_ADDRESS: usize = 1024;
/// The most bytes in the name of a build.
pub const MAX_BUILD: usize = 128;

fn encode(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("plain values, written to memory")
}
