//! Agreeing on the log.

pub mod door;
pub mod hearing;
pub mod standstill;
