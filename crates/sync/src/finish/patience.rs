//! Until when each other peer is sure not to have given up, by its own word.
//!
//! A report may be of any age, so it is dated by what it answers: its sender had decided an input of this peer's, and
//! that was signed no sooner than a known time. All times here have this peer's pauses in them.

use std::time::Duration;

use crate::tuning::CATCH_UP;
use crate::{Config, Frame, PerSeat, Seat, Seats};

/// A peer had `spent` under so much of its patience, at some time after this one signed `frame`.
#[derive(Clone, Copy, Debug)]
pub struct Answer {
    pub frame: Frame,
    pub spent: Duration,
}

#[derive(Debug, Default)]
pub struct Patience {
    /// For each seat, a time and how far this peer had signed by then.
    asked: PerSeat<Option<(Duration, Frame)>>,
    lasts_until: PerSeat<Duration>,
}

impl Patience {
    pub fn lasts(&self, seat: Seat, now: Duration) -> bool {
        now + CATCH_UP < self.lasts_until[seat]
    }

    /// Takes a beat by which this peer has `signed` so far.
    pub fn handle_beat(&mut self, now: Duration, signed: Frame, answers: PerSeat<Option<Answer>>) {
        for seat in Seats::ALL {
            let (at, frame) = *self.asked[seat].get_or_insert((now, signed));
            if let Some(answer) = answers[seat].filter(|it| it.frame > frame) {
                self.lasts_until[seat] = (at + Config::LEAST_PATIENCE).saturating_sub(answer.spent);
                self.asked[seat] = None;
            }
            if self.asked[seat].is_none() || signed <= frame {
                self.asked[seat] = Some((now, signed.max(frame)));
            }
        }
    }
}
