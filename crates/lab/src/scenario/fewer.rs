//! A scenario for another number of seats than it was written for.

use rand::seq::SliceRandom;
use skidline_sync::{Seat, Seats, USUAL_SEATS};

use super::{Scenario, SeatSpec};
use crate::seed::Seed;

impl Scenario {
    /// The race among at most `players` of its seats, drawn by `seed` and numbered anew. Each keeps
    /// its region, its line and its faults, so enough races meet all the trouble that it has.
    pub fn among(self, players: usize, seed: Seed) -> Scenario {
        let mut kept = Vec::from_iter(self.everyone());
        kept.shuffle(&mut seed.dice("among", 0));
        kept.truncate(players);
        kept.sort();
        self.recast(&kept)
    }

    /// The race in which each seat has the region, the line and the faults that its entry of `cast` had.
    pub fn recast(mut self, cast: &[Seat]) -> Scenario {
        let new = |old: Seat| Seats::first(cast.len()).filter(|it| cast[it.index()] == old);
        let all_new = |seats: Seats| seats.iter().flat_map(new).collect::<Seats>();
        // The first that is left on a shared line takes it over. Second copies share a line of their own, and so on.
        let table = |old: &SeatSpec, copy: usize, seat: Seat| {
            let mut spec = SeatSpec { seat, ..old.clone() };
            let line = self.line(old.seat);
            let mut sharers = std::iter::once(line.seat).chain(self.sharers(old.seat));
            spec.line_of = sharers.find_map(|it| new(it).iter().nth(copy)).filter(|&it| it != seat);
            if spec.line_of.is_none() {
                (spec.uplink_kbit, spec.downlink_kbit) = (line.uplink_kbit, line.downlink_kbit);
                (spec.uplink_trace, spec.downlink_trace) = (line.uplink_trace, line.downlink_trace);
                spec.queue_ms = line.queue_ms;
            }
            spec
        };
        let tables = self.seats.iter().flat_map(|old| {
            new(old.seat).iter().enumerate().map(move |(copy, seat)| table(old, copy, seat))
        });
        self.seats = tables.collect();
        self.players = cast.len();
        self.network.region = cast.iter().map(|seat| self.network.region[seat.index()]).collect();
        self.faults.retain_mut(|fault| {
            fault.seats = all_new(fault.seats);
            fault.others = fault.others.take().map(|it| it.into_iter().flat_map(new).collect());
            for seats in fault.views.iter_mut().chain(&mut fault.hears) {
                *seats = seats.iter().copied().flat_map(new).collect();
            }
            fault.rules.retain(|rule| rule.by.is_none_or(|by| cast.contains(&by)));
            for rule in &mut fault.rules {
                (rule.to, rule.about) = (all_new(rule.to), all_new(rule.about));
                rule.by = rule.by.and_then(|by| new(by).iter().next());
            }
            !fault.seats.is_empty()
        });
        self.seated()
    }

    /// Gives lines that were meant for a button and seven rivals the same room for more rivals, and for a stick.
    pub fn widen_lines(&mut self) {
        let rivals = (self.players.max(USUAL_SEATS) - 1) as f64 / (USUAL_SEATS - 1) as f64;
        let least = if self.game.stick_bits > 0 { 1000.0 } else { 0.0 };
        let own = self.seats.iter_mut().flat_map(|it| [&mut it.uplink_kbit, &mut it.downlink_kbit]);
        let shared = [&mut self.network.uplink_kbit, &mut self.network.downlink_kbit];
        for kbit in own.flatten().chain(shared).filter(|kbit| **kbit > 0.0) {
            *kbit = (kbit.max(least) * rivals).round();
        }
    }
}

#[cfg(test)]
mod tests;
