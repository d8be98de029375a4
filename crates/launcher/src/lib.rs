//! The lab's races as real processes, for any game: the `launcher` that starts and troubles them, and the `peer` that each is.

#![deny(clippy::print_stdout, clippy::print_stderr)]
#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

pub mod impaired;
mod launcher;
pub mod orders;
pub mod peer;
mod shared_line;
pub mod system;
mod tail;

pub use launcher::{Heat, Launched, Manner, Spawner, run};
