//! A plateau: a delay that stays although this peer is adding next to nothing to it.
//!
//! That is a longer route, or another program's queue. No holding back will end it, so the peer must race with it.

use std::time::Duration;

use super::downlink::FULL;
use crate::Time;

/// By then a queue of this peer's own making has visibly shrunk.
const LASTING: Duration = Duration::from_secs(2);

/// Since when the round trip has not fallen, and the most that it has been.
#[derive(Debug, Default)]
pub struct Plateau(Option<(Time, Duration)>);

impl Plateau {
    /// Takes the round trip, in each beat in which the line is idle and still seems full. Says whether that has lasted.
    pub fn handle_beat(&mut self, round_trip: Option<Duration>, now: Time) -> bool {
        self.0 = round_trip.map(|it| match self.0 {
            Some((since, most)) if it + FULL.max(most / 4) > most => (since, most.max(it)),
            _ => (now, it),
        });
        self.0.take_if(|&mut (since, _)| now - since >= LASTING).is_some()
    }
}
