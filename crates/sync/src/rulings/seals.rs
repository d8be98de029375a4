//! Seals: how late inputs are dropped the same way by everyone.
//!
//! A timeout can never drop an input, because someone else may have settled it. So a peer that has
//! lost a seat *seals*: it says how much it holds of every stream, and settles no further until the
//! next ruling. That ruling cuts the seat at the most that any sealer holds.

use serde::{Deserialize, Serialize};

use super::{Cuts, Height};
use crate::signing::Signable;
use crate::{Frame, PerSeat, Seat, Seats};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Seal {
    pub lost: Seats,
    pub holds: PerSeat<Frame>,
}

/// Between two rulings a peer signs at most one of the first two, and the third only after a refusal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Answer {
    Seal(Seal),
    /// It has lost nobody, or has already voted for something else.
    Refusal,
    LateSeal(Seal),
}

impl Answer {
    pub fn is_late(&self) -> bool {
        matches!(self, Answer::LateSeal(_))
    }

    /// Whether no honest peer would sign both.
    pub fn contradicts(&self, other: &Answer) -> bool {
        match (self, other) {
            (Answer::Refusal, Answer::LateSeal(_)) | (Answer::LateSeal(_), Answer::Refusal) => {
                false
            }
            _ => self != other,
        }
    }
}

/// An [`Answer`] as it is signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stance {
    pub height: Height,
    pub answer: Answer,
}

impl Signable for Stance {
    const KIND: u8 = 3;
}

/// The answers known at one height.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Seals {
    quorum: usize,
    first: PerSeat<Option<Answer>>,
    late: PerSeat<Option<Seal>>,
}

impl Seals {
    pub fn new(quorum: usize) -> Seals {
        Seals { quorum, first: PerSeat::default(), late: PerSeat::default() }
    }

    pub fn record(&mut self, seat: Seat, answer: Answer) {
        match answer {
            Answer::LateSeal(seal) => _ = self.late[seat].get_or_insert(seal),
            first => _ = self.first[seat].get_or_insert(first),
        }
    }

    pub fn first_answer(&self, seat: Seat) -> Option<&Answer> {
        self.first[seat].as_ref()
    }

    pub fn seal(&self, seat: Seat) -> Option<&Seal> {
        match &self.first[seat] {
            Some(Answer::Seal(seal)) => Some(seal),
            _ => self.late[seat].as_ref(),
        }
    }

    pub fn sealers(&self) -> Seats {
        Seats::ALL.filter(|seat| self.seal(seat).is_some())
    }

    pub fn refusers(&self) -> Seats {
        Seats::ALL.filter(|seat| self.first[seat] == Some(Answer::Refusal))
    }

    /// The seats that anyone has lost.
    pub fn accused(&self) -> Seats {
        self.lost_by(Seats::ALL, 1)
    }

    /// The seats that a quorum of `pool` has lost.
    pub fn condemned(&self, pool: Seats) -> Seats {
        self.lost_by(pool, self.quorum)
    }

    /// The seats of which some sealer holds more than `held`.
    pub fn ahead_of(&self, held: &PerSeat<Frame>) -> Seats {
        let seals = || Seats::ALL.iter().filter_map(|seat| self.seal(seat));
        self.accused().filter(|seat| seals().any(|seal| seal.holds[seat] > held[seat]))
    }

    /// The seats of `pool` whose first answer is known, and is not a seal that lost exactly `lost`.
    pub fn dissenters(&self, pool: Seats, lost: Seats) -> Seats {
        let agrees = |answer: &Answer| matches!(answer, Answer::Seal(seal) if seal.lost == lost);
        pool.filter(|seat| self.first[seat].as_ref().is_some_and(|answer| !agrees(answer)))
    }

    /// Where the seals of `pool` cut the seats in `lost`, and whose seals that rests on.
    ///
    /// A seal counts only once this peer holds all it claims, so a liar can't name a cut that
    /// nobody can reach. It takes a quorum, so that no checkpoint beyond the cut can be certified.
    pub fn cuts(&self, pool: Seats, lost: Seats, held: &PerSeat<Frame>) -> Option<(Cuts, Seats)> {
        let backed = |seal: &Seal| lost.iter().all(|seat| seal.holds[seat] <= held[seat]);
        let usable = pool.filter(|seat| self.seal(seat).is_some_and(backed));
        let highest = |seat| usable.iter().filter_map(|by| Some(self.seal(by)?.holds[seat])).max();
        let cuts = PerSeat::from_fn(|seat| highest(seat).filter(|_| lost.contains(seat)));
        (!lost.is_empty() && usable.len() >= self.quorum).then_some((cuts, usable))
    }

    fn lost_by(&self, pool: Seats, at_least: usize) -> Seats {
        let lost = |by, seat| self.seal(by).is_some_and(|seal| seal.lost.contains(seat));
        let sealers = pool & self.sealers();
        Seats::ALL.filter(|seat| sealers.filter(|by| lost(by, seat)).len() >= at_least)
    }
}
