//! The log of rulings, and what follows from it: who is a member, and whose input counts when.

use skidline_sync::{Change, Frame, MAX_SEATS, Seat, Seats};

use super::{Life, UNAWARE};
use crate::trace::Ruling;

/// How many of `members` make a quorum. Spelled out here so that the library can't lower it.
pub fn quorum(members: Seats) -> usize {
    const QUORUMS: [usize; MAX_SEATS + 1] = [1, 1, 2, 2, 3, 4, 4, 5, 5, 6, 6, 7, 7];
    QUORUMS[members.len()]
}

pub struct Rulings {
    seats: Seats,
    /// The longest log that any process reported.
    pub log: Vec<Ruling>,
}

/// A run of frames in which a seat's input does not count.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Absence {
    pub from: Frame,
    /// The first frame that counts again, or [`Frame::NEVER`].
    pub until: Frame,
}

impl Rulings {
    pub fn longest<'a>(seats: Seats, lives: impl Iterator<Item = &'a Life<'a>>) -> Rulings {
        let logs = lives.map(|life| life.rulings().collect::<Vec<_>>());
        Rulings { seats, log: logs.max_by_key(Vec::len).unwrap_or_default() }
    }

    /// The seats whose inputs count in `frame`. A later ruling overrides an earlier one.
    pub fn counting(&self, frame: Frame) -> Seats {
        let (mut counting, mut removed) = (self.seats, Seats::NONE);
        for ruling in self.log.iter().filter(|ruling| ruling.frame <= frame) {
            match ruling.kind {
                Change::Suspend => counting.remove(ruling.seat),
                Change::Readmit => counting.insert(ruling.seat),
                Change::Remove => removed.insert(ruling.seat),
            }
        }
        counting - removed
    }

    /// The seats that were back in `frame`, but whose removal is dated before that return, since no input of it counted.
    pub fn back_in_vain(&self, frame: Frame) -> Seats {
        self.removed().filter(|seat| {
            let last = self.about(seat).filter(|it| it.kind != Change::Remove && it.frame <= frame);
            last.last().is_some_and(|it| {
                it.kind == Change::Readmit && self.removed_at(seat) <= Some(it.frame)
            })
        })
    }

    /// In order of frame.
    pub fn absences(&self, seat: Seat) -> Vec<Absence> {
        let mut turns: Vec<_> = self.about(seat).map(|ruling| ruling.frame).collect();
        turns.sort();
        let mut absences: Vec<Absence> = Vec::new();
        for frame in turns {
            let open = absences.last_mut().filter(|last| last.until == Frame::NEVER);
            match (open, self.counting(frame).contains(seat)) {
                (Some(open), true) => open.until = frame,
                (None, false) => absences.push(Absence { from: frame, until: Frame::NEVER }),
                _ => {}
            }
        }
        absences
    }

    /// Whether `seat` is out in any frame from `first` to `last`.
    pub fn out_during(&self, seat: Seat, first: Frame, last: Frame) -> bool {
        self.absences(seat).iter().any(|absence| absence.from <= last && absence.until > first)
    }

    /// Whether `seat` may have settled `frame` without knowing of a ruling, having dropped out.
    ///
    /// Its own cut can be a little later than the frame, when several seats are cut at once.
    pub fn dropped_out(&self, seat: Seat, frame: Frame) -> bool {
        // A seat that a quorum needs may be readmitted from the very frame of its suspension.
        let soon = frame..=frame + UNAWARE;
        self.out_during(seat, frame, frame + UNAWARE)
            || self.about(seat).any(|it| it.kind == Change::Suspend && soon.contains(&it.frame))
    }

    pub fn suspended_at(&self, frame: Frame) -> Seats {
        let suspensions =
            self.log.iter().filter(|it| it.kind == Change::Suspend && it.frame == frame);
        suspensions.map(|it| it.seat).collect()
    }

    pub fn about(&self, seat: Seat) -> impl Iterator<Item = &Ruling> {
        self.log.iter().filter(move |ruling| ruling.seat == seat)
    }

    pub fn removals(&self) -> impl Iterator<Item = &Ruling> {
        self.log.iter().filter(|ruling| ruling.kind == Change::Remove)
    }

    pub fn removed(&self) -> Seats {
        self.removals().map(|ruling| ruling.seat).collect()
    }

    pub fn removed_at(&self, seat: Seat) -> Option<Frame> {
        self.removals().find(|ruling| ruling.seat == seat).map(|ruling| ruling.frame)
    }

    /// Every membership that the race has had, from the whole roster on.
    pub fn memberships(&self) -> impl Iterator<Item = Seats> {
        let later = self.removals().scan(self.seats, |members, ruling| {
            members.remove(ruling.seat);
            Some(*members)
        });
        std::iter::once(self.seats).chain(later)
    }
}
