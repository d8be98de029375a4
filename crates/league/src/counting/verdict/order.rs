//! The order of a race that has no result to give one: pair by pair, by what a quorum has fixed and else by the standings.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};
use skidline_sync::{Seat, Seats};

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
    let compare = |one, other| match tier(one).cmp(&tier(other)).then(finishers.compare(one, other))
    {
        Ordering::Equal => Some(at(one)?.cmp(&at(other)?)),
        by_log => Some(by_log),
    };
    let is_whole =
        showed_up.iter().all(|a| showed_up.without(a).iter().all(|b| compare(a, b).is_some()));
    if is_whole || !(finishers.seats & showed_up).is_empty() {
        by_pairs(seats, showed_up, cheaters, compare)
    } else {
        seats.iter().map(|it| unplaced(it, showed_up, cheaters)).collect()
    }
}

/// `compare` says how the place of one seat compares with another's, if that is known.
pub fn by_pairs(
    seats: Seats,
    showed_up: Seats,
    cheaters: Seats,
    compare: impl Fn(Seat, Seat) -> Option<Ordering>,
) -> Vec<Fate> {
    let rivals = |seat| showed_up.without(seat).filter(|it| compare(it, seat).is_some());
    let pairs = |seat| Pairs {
        ahead: rivals(seat).filter(|it| compare(it, seat) == Some(Ordering::Less)),
        behind: rivals(seat).filter(|it| compare(it, seat) == Some(Ordering::Greater)),
    };
    let place = |seat| pairs(seat).ahead.len() as u8 + 1;
    let fate = |seat| {
        let plain = unplaced(seat, showed_up, cheaters);
        if !showed_up.contains(seat) || showed_up.len() > 1 && rivals(seat).is_empty() {
            return plain;
        }
        let says_it = |it| compare(seat, it) == Some(place(seat).cmp(&place(it)));
        let places_say_it = showed_up.without(seat).iter().all(says_it);
        Fate { place: Some(place(seat)), pairs: (!places_say_it).then(|| pairs(seat)), ..plain }
    };
    seats.iter().map(fate).collect()
}

fn unplaced(seat: Seat, showed_up: Seats, cheaters: Seats) -> Fate {
    match (cheaters.contains(seat), showed_up.contains(seat)) {
        (true, _) => Fate { blame: 1.0, note: Note::Cheated, goes_alone: true, ..Fate::default() },
        (false, true) => Fate::default(),
        (false, false) => Fate { note: Note::NoShow, ..Fate::default() },
    }
}
