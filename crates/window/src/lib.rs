//! The kart race as a player sees it.
//!
//! A [`Scene`] is everything on the screen, and a [`Window`] draws it. [`Window::race`] puts a
//! person at the controls of a peer, [`Window::watch`] shows recorded states, and [`drive`] is the
//! same race with no window.

#![deny(missing_docs)]

mod drive;
mod paint;
mod scene;
mod spectate;
mod watched;
mod window;

pub use drive::{Driver, drive};
pub use scene::{BOT_NAMES, Presence, Readout, Scene, Stage, Verdict};
pub use spectate::Stand;
pub use watched::Watched;
pub use window::{Key, Window};
