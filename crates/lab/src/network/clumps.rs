//! A link that saves packets up and lets them go together, as Wi-Fi does.

use std::collections::VecDeque;

use rand::RngExt;
use skidline_sync::Time;

use crate::scenario::millis;
use crate::seed::Dice;

/// The moments at which packets go on. They are drawn in order, so all processes see the same.
pub(super) struct Clumps {
    dice: Dice,
    mean_gap_us: u64,
    /// Those drawn and not yet past.
    drawn: VecDeque<u64>,
    drawn_until: u64,
}

impl Clumps {
    /// With a gap of 0, nothing waits.
    pub fn new(dice: Dice, gap_ms: f64) -> Clumps {
        let mean_gap_us = millis(gap_ms).as_micros() as u64;
        Clumps { dice, mean_gap_us, drawn: VecDeque::new(), drawn_until: 0 }
    }

    /// When a packet that comes `at` goes on. No later call may ask about before `now`.
    pub fn release(&mut self, now: Time, at: Time) -> Time {
        let mean = self.mean_gap_us;
        while mean > 0 && self.drawn_until <= at.0 {
            self.drawn_until += self.dice.random_range(mean.div_ceil(2)..=mean + mean / 2);
            self.drawn.push_back(self.drawn_until);
        }
        while self.drawn.front().is_some_and(|&moment| moment < now.0) {
            self.drawn.pop_front();
        }
        self.drawn.iter().find(|&&moment| moment >= at.0).map_or(at, |&moment| Time(moment))
    }
}
