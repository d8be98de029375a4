//! The kart race as a player sees it.
//!
//! A [`Scene`] is everything on the screen, and a [`Window`] draws it. [`Window::race`] puts a
//! person at the controls of a peer, [`Window::watch`] shows recorded states, and [`drive`] is the
//! same race with no window. In a browser there is only a [`Live`] race, and a `Painter`.

#![deny(missing_docs)]
#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

#[cfg(not(target_arch = "wasm32"))]
mod drive;
#[cfg(not(target_arch = "wasm32"))]
pub mod grandstand;
mod live;
mod names;
mod paint;
mod scene;
mod spectate;
mod watched;
#[cfg(not(target_arch = "wasm32"))]
mod window;

#[cfg(not(target_arch = "wasm32"))]
pub use drive::{Driver, drive};
pub use live::Live;
pub use names::beside_result;
#[cfg(target_arch = "wasm32")]
pub use paint::{Board, Painter, Standing};
pub use scene::{Presence, Readout, Scene, Stage, Verdict};
pub use spectate::Stand;
pub use watched::Watched;
#[cfg(not(target_arch = "wasm32"))]
pub use window::{Key, Window};
