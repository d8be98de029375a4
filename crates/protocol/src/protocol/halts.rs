//! Halts and strikes: the way out when verdicts can't decide, as when two seats fall silent at once.
//!
//! A peer that is stuck for want of a seat *complains*, which binds it to nothing. A quorum of complaints
//! *names* the seat, and is proof for anyone that the race is stopping. Each peer then *halts*: it says
//! how far its game has come and what it holds beyond that, and gives it no more. A *strike* goes on from a frame by which
//! all the others have halted, *keeps* the frames that anyone may have released on their holders, and then
//! suspends named seats. That ends the *turn*, and frees everyone.
//!
//! A seat whose halt is in the way, or that keeps changing it, is named. So nobody has a veto. There are no signatures here.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::protocol::holdings::{Holdings, MOST_HELD};
use crate::protocol::mark::Term;
use crate::protocol::roll::prospect::Prospect;
use crate::protocol::ruling::{Ruling, Strike};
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

/// "My game settles no frame beyond `after` in this turn, and I have acknowledged no more than I hold here."
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Halt {
    pub turn: Turn,
    /// Its signer's. The cells that an earlier life held may have gone with it.
    pub term: Term,
    pub after: Frame,
    pub holds: Holdings,
}

impl Halt {
    /// One of a first life, which holds nothing more.
    pub fn bare(turn: Turn, after: Frame) -> Halt {
        Halt { turn, term: 0, after, holds: Holdings::default() }
    }

    /// Whether its signer may have acknowledged the cell of `seat` in the frame of `next`.
    fn holds(&self, seat: Seat, next: &Prospect) -> bool {
        // A halt from before the seat's return is about another stream.
        next.since[seat].is_some_and(|since| since <= self.after)
            && self.after + i32::from(self.holds[seat].min(MOST_HELD)) >= next.frame
    }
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
    /// The [`prospects`](crate::protocol::roll::prospect::prospects) after `frame`, if it has decided that.
    fn prospects(&self, frame: Frame) -> impl Iterator<Item = Prospect>;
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
    /// The halt that counts of each seat.
    halts: PerSeat<Option<Halt>>,
    /// The seats whose halt has replaced another of the same life.
    wavering: Seats,
}

impl<S: Clone> Halts<S> {
    pub fn new(me: Seat, interval: i32) -> Self {
        let complaints = PerSeat::from_fn(|_| PerSeat::from_fn(|_| None));
        let (named, since, halts, wavering) = Default::default();
        Halts { me, interval, complaints, named, since, halts, wavering }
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

    /// Whether it is the earliest of the latest life of `by`. One that is of no use now may be, once this peer has halted earlier.
    /// Of two for one frame the lesser counts, so that all come to keep the same.
    pub fn is_new_halt(&self, by: Seat, halt: &Halt) -> bool {
        let rank = |it: &Halt| (std::cmp::Reverse(it.term), it.after, it.holds);
        self.halts[by].is_none_or(|held| rank(halt) < rank(&held))
    }

    /// Takes in a halt that [is new](Self::is_new_halt), this peer's own included.
    pub fn handle_halt(&mut self, by: Seat, halt: Halt) {
        match self.halts[by].replace(halt) {
            Some(last) if last.term == halt.term => self.wavering.insert(by),
            _ => self.wavering.remove(by),
        }
    }

    /// The frame after which `by` has halted.
    pub fn of(&self, by: Seat) -> Option<Frame> {
        self.halts[by].map(|it| it.after)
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
        Some(after).max(backed).filter(|&after| !self.halted(after).contains(self.me))
    }

    /// The racing seats that have not halted where this peer can follow, or say that they hold what it can't get.
    /// Also those that have changed their halts, which may be in the way elsewhere. One in touch has its time first.
    pub fn missing(&self, progress: &impl Progress, in_touch: Seats, now: Time) -> Seats {
        let Some((strike, next)) = self.place(progress) else { return Seats::NONE };
        let awaited = if self.are_overdue(now) { Seats::NONE } else { in_touch };
        let unbound = self.unbound(&strike, &next) | self.wavering & next.active();
        unbound.without(self.me) - self.named(strike.after) - awaited
    }

    /// The strike that this peer would propose.
    pub fn strike(&self, progress: &impl Progress) -> Option<Ruling> {
        let (strike, next) = self.place(progress)?;
        (self.is_fair(&strike, &next) && self.allow(progress, &strike))
            .then_some(Ruling::Strike(strike))
    }

    /// The frames to search for a fork, if a strike is overdue that ends at a drop. Others may have been shown no drop, and no
    /// digest covers a frame that nobody can decide. They are the first that it could keep, and that of the drop.
    pub fn in_dispute(&self, progress: &impl Progress, now: Time) -> Option<[Frame; 2]> {
        let (strike, next) = self.are_overdue(now).then(|| self.place(progress))??;
        next.needs_words.then_some([strike.halted() + 1, next.frame])
    }

    /// Whether this peer may vote for `strike`.
    pub fn allow(&self, progress: &impl Progress, strike: &Strike) -> bool {
        let halted = strike.halted();
        let next = || progress.prospects(halted).nth(strike.kept.into());
        progress.floor() <= Some(halted)
            && strike.kept <= MOST_HELD
            && next().is_some_and(|next| self.is_fair(strike, &next))
            && halted <= progress.sure()
    }

    /// Whether the namings and halts allow `strike`, which comes just before `next`.
    ///
    /// Keeps *a strike undoes only the struck* and *a settled frame is final*. Its own halt is needed even if it
    /// is not racing, which keeps *a certificate stands*.
    pub fn is_fair(&self, strike: &Strike, next: &Prospect) -> bool {
        next.ends().contains(strike.short)
            && (strike.out - (self.named(strike.after) & next.active())).is_empty()
            && (self.unbound(strike, next) - strike.out.without(self.me)).is_empty()
    }

    /// Those of the active seats and this one whose halts are missing, or in the way of `strike`.
    pub fn unbound(&self, strike: &Strike, next: &Prospect) -> Seats {
        let bound = self.halted(strike.halted()) - self.holders(strike.short, next);
        next.active().with(self.me) - bound
    }

    /// Those on whose word someone may have released the cell of `seat` in the frame of `next`.
    fn holders(&self, seat: Seat, next: &Prospect) -> Seats {
        let holds = |by| self.halts[by].is_some_and(|it| it.holds(seat, next));
        if next.needs_words { Seats::NONE } else { Seats::ALL.filter(holds) }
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
        Seats::ALL.filter(|seat| self.of(seat).is_some_and(|after| after <= frame))
    }

    /// The strike to aim for, and the frame that it comes before. From the latest halt that this peer is sure of, it
    /// keeps each frame of which every cell is held both here and by some halt.
    fn place(&self, progress: &impl Progress) -> Option<(Strike, Prospect)> {
        let sure = self.is_stopped().then(|| progress.sure())?;
        let frames = self.halts.0.iter().flatten().map(|it| it.after);
        let latest = frames.filter(|&after| after <= sure).max();
        let halted = latest.max(progress.floor()).filter(|&after| after <= sure)?;
        progress.prospects(halted).zip(0..=MOST_HELD).find_map(|(next, kept)| {
            let (after, named) = (next.frame - 1, self.named(next.frame - 1));
            let is_unheld = |seat| (self.holders(seat, &next) & self.halted(halted)).is_empty();
            let ends = next.ends().filter(|it| next.lacked.contains(it) || is_unheld(it));
            let out = named & next.active();
            let strikes = ends.iter().map(|short| Strike { after, out, kept, short });
            let in_the_way = |it: &Strike| (self.unbound(it, &next) - named.without(self.me)).len();
            // A silent seat's stream is the one that every proposer finds short.
            Some((strikes.min_by_key(|it| (in_the_way(it), !out.contains(it.short)))?, next))
        })
    }
}

#[cfg(test)]
mod tests;
