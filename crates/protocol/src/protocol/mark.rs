//! Marks: what a seat says about the others, beside its input, in every frame of its stream.
//!
//! A mark holds until it is changed, so it nearly always costs nothing. The [roll](crate::protocol::roll) is
//! a function of the marks alone.

use serde::ser::SerializeSeq;
use serde::{Deserialize, Serialize, Serializer};

use crate::base::seat::WIRE_SEATS;
use crate::{Bytes, Frame, PerSeat, Seat, Seats};

/// Numbers a seat's streams from 0. The log names the one life that may sign each.
pub type Term = u8;

/// One frame of a stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Cell {
    pub value: u64,
    pub mark: Mark,
}

impl Cell {
    /// The default, for a constant.
    pub const BLANK: Cell = Cell {
        value: 0,
        mark: Mark {
            deadlines: Deadlines(Bytes([0; _])),
            lacked: Seats::NONE,
            blamed: Seats::NONE,
            unheard: Seats::NONE,
            expired: Seats::NONE,
            ready: Terms { seats: Seats::NONE, terms: PerSeat([0; _]) },
            stance: Stance::Racing,
            state: Bytes([0; _]),
            extra_delay: 0,
        },
    };
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Mark {
    /// How many frames it waits for each seat's input before it gives a verdict.
    pub deadlines: Deadlines,
    /// The verdicts: the seats whose inputs it lacked at their deadlines.
    pub lacked: Seats,
    /// A seat goes in or out of this set each time it has cost this one a few more refreshes.
    pub blamed: Seats,
    /// The seats that it has not heard lately.
    pub unheard: Seats,
    /// The seats that it would remove. One that is `unheard` it has missed for a whole window, by its
    /// own clock. Any other is suspended, and has voted for a wrong state at two checkpoints running.
    pub expired: Seats,
    /// The streams of suspended seats that are reaching it in time.
    pub ready: Terms,
    pub stance: Stance,
    /// Stands for the last checkpoint that it came to.
    pub state: Bytes<4>,
    /// How many frames sooner than the input delay asks it signed this cell.
    pub extra_delay: u8,
}

/// What a seat says of itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stance {
    #[default]
    Racing,
    /// Its player has left. It races on with idle inputs until it can be spared.
    Leaving,
    /// The same, while it knows that too few of those who stay can vote. The roll can't see that.
    Needed,
}

impl Mark {
    /// The newest frame of `seat` that this mark, at `frame`, gives a verdict on.
    #[inline]
    pub fn judges(&self, frame: Frame, seat: Seat) -> Frame {
        frame - self.reach(seat)
    }

    /// How far back that is. Deadlines run from when the mark was signed.
    #[inline]
    pub fn reach(&self, seat: Seat) -> i32 {
        (self.deadlines.of(seat) + i32::from(self.extra_delay)).min(Deadlines::LONGEST)
    }
}

/// A number of frames for each seat, in four bits each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Deadlines(pub Bytes<{ WIRE_SEATS / 2 }>);

impl Deadlines {
    /// A deadline of 0 is only for a stream that has stopped, so it is not that of a blank mark.
    const STEPS: [u8; 16] = [2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 14, 17, 20, 0, 30];
    /// No verdict sits further from the input that it is about.
    pub const LONGEST: i32 = Self::STEPS[15] as i32;

    #[inline]
    pub fn of(self, seat: Seat) -> i32 {
        let (byte, shift) = Self::place(seat);
        Self::STEPS[usize::from(self.0.0[byte] >> shift & 15)].into()
    }

    /// Gives `seat` the shortest deadline of at least `frames`, or else the longest.
    pub fn set(&mut self, seat: Seat, frames: i32) {
        let step = Self::step(frames) as u8;
        let (byte, shift) = Self::place(seat);
        self.0.0[byte] = self.0.0[byte] & !(15 << shift) | step << shift;
    }

    /// The deadline that [`set`](Self::set) would give.
    pub fn round_up(frames: i32) -> i32 {
        Self::STEPS[Self::step(frames)].into()
    }

    fn step(frames: i32) -> usize {
        let is_enough = |&step: &u8| frames <= step.into() && (frames > 0 || step == 0);
        Self::STEPS.iter().position(is_enough).unwrap_or(15)
    }

    #[inline]
    fn place(seat: Seat) -> (usize, usize) {
        (seat.index() / 2, seat.index() % 2 * 4)
    }
}

/// A term for some of the seats. It is written as a list, which is nearly always empty.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
#[serde(from = "Vec<(Seat, Term)>")]
pub struct Terms {
    seats: Seats,
    /// Zero for any other seat. Options would take twice the room, and a peer keeps thousands of marks.
    terms: PerSeat<Term>,
}

impl Terms {
    pub fn from_fn(mut term: impl FnMut(Seat) -> Option<Term>) -> Terms {
        let mut terms = Terms::default();
        Seats::ALL.iter().for_each(|seat| terms.set(seat, term(seat)));
        terms
    }

    pub fn of(&self, seat: Seat) -> Option<Term> {
        self.seats.contains(seat).then(|| self.terms[seat])
    }

    pub fn set(&mut self, seat: Seat, term: Option<Term>) {
        self.seats = if term.is_some() { self.seats.with(seat) } else { self.seats.without(seat) };
        self.terms[seat] = term.unwrap_or(0);
    }

    /// Those that have one.
    pub fn seats(&self) -> Seats {
        self.seats
    }

    pub fn iter(&self) -> impl Iterator<Item = (Seat, Term)> {
        self.seats.iter().map(|seat| (seat, self.terms[seat]))
    }
}

impl From<Vec<(Seat, Term)>> for Terms {
    fn from(list: Vec<(Seat, Term)>) -> Terms {
        let mut terms = Terms::default();
        list.into_iter().for_each(|(seat, term)| terms.set(seat, Some(term)));
        terms
    }
}

impl Serialize for Terms {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        let mut list = out.serialize_seq(Some(self.seats.len()))?;
        self.iter().try_for_each(|it| list.serialize_element(&it))?;
        list.end()
    }
}
