//! Halts and strikes: the way out when verdicts can't decide, as when two seats fall silent at once.
//!
//! A peer that is stuck for want of a seat *complains*, which binds it to nothing. A quorum of complaints
//! *names* the seat, and is proof for anyone that the race is stopping. Each peer then *halts*: it says
//! how far its game has come, and gives it no more. A *strike* suspends named seats after a frame by which
//! all the others have halted, so it undoes nothing of theirs. That ends the *turn*, and frees everyone.
//!
//! More messages only ever allow more strikes, so nobody has a veto. There are no signatures here.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::protocol::ruling::Ruling;
use crate::protocol::signing::{Certificate, Signable, SignedKind};
use crate::protocol::{DELTA, GRACE};
use crate::{Frame, PerSeat, Seat, Seats, Time};

/// The number of strikes in the log.
pub type Turn = u32;

/// "I am stuck for want of this seat."
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Complaint {
    pub turn: Turn,
    /// The checkpoint before the frame, so that complaints about different stalls don't add up.
    pub checkpoint: Frame,
    pub seat: Seat,
}

impl Signable for Complaint {
    fn kind() -> SignedKind {
        SignedKind::Complaint
    }
}

/// "My game settles no frame beyond `after` in this turn."
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Halt {
    pub turn: Turn,
    pub after: Frame,
}

impl Signable for Halt {
    fn kind() -> SignedKind {
        SignedKind::Halt
    }
}

/// How far a peer has come.
pub trait Progress {
    /// The last frame that anyone could decide from the cells that it holds.
    fn sure(&self) -> Frame;
    /// The last frame that the log has named.
    fn floor(&self) -> Option<Frame>;
    /// Who is racing after `frame`.
    fn active_after(&self, frame: Frame) -> Option<Seats>;
}

/// All that has been said in one turn. `S` stands for a signature that the caller has checked.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Halts<S> {
    me: Seat,
    /// The frames between two checkpoints.
    interval: i32,
    /// For each accused seat, the checkpoint of everyone's latest complaint.
    complaints: PerSeat<PerSeat<Option<(Frame, S)>>>,
    /// The latest checkpoint at which each seat has been named.
    named: PerSeat<Option<Frame>>,
    /// When this peer learned of the first naming.
    since: Option<Time>,
    /// Each seat's earliest halt.
    halts: PerSeat<Option<Frame>>,
}

impl<S: Clone> Halts<S> {
    pub fn new(me: Seat, interval: i32) -> Self {
        let complaints = PerSeat::from_fn(|_| PerSeat::from_fn(|_| None));
        let (named, since, halts) = Default::default();
        Halts { me, interval, complaints, named, since, halts }
    }

    pub fn handle_end_of_turn(&mut self) {
        *self = Halts::new(self.me, self.interval);
    }

    pub fn is_new_naming(&self, complaint: &Complaint) -> bool {
        self.named[complaint.seat] < Some(complaint.checkpoint)
    }

    pub fn is_new_complaint(&self, by: Seat, complaint: &Complaint) -> bool {
        let latest = self.complaints[complaint.seat][by].as_ref().map(|latest| latest.0);
        self.is_new_naming(complaint) && latest < Some(complaint.checkpoint)
    }

    /// Takes in a complaint that [is new](Self::is_new_complaint). Gives any naming that it completes.
    pub fn handle_complaint(
        &mut self,
        (by, complaint, signature): (Seat, Complaint, S),
        members: Seats,
        quorum: usize,
    ) -> Option<Certificate<Complaint, S>> {
        self.complaints[complaint.seat][by] = Some((complaint.checkpoint, signature));
        self.naming(complaint, members, quorum)
    }

    /// A new naming that the complaints already held make, now that a quorum is smaller. A stall from before `oldest` is over.
    pub fn due_naming(
        &self,
        (turn, oldest): (Turn, Frame),
        members: Seats,
        quorum: usize,
    ) -> Option<Certificate<Complaint, S>> {
        let of = |seat| {
            let held = self.complaints[seat].0.iter().flatten();
            held.map(move |&(checkpoint, _)| Complaint { turn, checkpoint, seat })
        };
        let mut open = members
            .iter()
            .flat_map(of)
            .filter(|it| it.checkpoint >= oldest && self.is_new_naming(it));
        open.find_map(|complaint| self.naming(complaint, members, quorum))
    }

    fn naming(
        &self,
        complaint: Complaint,
        members: Seats,
        quorum: usize,
    ) -> Option<Certificate<Complaint, S>> {
        let complaints = &self.complaints[complaint.seat];
        let alike = members.iter().filter_map(|by| {
            let (_, signature) =
                complaints[by].as_ref().filter(|it| it.0 == complaint.checkpoint)?;
            Some((by, signature.clone()))
        });
        let signatures: Vec<_> = alike.collect();
        (signatures.len() >= quorum).then_some(Certificate { body: complaint, signatures })
    }

    /// Takes in a naming that [is new](Self::is_new_naming).
    pub fn handle_naming(&mut self, complaint: &Complaint, now: Time) {
        self.named[complaint.seat] = Some(complaint.checkpoint);
        self.since.get_or_insert(now);
    }

    /// Whether it is the earliest of `by`. One that is of no use now may be, once this peer has halted earlier.
    pub fn is_new_halt(&self, by: Seat, after: Frame) -> bool {
        self.halts[by].is_none_or(|held| after < held)
    }

    /// Takes in a halt that [is new](Self::is_new_halt), this peer's own included.
    pub fn handle_halt(&mut self, by: Seat, after: Frame) {
        self.halts[by] = Some(after);
    }

    /// The earliest halt of `by`.
    pub fn of(&self, by: Seat) -> Option<Frame> {
        self.halts[by]
    }

    /// Whether anyone is named. Until the strike the game is then given no frame.
    pub fn is_stopped(&self) -> bool {
        self.since.is_some()
    }

    /// The seats that may be struck after `frame`. A naming grows stale, since a liar can keep a few
    /// honest complaints from a blip, and make them a quorum when it likes.
    pub fn named(&self, frame: Frame) -> Seats {
        Seats::ALL.filter(|seat| self.named[seat].is_some_and(|at| frame - at < 2 * self.interval))
    }

    /// Where this peer has yet to halt, if it has given its word on the frames up to `decided` and a quorum has `backed` a checkpoint.
    pub fn due(&self, decided: Frame, backed: Option<Frame>) -> Option<Frame> {
        // Others have gone by that word. This keeps *a settled frame is final*.
        let after = self.is_stopped().then_some(decided)?;
        // This keeps *a certificate stands*.
        Some(after).max(backed).filter(|&after| self.is_new_halt(self.me, after))
    }

    /// The racing seats that have not halted where this peer can follow. One in touch has its time first.
    pub fn missing(&self, progress: &impl Progress, in_touch: Seats, now: Time) -> Seats {
        let Some((after, active)) = self.place(progress) else { return Seats::NONE };
        let awaited = if self.are_overdue(now) { Seats::NONE } else { in_touch };
        active.without(self.me) - self.halted(after) - self.named(after) - awaited
    }

    /// The strike that this peer would propose.
    pub fn strike(&self, progress: &impl Progress) -> Option<Ruling> {
        let (after, active) = self.place(progress)?;
        let out = self.named(after) & active;
        self.allow(progress, after, out).then_some(Ruling::Strike { after, out })
    }

    /// Whether this peer may vote to strike `out` after a frame.
    ///
    /// Keeps *a strike undoes only the struck*. Its own halt is needed even if it is not racing, which
    /// keeps *a certificate stands*.
    pub fn allow(&self, progress: &impl Progress, after: Frame, out: Seats) -> bool {
        let is_fair = |active: Seats| {
            (out - (self.named(after) & active)).is_empty()
                && ((active - out).with(self.me) - self.halted(after)).is_empty()
        };
        progress.floor() <= Some(after)
            && progress.active_after(after).is_some_and(is_fair)
            && after <= progress.sure()
    }

    /// Those who could yet vote to undo `frame`, if `unvoted` are in touch and have not vouched for it. This
    /// peer is one of them if it has halted before it, or `dissents` from a signer's inputs.
    ///
    /// Once its certificate has been known for `age`, any strike that could undo it has shown itself. After a naming,
    /// so have the halts that it needs. The strike may be waiting for this peer, which has no vote until it has a state.
    pub fn doubters(
        &self,
        frame: Frame,
        (unvoted, dissents): (Seats, bool),
        (age, now): (Duration, Time),
    ) -> Seats {
        let has_waited = age > 2 * GRACE && (!self.is_stopped() || self.are_overdue(now));
        let own = Seats::from(self.me).filter(|me| dissents || self.halted(frame - 1).contains(me));
        let doubters = unvoted.without(self.me) | own;
        if has_waited { doubters & self.halted(frame - 1) } else { doubters }
    }

    /// Whether a timely seat has had time to hear of the naming, to halt, and to send the cells up to its halt.
    fn are_overdue(&self, now: Time) -> bool {
        self.since.is_some_and(|since| now - since > 3 * DELTA)
    }

    /// Those whose games settle nothing beyond `frame`.
    fn halted(&self, frame: Frame) -> Seats {
        Seats::ALL.filter(|seat| self.halts[seat].is_some_and(|after| after <= frame))
    }

    /// The frame to strike after, which is that of the latest halt that this peer is sure of, and who is racing then.
    fn place(&self, progress: &impl Progress) -> Option<(Frame, Seats)> {
        let sure = self.is_stopped().then(|| progress.sure())?;
        let latest = self.halts.0.into_iter().flatten().filter(|&after| after <= sure).max();
        let after = latest.max(progress.floor()).filter(|&after| after <= sure)?;
        Some((after, progress.active_after(after)?))
    }
}

#[cfg(test)]
mod tests;
