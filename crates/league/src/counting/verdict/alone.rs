//! A race whose log leaves one seat alone. That seat is then a quorum, and can sign any ruling, certificate or result.
//!
//! So the log counts only up to there. It has ordered every pair by then, but for dead heats.

use skidline_protocol::wire::{Entry, Lineup};
use skidline_sync::{Seat, Seats};

use super::order::{Finishers, as_it_stood, by_pairs};
use crate::rating::Fate;

pub struct Alone {
    lineup: Lineup,
    seats: Seats,
    showed_up: Seats,
}

impl Alone {
    /// None if two members are left to the end of `log`.
    pub fn of(log: &[Entry], seats: Seats) -> Option<Alone> {
        let (mut lineup, mut showed_up) = (Lineup::new(seats), Seats::NONE);
        for ruling in log.iter().filter_map(|it| it.body.ballot.value()) {
            lineup.apply(ruling);
            showed_up = showed_up | lineup.members().filter(|it| lineup.latest(it).is_some());
            if lineup.members().len() < 2 {
                return Some(Alone { lineup, seats, showed_up });
            }
        }
        None
    }

    /// The last seat, unless the last two went together.
    pub fn last(&self) -> Seats {
        self.lineup.members() & self.showed_up
    }

    /// `finishes` are the last seat's results. They decide only dead heats: its own by the worst for it, and others' if they agree.
    pub fn fates(&self, finishes: &[&[Fate]]) -> Vec<Fate> {
        let &Alone { ref lineup, seats, showed_up } = self;
        let removed = Vec::from_iter(lineup.removals().into_iter().map(|it| it.1));
        let beaten_by = seats.iter().map(|it| lineup.beaten_by(it)).collect();
        let finishers = Finishers { seats: lineup.finishers(), beaten_by, ahead: Vec::new() };
        let fixed = as_it_stood(seats, showed_up, &[], (&removed, &finishers), Seats::NONE);
        let by = |fates: &[Fate], one: Seat, other: Seat| {
            fates.get(one.index())?.against(other.index(), fates.get(other.index())?)
        };
        let by_finishes = |one, other| {
            let said = finishes.iter().filter_map(|it| by(it, one, other));
            let (best, worst) = (said.clone().min(), said.max());
            match [one, other].map(|it| self.last().contains(it)) {
                [true, _] => worst,
                [_, true] => best,
                _ => best.filter(|_| best == worst),
            }
        };
        let mut fates = by_pairs(seats, showed_up, Seats::NONE, |one, other| {
            by(&fixed, one, other).or(by_finishes(one, other))
        });
        // As in a result, where a no-show that was removed later is ahead of a quitter.
        for (behind, seat) in lineup.last_places().into_iter().rev().enumerate() {
            let place = &mut fates[seat.index()].place;
            *place = place.map(|_| (seats.len() - behind) as u8);
        }
        for (fate, &team) in fates.iter_mut().zip(lineup.teams()) {
            fate.team = fate.place.map(|_| team);
        }
        fates
    }
}
