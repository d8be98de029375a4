//! A link's jitter, and how far away that makes its peer.

use std::time::Duration;

use crate::protocol::packet::STAMP_US;

#[derive(Debug, Default)]
pub struct Jitter {
    /// How far above the least its datagrams' transit usually is, in stamps, and of how many that is a mean.
    stamps: f32,
    samples: u8,
    /// The mean has all the samples that it ever will.
    is_known: bool,
    distance: Option<Duration>,
}

impl Jitter {
    pub fn get(&self) -> Duration {
        Duration::from_micros(self.stamps as u64 * STAMP_US)
    }

    /// The least that the mean round trip has been. No spike or queue adds to it.
    pub fn distance(&self) -> Option<Duration> {
        self.distance
    }

    pub fn handle_transit(&mut self, stamps_above_the_least: f32) {
        self.is_known = self.samples == 64;
        self.samples += u8::from(!self.is_known);
        self.stamps += (stamps_above_the_least - self.stamps) / f32::from(self.samples);
    }

    /// Takes the round trip with no queue. The distance may `creep` up by so much, in case the route has changed.
    pub fn handle_round_trip(&mut self, unloaded: Duration, creep: Duration) {
        let now = unloaded + 2 * self.get();
        let kept = self.distance.filter(|_| self.is_known);
        self.distance = Some(kept.map_or(now, |kept| now.min(kept + creep)));
    }
}
