//! Rejoining: how a peer that was away gets a state it can trust, and a term of its own.

pub mod fetch;
pub mod knock;
pub mod snapshot;
