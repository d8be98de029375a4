//! What the honest peers have said and settled, and what anyone could make of that.

use std::collections::BTreeSet;

use skidline_sync::wire::{Cuts, Round, Ruling};
use skidline_sync::{Frame, Outcome, PerSeat, Seat, Seats};

use super::Case;
use super::code::{Answer, Ballot, Court, Say, View};
use super::senses::show_polka;

/// One life of an honest peer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Peer {
    pub said: BTreeSet<Say>,
    /// The last frame settled with the inputs of every active seat, and of no other.
    pub settled: Frame,
    /// The cuts on which it has taken the shortcut.
    pub foresaw: Cuts,
}

impl Peer {
    /// Its court, had it heard only itself and the polkas that it locked on.
    pub fn court(&self, case: &Case, me: Seat) -> Court<()> {
        let mut court = case.court(me);
        for say in &self.said {
            court.record(me, say.clone(), ());
            if let Say::Ballot(round, Ballot::Precommit(ruling)) = say {
                show_polka(&mut court, *round, ruling);
            }
        }
        court
    }

    /// The least that it holds of each stream, going by what it has done.
    pub fn holds(&self, court: &Court<()>) -> PerSeat<Frame> {
        let sealed = |seat| court.own_seal().map(|seal| seal.holds[seat]);
        PerSeat::from_fn(|seat| sealed(seat).max(self.foresaw[seat]).unwrap_or(self.settled))
    }

    /// The highest round that it has voted in.
    pub fn round(&self) -> Round {
        match self.said.last() {
            Some(Say::Ballot(round, _)) => *round,
            _ => 0,
        }
    }

    /// The last frame that it has settled or may yet: a session stops at its seal and its promise.
    pub fn reach(&self, case: &Case, me: Seat) -> Frame {
        let court = self.court(case, me);
        let sealed = court.own_seal().into_iter().flat_map(|seal| seal.holds.0);
        sealed.fold(case.last_frame.min(court.promise() - 1), Frame::min).max(self.settled)
    }
}

/// Something that an honest peer does.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Deed {
    Say(Say),
    /// Votes for a cut that is short of a seal that it counted.
    Miscount,
    /// Takes the shortcut.
    Foresee(Cuts),
    Settle,
    Restart,
}

impl Deed {
    /// Saying `say`, judged against what the speaker knows.
    pub fn saying(say: Say, case: &Case, court: &Court<()>, view: &View) -> Deed {
        let Say::Ballot(_, Ballot::Prevote(Ruling::Suspend { cuts })) = &say else {
            return Deed::Say(say);
        };
        let lost = cuts.present();
        let staying = (case.active - lost).iter().filter_map(|seat| court.seals.seal(seat));
        let mut counted =
            staying.filter(|seal| lost.iter().all(|it| seal.holds[it] <= view.held[it]));
        let short = counted.any(|seal| lost.iter().any(|it| Some(seal.holds[it]) > cuts[it]));
        // Behind a polka, a voter goes by the seals that others counted.
        if short && court.agreement.polka().is_none() { Deed::Miscount } else { Deed::Say(say) }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct History {
    pub peers: PerSeat<Peer>,
    /// What earlier lives said. It is still on its way.
    pub ghosts: PerSeat<Option<BTreeSet<Say>>>,
    /// The liar's stances. It shows any of them to anyone.
    pub lies: Vec<Answer>,
    /// Each polka that a peer could be shown, with the liar's help.
    pub polkas: BTreeSet<(Round, Ruling)>,
    /// Each ruling that a peer could decide, with the liar's help.
    pub decided: BTreeSet<Ruling>,

    pub miscounted: bool,
}

impl History {
    /// One beginning for each set of stances that the liar may sign.
    pub fn beginnings(case: &Case) -> impl Iterator<Item = History> {
        case.lies().into_iter().map(|lies| History { lies, ..History::default() })
    }

    /// All that any life of `seat` said.
    pub fn said_by(&self, seat: Seat) -> impl Iterator<Item = &Say> {
        self.peers[seat].said.iter().chain(self.ghosts[seat].iter().flatten())
    }

    /// The peers that took a shortcut which `ruling` proves wrong.
    pub fn undone_by(&self, ruling: &Ruling) -> Seats {
        let right = |cuts| {
            matches!(ruling, Ruling::End(Outcome::Void { .. }))
                || *ruling == Ruling::Suspend { cuts }
        };
        let took = Seats::ALL.filter(|seat| self.peers[seat].foresaw != Cuts::default());
        took.filter(|seat| !right(self.peers[seat].foresaw))
    }

    pub fn may_restart(&self, case: &Case, seat: Seat) -> bool {
        (case.restarts - self.ghosts.present()).contains(seat) && !self.peers[seat].said.is_empty()
    }

    /// The seats that could sign a checkpoint of `frame`, as it is without the ruling.
    pub fn could_certify(&self, case: &Case, frame: Frame) -> Seats {
        let reaches = |seat| self.peers[seat].reach(case, seat) >= frame;
        case.liars | case.members.filter(reaches)
    }

    pub fn apply(&mut self, case: &Case, seat: Seat, deed: Deed) {
        let peer = &mut self.peers[seat];
        match deed {
            Deed::Say(say) => {
                peer.said.insert(say.clone());
                self.tally(case, seat, &say);
            }
            Deed::Miscount => self.miscounted = true,
            Deed::Foresee(cuts) => peer.foresaw = cuts,
            Deed::Settle => peer.settled = peer.settled + 1,
            Deed::Restart => self.ghosts[seat] = Some(std::mem::take(peer).said),
        }
    }

    /// Shows a fresh court every ballot like this one, the liar's included.
    fn tally(&mut self, case: &Case, seat: Seat, say: &Say) {
        let mut court = case.court(seat);
        let alike = case.members.filter(|voter| self.said_by(voter).any(|said| said == say));
        (alike | case.liars).iter().for_each(|voter| court.record(voter, say.clone(), ()));
        self.polkas.extend(court.agreement.polka().map(|(round, it)| (round, it.body.clone())));
        self.decided.extend(court.agreement.decision().map(|(_, entry)| entry.body));
    }
}
