//! A display that refreshes when it likes: which frame belongs to each refresh.
//!
//! Positions and spans are in frames.

use std::time::Duration;

use crate::base::time::FRAME;
use crate::{Frame, Time};

/// How far the race may be past the edge of a frame before a steady cadence gives way to it.
const HYSTERESIS: f64 = 0.12;
/// A span this close below a whole number of frames counts as it, and one this close may.
const ON_TIME: f64 = 0.1;
const NEARLY: f64 = 0.3;
/// The lag beyond the input delay, all told, that a network with little margin may cost on average.
const LAG: f64 = 1.55;
/// The same for a game with one thread, whose inputs are signed up to half a refresh off the beat.
const LAG_ON_ONE_THREAD: f64 = 1.85;

pub fn frames(span: Duration) -> f64 {
    span.as_secs_f64() / FRAME.as_secs_f64()
}

/// How many whole frames a span is, allowing for a caller that is a little unsteady.
pub fn whole_frames(span: Duration) -> u32 {
    (frames(span) + ON_TIME) as u32
}

#[derive(Debug)]
pub struct Display {
    one_thread: bool,
    refreshed: Option<Time>,
    /// The usual span between two refreshes.
    period: f64,
    /// The frame that was last chosen, and the refresh at which it first was.
    chosen: Option<(Frame, Time)>,
}

impl Display {
    pub fn new(one_thread: bool) -> Display {
        Display { one_thread, refreshed: None, period: 1.0, chosen: None }
    }

    /// The cushion, in microseconds, that this display can afford on a network with little margin.
    pub fn small_cushion(&self) -> i64 {
        // Controls wait for a beat, unless the node runs at the refresh, and a frame for a refresh.
        let spare =
            if self.one_thread { LAG_ON_ONE_THREAD - self.period / 2.0 } else { LAG - self.period };
        (spare.max(0.0) * FRAME.as_micros() as f64) as i64
    }

    /// How early a node that runs only at refreshes should take a beat, to be on time on average.
    pub fn slack(&self) -> Duration {
        if self.one_thread { FRAME.mul_f64(self.period / 2.0) } else { Duration::ZERO }
    }

    /// The frame for a refresh at `now`, when the race is at `position`.
    ///
    /// That is the frame in which the position lies, unless it is at the very edge. There the cadence
    /// is kept, or a display in phase with the race would keep repeating one frame and skipping the next.
    pub fn choose(&mut self, now: Time, position: f64) -> Frame {
        if let Some(last) = self.refreshed.replace(now) {
            // A hitch says nothing of the display.
            self.period +=
                (frames(now - last).min(2.0 * self.period).min(4.0) - self.period) / 16.0;
        }
        let at = |position: f64| Frame(position.floor() as i32);
        let frame = self.chosen.map_or(at(position), |(last, since)| {
            let (least, most) = (whole_frames(now - since), frames(now - since) + NEARLY);
            let in_cadence = at(position).clamp(last + least as i32, last + most as i32);
            in_cadence.clamp(at(position - HYSTERESIS), at(position + HYSTERESIS))
        });
        if self.chosen.is_none_or(|(last, _)| last != frame) {
            self.chosen = Some((frame, now));
        }
        frame
    }
}
