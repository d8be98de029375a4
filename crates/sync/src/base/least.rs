//! A filter for measurements of delay.

use crate::Time;

/// The least of the recent samples. Queues and jitter only ever add delay, so the least is truest.
#[derive(Clone, Copy, Debug, Default)]
pub struct Least {
    /// The number of each slice of time, and its least sample.
    slices: [Option<(u64, i64)>; 4],
}

impl Least {
    const SLICE_US: u64 = 200_000;

    pub fn sample(&mut self, now: Time, value: i64) {
        let slice = now.0 / Self::SLICE_US;
        let kept = &mut self.slices[slice as usize % 4];
        let least = kept.filter(|kept| kept.0 == slice).map_or(value, |kept| kept.1.min(value));
        *kept = Some((slice, least));
    }

    pub fn get(&self, now: Time) -> Option<i64> {
        self.within(4, now)
    }

    /// The same of half the time, to see a change sooner.
    pub fn lately(&self, now: Time) -> Option<i64> {
        self.within(2, now)
    }

    fn within(&self, slices: u64, now: Time) -> Option<i64> {
        let slice = now.0 / Self::SLICE_US;
        self.slices.iter().flatten().filter(|kept| kept.0 + slices > slice).map(|kept| kept.1).min()
    }
}
