//! Plain values, and what the game sees. Everything else is built on these.

pub mod bytes;
pub mod config;
pub mod debt;
pub mod divergence;
pub mod game;
pub mod least;
pub mod obstacle;
pub mod ranking;
pub mod roster;
pub mod seat;
pub mod stats;
pub mod time;

/// The values, least first: nearly every figure that liars could sway is taken from the middle of some.
pub fn sorted<T: Ord>(values: impl IntoIterator<Item = T>) -> Vec<T> {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values
}
