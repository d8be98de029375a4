//! Hubs: the two near peers through which a seat on a narrow line sends its inputs.
//!
//! Signed runs are most of what a seat sends, and each goes to every peer. With hubs the rest get only a report now and
//! then, and ask for the stream as they do for any that doesn't come. See `journal/thin-lines.md`.

use std::time::Duration;

use super::link::{Link, Links};
use crate::base::sorted;
use crate::{Seats, Time};

const HUBS: usize = 2;
/// With fewer other racers they save too little.
const FEWEST_RACERS: usize = 4;
/// How long the rest are given to find the hubs. Those may both be liars, and are replaced if it is of no use.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub struct Hubs {
    chosen: Seats,
    since: Time,
    failed: Seats,
}

impl Hubs {
    /// None, if every peer gets the inputs directly.
    pub fn chosen(&self) -> Seats {
        self.chosen
    }

    /// Takes the `racers` that could be hubs, if any are wanted, and whether inputs are not counting though they leave in time.
    pub fn handle_beat(&mut self, racers: Seats, is_failing: bool, links: &Links, now: Time) {
        // Where many are short of room, none has any for another's inputs.
        let short = racers & links.seats(|link| link.margin.skips());
        if racers.len() < FEWEST_RACERS || short.len() > 1 + usize::from(!self.chosen.is_empty()) {
            return self.chosen = Seats::NONE;
        }
        if is_failing && now - self.since >= PATIENCE {
            self.failed = self.failed | self.chosen;
        }
        let kept = (self.chosen & racers) - self.failed;
        // A housemate is behind the same line.
        let able = (racers - short - kept - self.failed) - links.seats(Link::is_local);
        let nearest = sorted(able.iter().filter_map(|it| Some((links.get(it)?.distance()?, it))));
        let chosen: Seats = kept.iter().chain(nearest.iter().map(|it| it.1)).take(HUBS).collect();
        if chosen != self.chosen {
            self.since = now;
        }
        self.chosen = if chosen.len() == HUBS { chosen } else { Seats::NONE };
    }
}
