//! Plain values, and what the game sees. Everything else is built on these.

pub mod bytes;
pub mod config;
pub mod divergence;
pub mod fields;
pub mod game;
pub mod obstacle;
pub mod racer;
pub mod ranking;
pub mod roster;
pub mod seat;
pub mod setup_error;
pub mod time;

/// A list that takes no allocation while it is this short.
pub type Few<T, const N: usize = { seat::MAX_SEATS }> = smallvec::SmallVec<[T; N]>;

/// The values, least first: nearly every figure that liars could sway is taken from the middle of some.
pub fn sorted<T: Ord>(values: impl IntoIterator<Item = T>) -> Few<T> {
    let mut few = Few::<T>::new();
    values.into_iter().for_each(|value| few.push(value));
    few.sort_unstable();
    few
}
