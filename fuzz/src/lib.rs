//! What the fuzz targets do with an input. `fuzz/run` steers them by coverage; the tests use the
//! same code with fixed inputs, and need nothing but Rust.

pub mod archive;
pub mod codec;
mod damage;
pub mod feed;
pub mod forger;
mod game;
pub mod hostile;
pub mod lobby;
pub mod party;
pub mod results;
pub mod stranger;
mod table;
pub mod webrtc;

pub use table::{Phase, Table};
