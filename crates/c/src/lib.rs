//! A C interface, for engines not written in Rust. `include/skidline.h` is generated from it.
//!
//! Each function only checks its arguments and converts, inside [`boundary::guard`].

#![allow(unsafe_code)]
// The header's first lines give the one rule for all pointers.
#![allow(clippy::missing_safety_doc)]

#[cfg(panic = "abort")]
compile_error!("panics are caught at the boundary, so they must unwind");

mod abandonment;
mod boundary;
mod check;
mod correction;
mod desync;
mod event;
mod game;
mod handles;
mod holdup;
mod league;
mod leavers;
mod lives;
mod outdated;
mod party;
mod peer;
mod proof;
mod race;
mod result;
mod state;
mod stats;
mod summary;
mod transport;
mod watch;
