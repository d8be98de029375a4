//! Spikes on this member's own line, as the party's datagrams show them before any race has.
//!
//! In a spike nothing comes, and then all that was held comes together, from whoever sent it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use skidline_sync::{PublicKey, Time};

/// As in a race: four frames.
const SPIKE: Duration = Duration::from_millis(67);
/// A datagram that is this late has been held. One that is later still has met a pause.
const HELD: Range<Duration> = Duration::from_millis(40)..Duration::from_millis(500);
/// What a spike has held comes within this.
const TOGETHER: Duration = Duration::from_millis(15);
const REMEMBERED: Duration = Duration::from_secs(300);

#[derive(Default)]
pub struct Spikes {
    heard: Time,
    /// When the last silence ended, and how late each datagram was that seems to have waited for that.
    released: (Time, BTreeMap<PublicKey, Duration>),
    /// When each member's datagram was last held in a spike.
    witnesses: BTreeMap<PublicKey, Time>,
}

impl Spikes {
    /// Takes a member's datagram that came `at` this time, so much later than its link's best.
    pub fn handle_datagram(&mut self, from: PublicKey, at: Time, late_by: Duration) {
        if at - self.heard >= SPIKE {
            self.released = (at, BTreeMap::new());
        }
        self.heard = self.heard.max(at);
        let (ended, held) = &mut self.released;
        if at - *ended <= TOGETHER && HELD.contains(&late_by) {
            held.insert(from, late_by);
            // One alone may have been held by its sender's line.
            if held.len() >= 2 && held.values().any(|&it| it >= SPIKE) {
                self.witnesses.retain(|_, when| at - *when < REMEMBERED);
                self.witnesses.extend(held.keys().map(|&key| (key, at)));
            }
        }
    }

    /// Whether they have lately held the datagrams of most of these `others`, so that no few can fake them.
    pub fn are_seen_by_most(&self, others: &[PublicKey], now: Time) -> bool {
        let has_seen =
            |key: &&PublicKey| self.witnesses.get(key).is_some_and(|&at| now - at < REMEMBERED);
        others.iter().filter(has_seen).count() > (others.len() / 2).max(2)
    }
}
