//! Outages and spikes: spells of exponential length with exponential gaps between them.

use std::collections::VecDeque;
use std::ops::Range;

use skidline_sync::Time;

use crate::seed::{Dice, exponential};

/// An endless row of spells, drawn in order from the launch on.
///
/// It doesn't depend on what is asked of it, so all processes with the same dice see the same row.
pub(super) struct Spells {
    dice: Dice,
    mean_gap_us: f64,
    mean_length_us: f64,
    /// Those drawn and not yet long over.
    drawn: VecDeque<Range<u64>>,
    drawn_until: u64,
}

impl Spells {
    /// There are none if either mean is 0.
    pub fn new(dice: Dice, every_s: f64, length_ms: f64) -> Spells {
        Spells {
            dice,
            mean_gap_us: every_s * 1e6,
            mean_length_us: length_ms * 1e3,
            drawn: VecDeque::new(),
            drawn_until: if every_s > 0.0 && length_ms > 0.0 { 0 } else { u64::MAX },
        }
    }

    /// All that begin by `at`.
    pub fn until(mut self, at: Time) -> impl Iterator<Item = Range<u64>> {
        self.draw(at);
        self.drawn.into_iter().filter(move |spell| spell.start <= at.0)
    }

    fn draw(&mut self, until: Time) {
        while self.drawn_until <= until.0 {
            let start = self.drawn_until + exponential(&mut self.dice, self.mean_gap_us);
            self.drawn_until = start + exponential(&mut self.dice, self.mean_length_us);
            self.drawn.push_back(start..self.drawn_until);
        }
    }

    /// The end of the spell that `at` falls in, if any. No later call may ask about before `now`.
    pub fn end_of(&mut self, now: Time, at: Time) -> Option<Time> {
        self.draw(at);
        while self.drawn.front().is_some_and(|spell| spell.end <= now.0) {
            self.drawn.pop_front();
        }
        let next = self.drawn.iter().find(|spell| at.0 < spell.end)?;
        next.contains(&at.0).then_some(Time(next.end))
    }
}
