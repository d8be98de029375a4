//! Whose inputs count, as this peer sees it.

pub mod witness;
