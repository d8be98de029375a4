//! The game loop's clock, which GGRS leaves to its caller: the beats, and the refreshes after them.

use std::collections::VecDeque;
use std::time::Duration;

use skidline_sync::{FRAMES_PER_SECOND, Time};

use super::game::COUNTDOWN;
use super::{Pacing, Setup};

const FRAME_US: f64 = 1e6 / FRAMES_PER_SECOND as f64;
/// The share of its lead that a steered clock gives up in each beat: in the countdown, and after.
const GAINS: (f64, f64) = (1.0 / 24.0, 1.0 / 100.0);
/// When the perfect clock starts: after any handshake.
const PERFECT_START_US: f64 = 8e6;

pub struct Pacer {
    setup: Setup,
    rate: f64,
    next_beat_us: f64,
    /// The frame whose beat came last.
    pub frame: i32,
    /// The newest frame whose refresh has come.
    pub due: i32,
    /// For each coming refresh, when it is due. The last is for `frame`.
    refreshes: VecDeque<Time>,
    /// How far this peer has been ahead since the last beat: frames times microseconds.
    lead: f64,
}

impl Pacer {
    pub fn new(setup: Setup, now: Time, clock_ppm: f64) -> Pacer {
        let (next_beat_us, rate) = match setup.pacing {
            Pacing::Perfect => (PERFECT_START_US, 1.0),
            _ => (now.0 as f64, 1.0 + clock_ppm / 1e6),
        };
        let refreshes = VecDeque::new();
        Pacer { setup, rate, next_beat_us, frame: -1, due: -1, refreshes, lead: 0.0 }
    }

    /// Notes that this peer has been `frames` ahead of the others for the last `span`.
    pub fn observe(&mut self, frames: f64, span: Duration) {
        self.lead += frames * span.as_micros() as f64;
    }

    pub fn sit_out(&mut self, frames: u32) {
        self.next_beat_us += f64::from(frames) * FRAME_US;
    }

    /// Moves on to `now`, and says whether a beat has come. `ahead` is GGRS's own opinion.
    pub fn beat(&mut self, now: Time, ahead: bool) -> bool {
        let beats = now >= self.next_beat();
        if beats {
            self.frame += 1;
            self.refreshes.push_back(self.next_beat() + self.setup.cushion.unwrap_or_default());
            let gain = if self.frame < COUNTDOWN * 2 / 3 { GAINS.0 } else { GAINS.1 };
            let stretch = match self.setup.pacing {
                Pacing::Example if ahead => FRAME_US / 10.0,
                Pacing::Steered => (self.lead * gain).clamp(-FRAME_US / 4.0, FRAME_US / 4.0),
                _ => 0.0,
            };
            self.lead = 0.0;
            self.next_beat_us += (FRAME_US + stretch) / self.rate;
        }
        self.due = self.frame - self.refreshes.iter().filter(|&&at| at > now).count() as i32;
        beats
    }

    /// Whether a refresh is made now, with `head` as the newest frame there is.
    pub fn refresh(&mut self, now: Time, head: i32) -> bool {
        let Some(&at) = self.refreshes.front().filter(|&&at| at <= now) else { return false };
        if head < self.due && now < at + self.setup.grace {
            return false;
        }
        self.refreshes.pop_front();
        if self.due - head > self.setup.catch_up {
            self.frame -= 1;
        }
        true
    }

    /// When there is next something to do, and whether a late input is awaited until then.
    pub fn next(&self, now: Time, head: i32) -> (Time, bool) {
        let refresh =
            self.refreshes.front().map(|&at| if at > now { at } else { at + self.setup.grace });
        let waits = head < self.due;
        (refresh.map_or(self.next_beat(), |at| at.min(self.next_beat())), waits)
    }

    fn next_beat(&self) -> Time {
        Time(self.next_beat_us as u64)
    }
}
