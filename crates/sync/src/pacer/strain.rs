//! Strain: whether the machine is too busy to wake this process on time.

use std::time::Duration;

use crate::Time;

/// The wake-ups that the usual lateness is a mean of.
const SMOOTHING: u32 = 16;
/// No one wake-up counts as later, so that a pause or a hitch is no strain.
const LATEST: Duration = Duration::from_millis(12);
/// A usual lateness above the first begins a strain, and above the second keeps it up. Half pace relieves a machine that
/// it shares with other peers, and must not be given up for that.
const TOO_LATE: (Duration, Duration) = (Duration::from_micros(2_000), Duration::from_micros(700));
/// How long it lasts after that.
const LASTING: Duration = Duration::from_secs(20);

#[derive(Debug, Default)]
pub struct Strain {
    usual: Duration,
    until: Time,
}

impl Strain {
    /// Takes a wake-up that was so `late`.
    pub fn handle_wake_up(&mut self, late: Duration, now: Time) {
        self.usual = (self.usual * (SMOOTHING - 1) + late.min(LATEST)) / SMOOTHING;
        if self.usual > if self.is_on(now) { TOO_LATE.1 } else { TOO_LATE.0 } {
            self.until = now + LASTING;
        }
    }

    pub fn is_on(&self, now: Time) -> bool {
        now < self.until
    }
}

#[cfg(test)]
mod tests;
