//! The order of a race that has no result to give one: pair by pair, by what a quorum has fixed and else by the standings.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};
use skidline_sync::{Seat, Seats};

use super::CHEATED;
use crate::rating::{Fate, Note, Pairs};

/// What a log has recorded of the seats that it removed after the line.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Finishers {
    pub seats: Seats,
    /// For each seat, those that it puts ahead of that.
    #[serde(default)]
    pub beaten_by: Vec<Seats>,
    /// In place of that for version 4: for each seat, how many of `seats` had crossed the line before it.
    pub ahead: Vec<usize>,
}

impl Finishers {
    /// By what it says of the pair, or else by a finisher who came between them.
    fn compare(&self, one: Seat, other: Seat) -> Ordering {
        let beat = |a, b: Seat| self.beaten_by.get(b.index()).is_some_and(|it| it.contains(a));
        let by_way_of_one = |a, b| self.seats.iter().any(|it| beat(a, it) && beat(it, b));
        beat(other, one)
            .cmp(&beat(one, other))
            .then(by_way_of_one(other, one).cmp(&by_way_of_one(one, other)))
            .then(self.ahead.get(one.index()).cmp(&self.ahead.get(other.index())))
    }
}

/// Removed seats come last, the earliest lowest, and cheaters behind them. But one that was removed after the line
/// is ahead of all that it had beaten, even if `ranking` is from before that.
///
/// An order with gaps is rated only if the log has a finisher, whose place the last few must not be able to erase.
/// Without that, a throwaway key that cheats on the grid would give every other seat a win for nothing.
pub fn as_it_stood(
    seats: Seats,
    showed_up: Seats,
    ranking: &[Seat],
    (removed, finishers): (&[Seat], &Finishers),
    cheaters: Seats,
) -> Vec<Fate> {
    let tier = |seat| {
        let is_last = |&it: &Seat| it == seat && !finishers.seats.contains(it);
        (cheaters.contains(seat), removed.iter().rev().position(is_last))
    };
    // Nothing has checked a void's standings, so a seat may be in them any number of times.
    let at = |seat| ranking.iter().position(|&it| it == seat);
    let is_ahead =
        |one, other| match tier(one).cmp(&tier(other)).then(finishers.compare(one, other)) {
            Ordering::Equal => at(one).zip(at(other)).is_some_and(|(one, other)| one < other),
            by_log => by_log.is_lt(),
        };
    let pairs = |seat| Pairs {
        ahead: showed_up.filter(|it| is_ahead(it, seat)),
        behind: showed_up.filter(|it| is_ahead(seat, it)),
    };
    let rivals = |seat| pairs(seat).ahead | pairs(seat).behind;
    let is_whole = showed_up.iter().all(|it| rivals(it) == showed_up.without(it));
    let is_rated = is_whole || !(finishers.seats & showed_up).is_empty();
    let place = |seat| pairs(seat).ahead.len() as u8 + 1;
    let fate = |seat| {
        let plain = match (cheaters.contains(seat), showed_up.contains(seat)) {
            (true, _) => CHEATED,
            (false, true) => Fate::default(),
            (false, false) => Fate { note: Note::NoShow, ..Fate::default() },
        };
        if !is_rated || !showed_up.contains(seat) || (!is_whole && rivals(seat).is_empty()) {
            return plain;
        }
        let by_places = Pairs {
            ahead: showed_up.filter(|it| place(it) < place(seat)),
            behind: showed_up.without(seat).filter(|it| place(it) > place(seat)),
        };
        let places_say_it = pairs(seat) == by_places && rivals(seat) == showed_up.without(seat);
        Fate { place: Some(place(seat)), pairs: (!places_say_it).then(|| pairs(seat)), ..plain }
    };
    seats.iter().map(fate).collect()
}
