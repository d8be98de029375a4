//! The game loop's clock, which GGRS leaves to its caller: the beats, and the turns after them.

use std::collections::VecDeque;
use std::time::Duration;

use skidline_sync::{FRAMES_PER_SECOND, Time};

use super::game::COUNTDOWN;
use super::{Pacing, Setup};

const FRAME_US: f64 = 1e6 / FRAMES_PER_SECOND as f64;
/// The share of its lead that a steered clock gives up in each beat: in the countdown, and after.
const GAINS: (f64, f64) = (1.0 / 24.0, 1.0 / 100.0);
/// A locked clock sits out a refresh once it has been this many frames ahead, over this many refreshes.
const TOO_FAR_AHEAD: (f64, f64) = (0.6, 40.0);

pub struct Pacer {
    setup: Setup,
    rate: f64,
    next_beat_us: f64,
    /// The frame whose beat came last.
    pub frame: i32,
    /// The newest frame whose turn has come.
    pub due: i32,
    /// For each coming turn, when it is due. The last is for `frame`.
    turns: VecDeque<Time>,
    /// How far this peer has been ahead since the last beat: frames times microseconds.
    lead: f64,
    /// For a locked clock, in frames.
    mean_lead: f64,
}

impl Pacer {
    pub fn new(setup: Setup, now: Time, clock_ppm: f64) -> Pacer {
        let (next_beat_us, rate) = (now.0 as f64, 1.0 + clock_ppm / 1e6);
        let turns = VecDeque::new();
        Pacer { setup, rate, next_beat_us, frame: -1, due: -1, turns, lead: 0.0, mean_lead: 0.0 }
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
        if self.setup.pacing == Pacing::Locked {
            self.mean_lead +=
                (std::mem::take(&mut self.lead) / FRAME_US - self.mean_lead) / TOO_FAR_AHEAD.1;
            let sits_out = self.mean_lead > TOO_FAR_AHEAD.0;
            self.mean_lead -= f64::from(sits_out);
            self.next_beat_us = now.0 as f64 + f64::from(sits_out);
        }
        let beats = now >= self.next_beat();
        if beats {
            self.frame += 1;
            self.turns.push_back(self.next_beat() + self.setup.cushion.unwrap_or_default());
            let gain = if self.frame < COUNTDOWN * 2 / 3 { GAINS.0 } else { GAINS.1 };
            let stretch = match self.setup.pacing {
                Pacing::Example if ahead => FRAME_US / 10.0,
                Pacing::Steered => (self.lead * gain).clamp(-FRAME_US / 4.0, FRAME_US / 4.0),
                _ => 0.0,
            };
            self.lead = 0.0;
            self.next_beat_us += (FRAME_US + stretch) / self.rate;
        }
        self.due = self.frame - self.turns.iter().filter(|&&at| at > now).count() as i32;
        beats
    }

    /// Ends a frame's turn if it is over, with `head` as the newest frame there is.
    pub fn end_turn(&mut self, now: Time, head: i32) {
        let Some(&at) = self.turns.front().filter(|&&at| at <= now) else { return };
        if head >= self.due || now >= at + self.setup.grace() {
            self.turns.pop_front();
            self.frame -= i32::from(self.due - head > self.setup.catch_up);
        }
    }

    /// When there is next something to do, and whether a late input is awaited until then.
    pub fn next(&self, now: Time, head: i32) -> (Time, bool) {
        let turn =
            self.turns.front().map(|&at| if at > now { at } else { at + self.setup.grace() });
        let waits = head < self.due;
        (turn.map_or(self.next_beat(), |at| at.min(self.next_beat())), waits)
    }

    /// Whether a clock that is only looked at now and then has another beat to take.
    pub fn is_behind(&self, now: Time) -> bool {
        self.setup.pacing != Pacing::Locked && now >= self.next_beat()
    }

    fn next_beat(&self) -> Time {
        Time(self.next_beat_us as u64)
    }
}
