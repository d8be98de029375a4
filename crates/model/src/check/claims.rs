//! What must always hold, and what must come about in some run so that this is not an empty boast.

use itertools::Itertools;
use skidline_sync::wire::{FIRST_FRAME, Ruling};
use skidline_sync::{Change, Frame, Seat, Seats};

use super::Case;
use super::code::Roll;
use super::peer::Peer;
use super::world::World;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Claim {
    /// No two peers can decide different rulings.
    OneRuling,
    /// Peers that know the same rulings have the same rolls, as far as neither goes on trust. So a
    /// peer that a cut leaves out notices, and so does one whose trust was misplaced.
    OneRoll,
    /// A peer goes back only on frames that it took on trust, or for a cut that left its seal out.
    SealersStand,
    /// An input that is not beyond a cut is dropped only if every honest juror lacked it.
    HadCounts,
    /// What a quorum has decided, the liar included, is never decided otherwise.
    QuorumStands,
    /// Once the liar is silent and all else is delivered, the race goes on for everyone.
    NoDeadlock,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Sight {
    Drop,
    Cut,
    /// A cut makes a peer go back.
    LeftOut,
    /// A peer's own input is dropped after it has counted it on trust.
    Betrayal,
    Readmission,
    Resumption,
    Decision,
    /// A voter locks on one value, and later on another.
    ChangedLock,
}

impl World {
    /// Holds the claims against a world in which the history of `seat` has changed.
    pub fn check(&mut self, case: &Case, seat: Seat) {
        self.certify(case, seat);
        let peer = &self.peers[&seat];
        let verdicts = [
            (Claim::HadCounts, self.drops_are_fair(case, peer)),
            (Claim::OneRoll, self.peers.values().all(|other| agree(peer, other))),
            (Claim::QuorumStands, self.peers.values().all(|peer| self.keeps_certified(peer))),
        ];
        verdicts.into_iter().for_each(|(claim, holds)| self.require(case, claim, holds));
    }

    pub fn require(&mut self, case: &Case, claim: Claim, holds: bool) {
        self.broken = self.broken.or((!holds && case.checks(claim)).then_some(claim));
    }

    pub fn sights(&self) -> impl Iterator<Item = Sight> {
        let ruled = self.log.iter().filter_map(|entry| match entry.ruling {
            Ruling::Cut(_) => Some(Sight::Cut),
            Ruling::Resume { .. } => Some(Sight::Resumption),
            _ => None,
        });
        let decided = self.peers.values().flat_map(|peer| {
            let dropped = !peer.history.roll().dropped().is_empty();
            let back = peer.history.decisions().iter().any(|it| it.1.change == Change::Readmit);
            [dropped.then_some(Sight::Drop), back.then_some(Sight::Readmission), peer.went_back]
        });
        ruled.chain(decided.flatten())
    }

    /// Notes the last frame of this peer's for which a quorum could sign a checkpoint.
    fn certify(&mut self, case: &Case, seat: Seat) {
        let history = &self.peers[&seat].history;
        let signers = |roll: &Roll| -> Seats {
            let alike = |peer: &&Peer| peer.digest(roll.frame()) == Some(roll.digest());
            self.peers.values().map(AsRef::as_ref).filter(alike).map(|peer| peer.me).collect()
        };
        let mut rolls = (0..).map_while(|back| history.at(history.frame() - back));
        let newest = rolls.find(|roll| case.carries(signers(roll)));
        self.certified.extend(newest.map(|roll| (roll.frame(), roll.digest())));
    }

    fn keeps_certified(&self, peer: &Peer) -> bool {
        let mut reached = self.certified.iter().filter(|it| it.0 <= peer.history.confirmed());
        peer.height < self.log.len() || reached.all(|&(at, digest)| peer.digest(at) == Some(digest))
    }

    fn drops_are_fair(&self, case: &Case, peer: &Peer) -> bool {
        let frames = (FIRST_FRAME.0 - 1..=peer.history.frame().0).map(Frame);
        frames.filter_map(|at| peer.history.at(at)).tuple_windows().all(|(before, after)| {
            let frame = after.frame();
            // A seat that was resumed for this frame has no term before it, and is let off.
            let uncut = |seat| {
                let record = before.term(seat).and_then(|term| peer.lineup.term(seat, term));
                record.is_some_and(|record| record.cut.is_none_or(|last| frame <= last))
            };
            after.dropped().filter(uncut).iter().all(|seat| {
                let jury = (before.jurors().without(seat) - case.liars).iter();
                let mut streams = jury.filter_map(|by| Some((by, before.term(by)?)));
                streams.all(|id| self.streams[&id].lacked.contains(&(seat, frame)))
            })
        })
    }
}

/// A digest covers all frames before its own, so one comparison is enough.
fn agree(one: &Peer, other: &Peer) -> bool {
    let frame = one.history.confirmed().min(other.history.confirmed());
    one.height != other.height || one.history.at(frame) == other.history.at(frame)
}
