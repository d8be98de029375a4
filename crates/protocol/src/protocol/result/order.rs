//! The order of a race that has guests or bots. It follows from the game's and from the ranking, and changes neither.

use super::{Outcome, Statement, has_given_up};
use crate::protocol::extras;
use crate::protocol::log::Log;
use crate::protocol::roll::Roll;
use crate::protocol::ruling::Ruling;
use crate::{BadRanking, Frame, Racer, Seat};

/// The game's order with its seats as in the final `ranking`. Those that lost their place take their guests with them.
///
/// It is empty if it has only seats. `roll` is that of the last frame.
pub fn final_order(
    (by_game, ranking): (&[Racer], &[Seat]),
    (log, roll): (&Log, &Roll),
    finished_at: impl Fn(Seat) -> Option<Frame>,
) -> Vec<Racer> {
    if by_game.iter().all(|it| it.as_seat().is_some()) || log.protocol() <= 6 {
        return Vec::new();
    }
    let removed = log.lineup().last_places();
    let is_placed = |it| !removed.contains(it) && !has_given_up(*it, (log, roll), &finished_at);
    let last = &ranking[ranking.iter().rposition(is_placed).map_or(0, |it| it + 1)..];
    let mut order = by_game.to_vec();
    order.sort_by_key(|it| how_far_back(*it, last));
    let seats = order.iter_mut().filter(|it| it.as_seat().is_some());
    seats.zip(ranking).for_each(|(slot, &seat)| *slot = Racer::Seat(seat));
    order
}

/// Finds the first mistake in the `order` of a finish with this `ranking` and `log`.
pub fn check(order: &[Racer], ranking: &[Seat], log: &Log) -> Result<(), BadRanking> {
    let allowed = match log.ruling(0) {
        Some(&Ruling::Start { setup, .. }) => extras::allowed_by(setup),
        _ => 0,
    };
    Racer::check(order, ranking, allowed)
}

/// Whether `order` ends with the `last` seats, each with its guests.
pub fn ends_with(order: &[Racer], last: &[Seat]) -> bool {
    order.is_sorted_by_key(|it| how_far_back(*it, last))
}

fn how_far_back(racer: Racer, last: &[Seat]) -> Option<usize> {
    last.iter().position(|&it| racer.seat() == Some(it))
}

impl Statement {
    /// Every racer with its place from 1, the winner first, whether or not the race has guests or bots. A void race has none.
    ///
    /// Seats that drew share a place, as in 1, 1, 3, and so does any racer between them.
    pub fn placings(&self) -> Vec<(Racer, u8)> {
        let Outcome::Finished { ranking, .. } = &self.outcome else { return Vec::new() };
        let seats = Vec::from_iter(ranking.iter().copied().map(Racer::Seat));
        let order = if self.order.is_empty() { &seats } else { &self.order };
        let among_seats = |it: &Racer| self.places.get(it.as_seat()?.index());
        let mut place = 0;
        let placed = |(at, &racer): (usize, &Racer)| {
            let before = order[..at].iter().rev().find_map(among_seats);
            if before.is_none() || before != order[at..].iter().find_map(among_seats) {
                place = at as u8 + 1;
            }
            (racer, place)
        };
        order.iter().enumerate().map(placed).collect()
    }
}

#[cfg(test)]
mod tests;
