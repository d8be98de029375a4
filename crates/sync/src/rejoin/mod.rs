//! Rejoining: how a peer that was away gets a state it can trust, and how long the others wait.

pub mod fetch;
pub mod knock;
pub mod snapshot;
pub mod window;
