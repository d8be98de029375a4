//! A scenario for a smaller race than it was written for.

use rand::seq::SliceRandom;
use skidline_sync::{Seat, Seats};

use super::Scenario;
use crate::seed::Seed;

impl Scenario {
    /// The race among at most `players` of its seats, drawn by `seed` and numbered anew. Each keeps
    /// its region, its line and its faults, so enough races meet all the trouble that it has.
    pub fn among(mut self, players: usize, seed: Seed) -> Scenario {
        let mut kept = Vec::from_iter(self.everyone());
        kept.shuffle(&mut seed.dice("among", 0));
        kept.truncate(players);
        kept.sort();
        let new = |seat: Seat| Seat::new(kept.iter().position(|&it| it == seat)?);
        let all_new = |seats: Seats| seats.iter().filter_map(new).collect::<Seats>();
        self.players = kept.len();
        self.network.region = kept.iter().map(|seat| self.network.region[seat.index()]).collect();
        self.seats.retain_mut(|spec| new(spec.seat).map(|seat| spec.seat = seat).is_some());
        self.faults.retain_mut(|fault| {
            fault.seats = all_new(fault.seats);
            fault.others = fault.others.take().map(|it| it.into_iter().filter_map(new).collect());
            for seats in fault.views.iter_mut().chain(&mut fault.hears) {
                *seats = seats.iter().copied().filter_map(new).collect();
            }
            fault.rules.retain(|rule| rule.by.is_none_or(|by| kept.contains(&by)));
            for rule in &mut fault.rules {
                (rule.to, rule.about) = (all_new(rule.to), all_new(rule.about));
                rule.by = rule.by.and_then(new);
            }
            !fault.seats.is_empty()
        });
        self.seated()
    }
}

#[cfg(test)]
mod tests;
