//! Traces as the lab has them, with its lies, and how to read one.

mod read;
#[cfg(test)]
mod tests;

pub use skidline_trace::{
    End, Inputs, Outcome, Ruling, Settings, WakeLate, Writer, open_if_a_trace, open_to_append,
};

use crate::scenario::Lie;
pub use read::{BadLine, parse};

pub type Line = skidline_trace::Line<Lie>;
pub type Entry = skidline_trace::Entry<Lie>;
