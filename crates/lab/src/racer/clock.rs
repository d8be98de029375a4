//! A seat's clock: its own origin, its own rate, and the jumps of `clock` faults.

use std::time::Duration;

use skidline_sync::Time;

/// Further off than any race lasts, and near enough for an `f64` to count its microseconds.
const HORIZON_US: u64 = 1 << 50;

#[derive(Clone, Copy)]
pub(super) struct SeatClock {
    /// A time on the machine's clock, and what this clock reads then.
    anchor: Time,
    origin: Time,
    rate: f64,
}

impl SeatClock {
    pub fn new(anchor: Time, origin: Time, ppm: f64) -> SeatClock {
        SeatClock { anchor, origin, rate: 1.0 + ppm / 1e6 }
    }

    /// What it reads when the machine's clock reads `machine`.
    pub fn read(&self, machine: Time) -> Time {
        let elapsed = (machine.0 as i64 - self.anchor.0 as i64) as f64 * self.rate;
        Time(self.origin.0.saturating_add_signed(elapsed as i64))
    }

    /// A machine time by which it has just reached `reading`: never one too early.
    pub fn when(&self, reading: Time) -> Time {
        let ahead = reading.0.saturating_sub(self.origin.0).min(HORIZON_US);
        let machine = Time(self.anchor.0 + (ahead as f64 / self.rate).ceil() as u64);
        Time(machine.0 + u64::from(self.read(machine) < reading))
    }

    pub fn jump(&mut self, forward: Duration) {
        self.origin += forward;
    }
}

#[cfg(test)]
mod tests;
