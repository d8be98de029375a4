//! Spacing: the speed of the uplink, from how far apart it spreads datagrams that were sent together.
//!
//! A line can carry the average and still be too slow for a beat in which every peer gets a new run.
//! No queue stands then, so nothing else shows it. But two datagrams of one beat arrive as far apart
//! as the line took for all that was sent between them.

use std::time::Duration;

use crate::base::time::FRAME;
use crate::protocol::packet::STAMP_US;

/// The share of the past that is forgotten in each beat. Both ends must have the same.
const FORGET: f32 = 1.0 / 128.0;
/// The bytes between pairs, in an average beat, from which a speed can be told.
const ENOUGH: f32 = 60.0;

/// The pairs of one link, in both directions. Both figures are for an average beat.
#[derive(Clone, Copy, Debug, Default)]
pub struct Spacing {
    /// All that had been sent on the line by the end of this link's last datagram.
    sent: u64,
    bytes: f32,
    /// What that was in the last beats, newest first.
    earlier: [f32; 32],
    /// How far apart the far end's pairs came, in stamps.
    spread: f32,
}

impl Spacing {
    /// Notes a datagram that brings the line to `sent` bytes, and whether it went together with the last.
    pub fn handle_sent(&mut self, sent: u64, is_pair: bool) {
        let between = sent.saturating_sub(std::mem::replace(&mut self.sent, sent));
        self.bytes += if is_pair { between as f32 * FORGET } else { 0.0 };
    }

    /// Notes that the second of a pair took so many stamps longer than the first.
    pub fn handle_pair(&mut self, stamps: i32) {
        let most = (2 * FRAME.as_micros() as u64 / STAMP_US) as i32;
        self.spread += stamps.clamp(-most, most) as f32 * FORGET;
    }

    pub fn handle_beat(&mut self) {
        self.earlier.copy_within(..31, 1);
        self.earlier[0] = self.bytes;
        (self.bytes, self.spread) = (self.bytes * (1.0 - FORGET), self.spread * (1.0 - FORGET));
    }

    pub fn spread(&self) -> u8 {
        self.spread.round() as u8
    }

    /// Whether it has too few pairs to tell a speed, or soon will.
    pub fn wants_pairs(&self) -> bool {
        self.bytes < ENOUGH * 1.2
    }

    /// The line's bytes a second, if the far end reports this `spread` and there have been enough pairs.
    pub fn speed(&self, spread: u8) -> Option<f64> {
        let seconds = f64::from(spread) * STAMP_US as f64 / 1e6;
        (self.bytes >= ENOUGH).then(|| f64::from(self.bytes) / seconds)
    }

    /// The least that it can be: the report is rounded, and knows nothing of the last `round_trip`.
    pub fn sure_speed(&self, spread: u8, round_trip: Duration) -> f64 {
        let reported = self.earlier.get(round_trip.div_duration_f32(FRAME) as usize + 2);
        let bytes = reported.map_or(0.0, |bytes| bytes.min(self.bytes));
        f64::from(bytes) * 1e6 / ((f64::from(spread) + 1.0) * STAMP_US as f64)
    }
}

#[cfg(test)]
mod tests;
