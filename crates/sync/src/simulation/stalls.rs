//! Counting stalls by the time between two new frames, however the game ticks.

use std::time::Duration;

use super::display::{frames, whole_frames};
use crate::Time;

#[derive(Debug, Default)]
pub struct Stalls {
    /// When the last new frame was shown.
    shown_at: Option<Time>,
    /// How long after that the game last asked, and got nothing new. If it didn't ask, it is no stall.
    asked: Duration,
    /// The frames missed in the present stall.
    missed: u32,
    count: u64,
    frames: u64,
}

impl Stalls {
    pub fn is_stalled(&self) -> bool {
        self.missed > 0
    }

    /// How many stalls there have been, and how many frames they took in all.
    pub fn totals(&self) -> (u64, u64) {
        (self.count, self.frames)
    }

    pub fn handle_show(&mut self, now: Time) {
        if let Some(last) = self.shown_at.replace(now) {
            let gap = (frames(now - last).round() as u32).saturating_sub(1);
            self.miss(gap.min(whole_frames(self.asked)));
        }
        (self.asked, self.missed) = (Duration::ZERO, 0);
    }

    /// Takes a call that had nothing new. If it is `starved`, a frame is due and its inputs aren't here.
    pub fn handle_nothing(&mut self, now: Time, starved: bool) {
        let Some(last) = self.shown_at else { return };
        self.asked = now - last;
        let surely = (frames(self.asked) - 0.5) as u32;
        self.miss(if starved { whole_frames(self.asked) } else { surely });
    }

    fn miss(&mut self, so_far: u32) {
        self.count += u64::from(self.missed == 0 && so_far > 0);
        self.frames += u64::from(so_far.saturating_sub(self.missed));
        self.missed = self.missed.max(so_far);
    }
}
