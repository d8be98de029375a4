//! Presence: how a seat whose stream is not flowing shows those who can't hear it that it is there.
//!
//! Another's word would do for that, but then a liar could keep an absent friend's seat for it.

use serde::{Deserialize, Serialize};

use super::GRACE;
use super::holdings::Holdings;
use super::mark::Term;
use super::roll::Digest;
use super::ruling::Height;
use super::signing::{Signable, SignedKind};
use crate::{Frame, PerSeat, Seat, Seats, Time};

/// "I am here, and this frame is due." The count rises within a term, even while frames stand still.
/// A process that is not admitted names the term that it has asked for, and the count 0.
/// A leaver names the earliest frame there is, and so gives only its word.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Presence {
    pub term: Term,
    pub count: u32,
    pub due: Frame,
    /// The frame that it will not halt before, and the roll's digest there. Those who get its reports have no need of it.
    pub decided: Option<(Frame, Digest)>,
    /// What it holds beyond that frame, and the sum of those cells. Only a new process goes by it.
    pub holds: Option<(Holdings, Digest)>,
    /// The entries in its log.
    pub height: Height,
}

impl Signable for Presence {
    fn kind() -> SignedKind {
        SignedKind::Presence
    }
}

/// Each seat's newest in its latest term and in its next, by parity, and when they came.
///
/// A process that asked for the next may have died, and must not outrank the one that races on.
#[derive(Debug, Default)]
pub struct Presences(PerSeat<[Option<(Presence, Time)>; 2]>);

impl Presences {
    pub fn is_news(&self, seat: Seat, presence: Presence) -> bool {
        // Liars can mislead a new process about the frame, but not about the log.
        let rank = |it: Presence| (it.term, it.count, it.height, it.due);
        self.newest(seat, presence.term).is_none_or(|(newest, _)| rank(newest) < rank(presence))
    }

    pub fn handle_presence(&mut self, seat: Seat, presence: Presence, now: Time) {
        self.0[seat][usize::from(presence.term % 2)] = Some((presence, now));
    }

    /// What `me` is due to sign. One goes in each half of the time for which the others believe it.
    pub fn next(
        &self,
        me: Seat,
        (term, height, due): (Term, Height, Frame),
        decided: Option<(Frame, Digest)>,
        now: Time,
    ) -> Option<Presence> {
        // A screen may be waiting for a later frame.
        let pause = |last: Presence| if last.decided < decided { GRACE / 8 } else { GRACE / 2 };
        let last = self.newest(me, term);
        let is_due = last.is_none_or(|(last, at)| now - at >= pause(last));
        let count = last.map_or(0, |(last, _)| last.count.saturating_add(1));
        is_due.then_some(Presence { term, count, due, decided, holds: None, height })
    }

    /// Whether a process has just said that it is there, and waits for `term`.
    pub fn is_waiting_for(&self, seat: Seat, term: Term, now: Time) -> bool {
        self.newest(seat, term).is_some_and(|(_, at)| now - at <= GRACE)
    }

    /// The longest log that a process which waits for `term` is known to have lived to see.
    pub fn height_seen(&self, seat: Seat, term: Term) -> Option<Height> {
        self.newest(seat, term).map(|(it, _)| it.height)
    }

    /// Those who have just said so. One that was passed on late, from before `oldest`, is no sign of life.
    pub fn present(&self, oldest: Frame, now: Time) -> Seats {
        let is_fresh = |(it, at): (Presence, Time)| now - at <= GRACE && it.due >= oldest;
        Seats::ALL.filter(|seat| self.0[seat].into_iter().flatten().any(is_fresh))
    }

    fn newest(&self, seat: Seat, term: Term) -> Option<(Presence, Time)> {
        self.0[seat][usize::from(term % 2)].filter(|(it, _)| it.term == term)
    }
}
