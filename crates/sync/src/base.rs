//! Plain values: the protocol's, and those that only a peer has.

pub mod debt;
pub mod footage;
pub mod least;
pub mod stats;

pub use skidline_protocol::base::*;
