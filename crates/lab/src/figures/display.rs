//! What a gap between two new frames means on a display of a given rate.

use skidline_sync::Seat;

use super::T;
use crate::evidence::Evidence;

/// A seat's display. A game with none counts as 60 Hz.
#[derive(Clone, Copy)]
pub(crate) struct Display {
    /// In microseconds.
    period: f64,
}

impl Display {
    pub fn of(race: &Evidence, seat: Seat) -> Display {
        Display::at(race.scenario.and_then(|it| it.display_hz(seat)).unwrap_or(60.0))
    }

    pub fn at(hz: f64) -> Display {
        Display { period: 1e6 / hz }
    }

    /// The microseconds of a `gap` in which there could have been something new.
    pub fn missed(self, gap: f64) -> f64 {
        // At 75 Hz, every fourth frame has to wait for a second refresh.
        let longest_usual = whole(T / self.period) * self.period;
        let step = self.period.max(T);
        if gap < longest_usual + self.period / 2.0 {
            0.0
        } else {
            ((gap / step).round() - 1.0).max(0.0) * step
        }
    }

    /// How many frames it jumped over in one refresh that `advanced` so many, beyond what its rate forces.
    pub fn skipped(self, advanced: i32) -> f64 {
        (f64::from(advanced) - whole(self.period / T)).max(0.0)
    }
}

/// Rounds up, but takes 59.94 Hz for 60.
fn whole(ratio: f64) -> f64 {
    (ratio - 0.01).ceil()
}
