//! Plain values, and what the game sees. Everything else is built on these.

pub mod bytes;
pub mod config;
pub mod debt;
pub mod divergence;
pub mod game;
pub mod least;
pub mod obstacle;
pub mod roster;
pub mod seat;
pub mod stats;
pub mod time;
