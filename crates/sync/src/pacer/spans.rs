//! How many frames of time each beat stands for, so that a window is as long on any display.

use std::time::Duration;

use crate::Time;
use crate::base::time::FRAME;

/// In a longer gap between beats this process was held up itself, and could hear nobody.
const LONGEST: u32 = 8;

#[derive(Debug)]
pub struct Spans {
    at: Time,
    /// The time that no beat has stood for yet.
    owed: Duration,
    last: u32,
}

impl Spans {
    pub fn new(now: Time) -> Spans {
        Spans { at: now, owed: Duration::ZERO, last: 1 }
    }

    pub fn handle_beat(&mut self, now: Time) {
        let gap = now - std::mem::replace(&mut self.at, now);
        self.owed += if gap > FRAME * LONGEST { FRAME } else { gap };
        self.last = (self.owed.div_duration_f32(FRAME) as u32).max(1);
        self.owed = self.owed.saturating_sub(FRAME * self.last);
    }

    pub fn last(&self) -> i32 {
        self.last as i32
    }
}

#[cfg(test)]
mod tests;
