//! A case: who races, and everything that may happen to them.

use skidline_sync::wire::{FIRST_FRAME, quorum};
use skidline_sync::{Frame, Seat, Seats};

use super::Claim;

/// The first frame in which anything goes wrong.
pub const OPENING: Frame = Frame(FIRST_FRAME.0 + 1);
/// The shortest deadline that a mark can give.
pub const SOON: i32 = 2;

#[derive(Clone, Debug)]
pub struct Case {
    pub(super) seats: Seats,
    /// Sign any marks and halts, show them to anyone, and vote for everything.
    pub(super) liars: Seats,
    /// Their first inputs reach nobody until a run delivers them.
    pub(super) late: Seats,
    /// May be named at any time, whether or not anyone is stuck.
    pub(super) suspects: Seats,
    /// May crash, while a quorum of honest seats is left.
    pub(super) mortal: Seats,
    /// One of them may lose everything and be admitted as a new life.
    pub(super) reborn: Seats,
    /// Whether honest seats in a walk have extra delays, which come and go, and deadlines of 0.
    pub(super) has_delays: bool,
    /// The last frame that is decided before the calm.
    pub(super) last: Frame,
    /// The one claim to check, if not all.
    only: Option<Claim>,
}

fn set(seats: &[usize]) -> Seats {
    seats.iter().filter_map(|&index| Seat::new(index)).collect()
}

impl Case {
    /// One frame, in which nothing goes wrong.
    pub fn of(seats: usize) -> Case {
        Case {
            seats: Seats::first(seats),
            liars: Seats::NONE,
            late: Seats::NONE,
            suspects: Seats::NONE,
            mortal: Seats::NONE,
            reborn: Seats::NONE,
            has_delays: false,
            last: OPENING,
            only: None,
        }
    }

    /// Ten frames, in which anything may happen to anyone.
    pub fn wild(seats: usize) -> Case {
        let (case, all) = (Case::of(seats).frames(10), Seats::first(seats));
        Case { late: all, suspects: all, mortal: all, reborn: all, ..case }
    }

    pub fn liar(self, seat: usize) -> Case {
        Case { liars: set(&[seat]), ..self }
    }

    pub fn late(self, seats: &[usize]) -> Case {
        Case { late: set(seats), ..self }
    }

    pub fn suspects(self, seats: &[usize]) -> Case {
        Case { suspects: set(seats), ..self }
    }

    pub fn mortal(self, seats: &[usize]) -> Case {
        Case { mortal: set(seats), ..self }
    }

    pub fn reborn(self, seats: &[usize]) -> Case {
        Case { reborn: set(seats), ..self }
    }

    pub fn with_extra_delays(self) -> Case {
        Case { has_delays: true, ..self }
    }

    pub fn frames(self, frames: i32) -> Case {
        Case { last: OPENING + (frames - 1), ..self }
    }

    pub fn only(self, claim: Claim) -> Case {
        Case { only: Some(claim), ..self }
    }

    pub(super) fn checks(&self, claim: Claim) -> bool {
        self.only.is_none_or(|only| only == claim)
    }

    pub(super) fn quorum(&self) -> usize {
        quorum(self.seats.len())
    }

    /// Whether these honest seats make a quorum, with the liar's help.
    pub(super) fn carries(&self, honest: Seats) -> bool {
        (honest | self.liars).len() >= self.quorum()
    }
}
