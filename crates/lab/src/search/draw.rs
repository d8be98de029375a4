//! Dice for scenarios. Numbers come out rounded, so that a drawn file is easy to read.

use rand::RngExt;
use skidline_sync::{Seat, Seats};

use crate::seed::{Dice, Seed};

pub struct Draw(Dice);

impl Draw {
    pub fn new(seed: Seed) -> Draw {
        Draw(seed.dice("search", 0))
    }

    pub fn chance(&mut self, chance: f64) -> bool {
        self.0.random_bool(chance)
    }

    /// From `low` to `high`, both included.
    pub fn count(&mut self, low: usize, high: usize) -> usize {
        self.0.random_range(low as u32..=high as u32) as usize
    }

    pub fn between(&mut self, low: f64, high: f64) -> f64 {
        rounded(self.0.random_range(low..=high))
    }

    /// Up to `high` with this chance, and otherwise 0.
    pub fn sometimes(&mut self, chance: f64, high: f64) -> f64 {
        if self.chance(chance) { self.between(0.0, high) } else { 0.0 }
    }

    /// An option that is listed twice is twice as likely.
    pub fn one_of<T: Copy>(&mut self, options: &[T]) -> T {
        options[self.count(0, options.len() - 1)]
    }

    /// Within one of the ranges.
    pub fn within(&mut self, ranges: &[(f64, f64)]) -> f64 {
        let (low, high) = self.one_of(ranges);
        self.between(low, high)
    }

    pub fn seat(&mut self, among: Seats) -> Seat {
        self.one_of(&Vec::from_iter(among))
    }

    /// That many of them, or all if there are fewer.
    pub fn seats(&mut self, among: Seats, count: usize) -> Seats {
        let mut drawn = Seats::NONE;
        while drawn.len() < count.min(among.len()) {
            drawn.insert(self.seat(among - drawn));
        }
        drawn
    }
}

/// To three decimal places.
pub fn rounded(value: f64) -> f64 {
    (value * 1e3).round() / 1e3
}
