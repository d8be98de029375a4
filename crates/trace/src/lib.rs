#![doc = include_str!("../README.md")]
#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod line;
mod tracer;
mod witness;
mod write;

pub use line::{End, Entry, Inputs, Line, Outcome, Ruling, Settings, WakeLate};
pub use tracer::{Refresh, Tracer};
pub use witness::Witness;
pub use write::{Writer, open_if_a_trace, open_to_append};
