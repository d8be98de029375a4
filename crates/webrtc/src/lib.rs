#![doc = include_str!("../README.md")]
#![deny(missing_docs)]
// Much of what a server shares with an endpoint is then of no use.
#![cfg_attr(not(feature = "endpoint"), allow(dead_code))]

mod allowance;
mod ice;
#[cfg(all(feature = "introducer", not(target_arch = "wasm32")))]
mod introducer;
mod letter;
#[cfg(not(target_arch = "wasm32"))]
mod relays;

#[cfg(all(feature = "endpoint", target_arch = "wasm32"))]
mod browser;
#[cfg(feature = "endpoint")]
mod endpoint;
#[cfg(feature = "endpoint")]
mod meeting;
#[cfg(all(feature = "endpoint", not(target_arch = "wasm32")))]
mod native;
#[cfg(feature = "endpoint")]
mod servers;
#[cfg(feature = "endpoint")]
mod switchboard;
#[cfg(feature = "endpoint")]
mod trouble;
#[cfg(all(feature = "endpoint", not(target_arch = "wasm32")))]
mod whereabouts;

#[cfg(all(feature = "endpoint", target_arch = "wasm32"))]
use browser as platform;
#[cfg(all(feature = "endpoint", not(target_arch = "wasm32")))]
use native as platform;

#[cfg(all(feature = "endpoint", target_arch = "wasm32"))]
pub use browser::{Player, StartError, refresh_time, time_to_answer};
pub use ice::{BadIceServer, IceServer, UnusableServer};
#[cfg(all(feature = "introducer", not(target_arch = "wasm32")))]
pub use introducer::Introducer;
#[cfg(all(feature = "internals", not(target_arch = "wasm32")))]
pub use native::internals;
#[cfg(feature = "endpoint")]
pub use {
    endpoint::Endpoint,
    meeting::Meeting,
    platform::now,
    switchboard::{Datagram, Mail},
    trouble::{NoPath, Path, Trouble},
};
#[cfg(all(feature = "endpoint", not(target_arch = "wasm32")))]
pub use {
    native::{Mesh, Rendezvous, Source},
    whereabouts::{BadWhereabouts, Whereabouts},
};

/// Bytes from the system's secure source, or the browser's: for a key's seed, or a life.
pub fn random<const N: usize>() -> skidline_sync::Bytes<N> {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).expect("the system has no source of randomness");
    skidline_sync::Bytes(bytes)
}
