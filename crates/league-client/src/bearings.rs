//! What a player knows of the league's places, and the relays that it has been given. Both outlast a race.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::platform::{JoinSet, finished};
use crate::timing::delays_to;
use crate::{Relay, Site, unix_ms};

/// A player who keeps racing asks for its relays again after this. Their logins last twice as long, and a race.
pub const RELAYS_KEPT: Duration = Duration::from_secs(1800);
/// A player keeps its relays while their place is no more than this further than its nearest. Timings differ by as much.
pub const SETTLED_MS: u16 = 5;
/// A timing this old may be of another network, and so gives way to the next.
const TIMING_KEPT_MS: i64 = 900_000;

/// Milliseconds, one way, to the places that answered.
type Delays = Vec<(String, u16)>;

#[derive(Default)]
pub struct Bearings {
    /// The last two, the latest first, each with when it began. This is by the calendar, which counts a sleep of the machine.
    timings: Vec<(Delays, i64)>,
    next: JoinSet<Option<(Delays, i64)>>,
    pub lease: Option<Lease>,
}

#[derive(Clone)]
pub struct Lease {
    pub relays: Vec<Relay>,
    pub at_ms: i64,
    /// The nearest place, and the addresses that were of no use, as the league was told.
    pub told: (Option<String>, Vec<String>),
}

impl Lease {
    /// Whether the league would let a player with these `delays` keep it.
    pub fn is_near(&self, delays: &BTreeMap<String, u16>) -> bool {
        let its = self.told.0.as_ref().and_then(|it| delays.get(it));
        delays.values().all(|&ms| its.is_some_and(|&it| it <= ms.saturating_add(SETTLED_MS)))
    }
}

impl Bearings {
    pub fn handle_timing(&mut self, delays: Delays, at_ms: i64) {
        self.timings.retain(|it| (at_ms - it.1).abs() < TIMING_KEPT_MS);
        self.timings.truncate(1);
        self.timings.insert(0, (delays, at_ms));
    }

    /// Takes in a timing that has ended. Begins one in the background if the last is older than `age`, and says whether it has.
    pub fn time_again(&mut self, sites: &[Site], age: Duration) -> bool {
        if let Some(Some((delays, at_ms))) = finished(&mut self.next) {
            self.handle_timing(delays, at_ms);
        }
        let (sites, now_ms) = (sites.to_vec(), unix_ms());
        let is_old = |it: &(_, i64)| u128::from(now_ms.abs_diff(it.1)) >= age.as_millis();
        let is_due = self.next.is_empty() && self.timings.first().is_none_or(is_old);
        if is_due {
            self.next.spawn(async move { Some((delays_to(&sites).await, now_ms)) });
        }
        is_due
    }

    /// To each of `sites` that has answered, the nearest first. The lower of two counts, since a queue only ever adds.
    pub fn delays(&self, sites: &[Site]) -> Delays {
        let mut least = BTreeMap::<String, u16>::new();
        for (name, ms) in self.timings.iter().flat_map(|it| &it.0) {
            if sites.iter().any(|it| it.name == *name) {
                least.entry(name.clone()).and_modify(|it| *it = (*it).min(*ms)).or_insert(*ms);
            }
        }
        let mut delays = Vec::from_iter(least);
        delays.sort_by_key(|it| it.1);
        delays
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn relays_are_asked_for_again_only_once_another_place_is_clearly_nearer() {
        let lease = Lease { relays: Vec::new(), at_ms: 0, told: (Some("a".into()), Vec::new()) };
        let is_near = |a, b| lease.is_near(&[("a".into(), a), ("b".into(), b)].into());
        assert!(is_near(10, 30) && is_near(15, 10) && !is_near(16, 10));
        assert!(!lease.is_near(&[("b".into(), 10)].into()));
    }
}
