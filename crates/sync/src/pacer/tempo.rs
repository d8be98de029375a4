//! The tempo: whether beats are taken one at a time, or two.

use std::time::Duration;

use super::strain::Strain;
use crate::base::time::Beat;
use crate::{Config, Pace, Time};

#[derive(Debug)]
pub struct Tempo {
    pace: Pace,
    strain: Strain,
    is_halved: bool,
    /// The next beat waits until the one after is due.
    puts_off: bool,
}

impl Tempo {
    pub fn new(config: &Config) -> Tempo {
        let pace = if config.max_extra_delay == 0 { Pace::Full } else { config.pace };
        Tempo { pace, strain: Strain::default(), is_halved: false, puts_off: false }
    }

    pub fn handle_one_thread(&mut self) {
        self.pace = Pace::Full;
    }

    pub fn handle_wake_up(&mut self, late: Duration, now: Time) {
        self.strain.handle_wake_up(late, now);
    }

    /// Takes the last `beat` of a tick. Two end on an even one, so that what is sent in every fourth still is.
    pub fn handle_beat(&mut self, beat: Beat, may_halve: bool, now: Time) {
        let wants = self.pace == Pace::Half || self.is_crowded(now);
        self.is_halved = may_halve && wants && (self.is_halved || beat.is_every(2));
        self.puts_off = self.is_halved;
    }

    /// Whether the beat that is being taken was put off.
    pub fn poll_put_off(&mut self) -> bool {
        std::mem::take(&mut self.puts_off)
    }

    pub fn puts_off(&self) -> bool {
        self.puts_off
    }

    pub fn is_halved(&self) -> bool {
        self.is_halved
    }

    pub fn is_strained(&self, now: Time) -> bool {
        self.strain.is_on(now)
    }

    /// Whether that is put down to other peers, which would gain what this one saves.
    pub fn is_crowded(&self, now: Time) -> bool {
        self.pace == Pace::Adaptive && self.is_strained(now)
    }
}
