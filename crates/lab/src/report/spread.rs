//! How one figure is spread over the races of a run, in bounded memory.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::ser::SerializeMap;
use serde::{Serialize, Serializer};

use crate::figures::{Figure, rank};
use crate::record::race_name;

/// Counts values by their first four digits, so the order in which races come in changes nothing.
#[derive(Clone, Debug, PartialEq)]
pub struct Spread {
    figure: Figure,
    /// How many races had each badness, in millionths.
    counts: BTreeMap<i64, usize>,
    /// The greatest badness, and the first race that had it.
    worst: (i64, Reverse<usize>),
}

impl Spread {
    pub(super) fn new(figure: Figure) -> Spread {
        Spread { figure, counts: BTreeMap::new(), worst: (i64::MIN, Reverse(0)) }
    }

    pub(super) fn add(&mut self, race: usize, value: f64) {
        let millionths = self.figure.badness(value) * 1e6;
        let step = 10f64.powi((millionths.abs().max(1e3).log10().floor() as i32) - 3);
        let rounded = ((millionths / step).round() * step) as i64;
        *self.counts.entry(rounded).or_default() += 1;
        self.worst = self.worst.max((rounded, Reverse(race)));
    }

    pub fn median(&self) -> f64 {
        self.percentile(0.5)
    }

    /// The value that 99% of the races are no worse than.
    pub fn p99(&self) -> f64 {
        self.percentile(0.99)
    }

    pub fn worst(&self) -> f64 {
        self.percentile(1.0)
    }

    /// The index of the worst race.
    pub fn worst_race(&self) -> usize {
        self.worst.1.0
    }

    /// Each value and how many races had it, best first.
    pub fn values(&self) -> impl Iterator<Item = (f64, usize)> {
        let value = |millionths: i64| self.figure.badness(millionths as f64 / 1e6);
        self.counts.iter().map(move |(&millionths, &races)| (value(millionths), races))
    }

    fn percentile(&self, share: f64) -> f64 {
        let wanted = rank(self.counts.values().sum(), share);
        let mut passed = 0;
        let found = self.values().find(|&(_, count)| {
            passed += count;
            passed > wanted
        });
        found.map_or(0.0, |(value, _)| value)
    }
}

impl Serialize for Spread {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(Some(4))?;
        map.serialize_entry("median", &self.median())?;
        map.serialize_entry("p99", &self.p99())?;
        map.serialize_entry("worst", &self.worst())?;
        map.serialize_entry("worst_race", &race_name(self.worst_race()))?;
        map.end()
    }
}

#[cfg(test)]
mod tests;
