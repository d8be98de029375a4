//! Admission: when the next race may be launched.
//!
//! A machine that is asked for more than it has stalls every race on it. So new ones wait while peers are woken late.

use std::collections::VecDeque;
use std::time::Duration;

use skidline_sync::Time;

use crate::orders::COMPLAINT_GAP;

/// Between two launches, so that starting processes doesn't starve those that already race.
const GAP: Duration = Duration::from_millis(10);
/// A race takes a second to make its weight felt. So the gap is this much for each race on a core, shared among the cores.
/// A machine that is nearly full, with seven on each, then takes on a sixteenth more in a second.
const RAMP: Duration = Duration::from_millis(320);
/// Each hundredth of the peers that complains adds this much.
const CAUTION: Duration = Duration::from_millis(20);
/// With so many hundredths, none is launched.
const OVERLOADED: u32 = 10;

pub struct Admission {
    /// As many races run however late they are woken: other programs may be why.
    cores: usize,
    launched: Option<Time>,
    /// When each recent complaint came.
    complaints: VecDeque<Time>,
    has_held_back: bool,
}

impl Admission {
    pub fn new(cores: usize) -> Admission {
        Admission { cores, launched: None, complaints: VecDeque::new(), has_held_back: false }
    }

    /// Takes a peer's word that it keeps being woken late.
    pub fn handle_complaint(&mut self, now: Time) {
        self.forget(now);
        self.complaints.push_back(now);
    }

    /// With so many `races` and `peers` running: `Ok` if one more is launched now, or else when to ask again.
    pub fn poll_launch(&mut self, races: usize, peers: usize, now: Time) -> Result<(), Time> {
        self.forget(now);
        let is_crowd = races >= self.cores;
        let hundredths = (100 * self.complaints.len() / peers.max(1)) as u32 * u32::from(is_crowd);
        let ramp = if is_crowd { RAMP * races as u32 / self.cores.pow(2) as u32 } else { GAP };
        if hundredths >= OVERLOADED {
            self.has_held_back = true;
            self.launched = Some(now);
        }
        match self.launched.map(|it| it + ramp.max(GAP) + CAUTION * hundredths.min(OVERLOADED)) {
            Some(due) if now < due => Err(due),
            _ => {
                self.launched = Some(now);
                Ok(())
            }
        }
    }

    pub fn has_held_back(&self) -> bool {
        self.has_held_back
    }

    fn forget(&mut self, now: Time) {
        while self.complaints.pop_front_if(|at| now - *at >= COMPLAINT_GAP).is_some() {}
    }
}

#[cfg(test)]
mod tests;
