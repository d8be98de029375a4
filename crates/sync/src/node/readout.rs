//! Telling the game how its links are doing.

use super::Node;
use crate::base::stats::Loss;
use crate::protocol::packet::Care;
use crate::{Event, LinkStats, PerSeat, Seats, Stats};

/// What is counted only to be shown.
#[derive(Debug, Default)]
pub(super) struct Readout {
    pub totals: Stats,
    pub loss: PerSeat<Loss>,
    /// The seats whose inputs others were last asked to pass on.
    pub relayed: Seats,
    /// The links that the game was last told are up.
    up: Seats,
}

impl Node {
    /// The state of each link, and the bytes so far. [`Simulation::stats`](crate::Simulation::stats) adds the rest.
    pub fn stats(&self) -> Stats {
        let links = PerSeat::from_fn(|seat| {
            self.links.get(seat).map(|link| LinkStats {
                round_trip: link.round_trip(),
                loss: self.readout.loss[seat].share(),
                in_touch: link.in_touch(self.now.session),
                doubled: link.margin.care() == Care::Double,
                relayed: self.readout.relayed.contains(seat),
            })
        });
        Stats { links, ..self.readout.totals }
    }

    /// Tells the game of links that have come or gone. After the end, peers going away is no news.
    pub(super) fn watch_links(&mut self) {
        if self.ending().is_some() {
            return;
        }
        let up = self.links.seats(|link| link.in_touch(self.now.session));
        let before = std::mem::replace(&mut self.readout.up, up);
        (before - up).iter().for_each(|seat| self.follower.notice(Event::LinkDown(seat)));
        (up - before).iter().for_each(|seat| self.follower.notice(Event::LinkUp(seat)));
    }
}
