#![doc = include_str!("../README.md")]
#![deny(missing_docs)]

mod allowance;
#[cfg(target_arch = "wasm32")]
mod browser;
mod endpoint;
mod ice;
#[cfg(all(feature = "introducer", not(target_arch = "wasm32")))]
mod introducer;
mod letter;
mod meeting;
#[cfg(not(target_arch = "wasm32"))]
mod native;
mod switchboard;

#[cfg(target_arch = "wasm32")]
use browser as platform;
#[cfg(not(target_arch = "wasm32"))]
use native as platform;

#[cfg(target_arch = "wasm32")]
pub use browser::{Player, StartError, refresh_time};
pub use endpoint::Endpoint;
pub use ice::{BadIceServer, IceServer, UnusableServer};
#[cfg(all(feature = "introducer", not(target_arch = "wasm32")))]
pub use introducer::Introducer;
pub use meeting::Meeting;
#[cfg(not(target_arch = "wasm32"))]
pub use native::Mesh;
#[cfg(all(feature = "internals", not(target_arch = "wasm32")))]
pub use native::internals;
pub use platform::now;
pub use switchboard::{Datagram, Mail};

/// Bytes from the system's secure source, or the browser's: for a key's seed, or a life.
pub fn random<const N: usize>() -> skidline_sync::Bytes<N> {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).expect("the system has no source of randomness");
    skidline_sync::Bytes(bytes)
}
