#![doc = include_str!("../README.md")]
#![deny(missing_docs)]

mod broadcast;
mod carrier;
mod feeder;
mod link;
#[cfg(all(feature = "webrtc", not(target_arch = "wasm32")))]
mod native;
mod rerun;
mod spectator;
mod tape;
#[cfg(feature = "webrtc")]
pub mod webrtc;
#[doc(hidden)]
pub mod wire;

pub use broadcast::Broadcast;
pub use carrier::{Address, Carrier, Udp};
pub use link::{BadLink, Link};
#[cfg(all(feature = "webrtc", not(target_arch = "wasm32")))]
pub use native::OnAir;
pub use rerun::{BadRecording, Rerun};
pub use spectator::{Lie, MakeGame, News, Options, Spectator, Status, View};
pub use tape::LONGEST_HOLD;
