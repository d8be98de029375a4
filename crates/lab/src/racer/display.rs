//! A seat's display: when it refreshes, on the machine's clock.

use rand::RngExt;
use skidline_sync::{Seat, Time};

use crate::plan::Plan;

/// The most that a display's rate is off.
const ERROR: f64 = 100e-6;

pub struct Display {
    first: Time,
    period_us: f64,
}

impl Display {
    /// The display of a process that starts `now`, if the seat has one.
    pub fn new(plan: &Plan, seat: Seat, now: Time) -> Option<Display> {
        let mut dice = plan.seed.dice("display", seat.index());
        let period_us =
            1e6 / plan.scenario.display_hz(seat)? * (1.0 + dice.random_range(-ERROR..ERROR));
        Some(Display { first: Time(now.0 + dice.random_range(0.0..period_us) as u64), period_us })
    }

    /// The last refresh by `now`, or else the first.
    pub fn last(&self, now: Time) -> Time {
        self.at(self.count(now))
    }

    /// The first refresh after `now`.
    pub fn next(&self, now: Time) -> Time {
        if now < self.first { self.first } else { self.at(self.count(now) + 1.0) }
    }

    fn count(&self, now: Time) -> f64 {
        (((now - self.first).as_micros() as f64 + 0.5) / self.period_us).floor()
    }

    fn at(&self, count: f64) -> Time {
        Time(self.first.0 + (count * self.period_us).ceil() as u64)
    }
}
