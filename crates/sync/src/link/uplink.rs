//! The uplink: how much this peer may send just now.

use crate::Time;
use crate::pacing::FRAME;

/// What IP and UDP add to each datagram.
const HEADERS: i64 = 28;

/// A token bucket about one frame deep, so that whatever is sent has left the line before the next
/// frame's inputs need it.
#[derive(Debug)]
pub struct Uplink {
    bytes_per_second: i64,
    /// In millionths of a byte. Inputs are always sent, so it can be negative.
    credit: i64,
    updated: Time,
}

impl Uplink {
    pub fn new(kbit: u32, now: Time) -> Uplink {
        Uplink { bytes_per_second: i64::from(kbit) * 125, credit: 0, updated: now }
    }

    pub fn refill(&mut self, now: Time) {
        let earned = (now - self.updated).as_micros() as i64 * self.bytes_per_second;
        let depth = FRAME.as_micros() as i64 * self.bytes_per_second;
        self.credit = (self.credit + earned).clamp(-4 * depth, depth);
        self.updated = now;
    }

    pub fn spend(&mut self, datagram: usize) {
        self.credit -= (datagram as i64 + HEADERS) * 1_000_000;
    }

    /// The bytes left for what can wait.
    pub fn spare(&self) -> usize {
        (self.credit / 1_000_000).max(0) as usize
    }

    /// The bytes left for what can't, borrowing from the next frame.
    pub fn spare_borrowing(&self) -> usize {
        ((self.credit + FRAME.as_micros() as i64 * self.bytes_per_second) / 1_000_000).max(0)
            as usize
    }
}
