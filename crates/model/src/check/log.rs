//! The log. A ruling is made as soon as a quorum would accept it, so the liar may as well lead every round.

use std::sync::Arc;

use skidline_sync::wire::{Cut, JoinRequest, Ruling, Signed, Terms};
use skidline_sync::{Bytes, Frame, Hash, Life, Seat, Seats};

use super::code::{Seal, Seals, View};
use super::peer::Peer;
use super::world::World;
use super::{Case, Claim};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Entry {
    pub ruling: Ruling,
    /// The peers for which it must undo nothing.
    spared: Seats,
}

impl World {
    /// The peers that would accept `cut`, once they had fetched the stream and the seals of `awaited`.
    pub fn cutters(&self, cut: &Cut, awaited: Seats) -> Seats {
        let held = |seat, term| self.signed((seat, term)).into();
        self.voters(|peer| {
            let view = View {
                awaited,
                unheeded: peer.seals.condemned_seats(),
                held,
                passed: peer.history.frame(),
            };
            self.seals_at(peer, awaited).accepts(cut, &view)
        })
    }

    /// The peers that would let `terms` go on after `frame`.
    pub fn resumers(&self, frame: Frame, terms: &Terms) -> Seats {
        self.voters(|peer| {
            let (roll, ready) = (peer.history.roll(), peer.returning(frame + 1));
            (roll.is_halted() && roll.frame() == frame)
                && (roll.active() | terms.0.present()).len() >= roll.quorum()
                && terms.iter().all(|(seat, term)| ready.0[seat] == Some(term))
        })
    }

    /// What `peer` knows of seals once it has heard from `sealers`.
    pub fn seals_at(&self, peer: &Peer, sealers: Seats) -> Seals<()> {
        let mut seals = peer.seals.clone();
        for sealer in sealers.iter().map(|by| &self.peers[&by]) {
            for id @ (seat, term) in peer.seals.condemned() {
                if let Some(holds) = sealer.sealed(id) {
                    seals.handle_seal(sealer.me, Seal { seat, term, holds, docket: None });
                }
            }
        }
        seals
    }

    /// A cut spares its voters. If they have waited for every seal, it spares all but the condemned.
    pub fn cut(&mut self, case: &Case, cut: Cut) {
        let mut spared = self.cutters(&cut, Seats::NONE);
        if case.carries(self.cutters(&cut, self.alive())) {
            let condemned = self.peers.values().flat_map(|peer| peer.seals.condemned());
            spared = spared | (self.alive() - condemned.map(|(seat, _)| seat).collect());
        }
        self.rule(Ruling::Cut(vec![cut]), spared);
    }

    pub fn admit(&mut self, seat: Seat) {
        let term = self.lineup.next_term(seat).expect("no run uses up the terms");
        let body = JoinRequest { life: Life::default(), term, setup: Hash::default() };
        self.streams.insert((seat, term), Arc::default());
        self.rule(Ruling::Admit(Signed { seat, body, signature: Bytes([0; 64]) }), Seats::NONE);
    }

    /// The new life first catches up with the fewest honest seats that could have admitted it.
    pub fn restart(&mut self, case: &Case, seat: Seat) {
        self.admit(seat);
        self.restarted = true;
        let mut peer = Peer::new(seat, &self.lineup, self.log.len());
        for voter in self.alive().without(seat).iter().take(case.quorum() - case.liars.len()) {
            self.streams.keys().for_each(|&id| peer.hear(id, self.peers[&voter].held(id)));
        }
        self.peers.insert(seat, Arc::new(peer));
        self.attend(case, seat);
    }

    pub fn rule(&mut self, ruling: Ruling, spared: Seats) {
        self.lineup.apply(&ruling);
        self.log.push(Entry { ruling, spared });
    }

    pub fn enact(&mut self, case: &Case, me: Seat) {
        let peer = Arc::make_mut(self.peers.get_mut(&me).expect("the seat is honest"));
        let (Entry { ruling, spared }, confirmed) =
            (&self.log[peer.height], peer.history.confirmed());
        let undone = peer.enact(ruling, &self.streams).is_some_and(|frame| frame <= confirmed);
        self.require(case, Claim::SealersStand, !(undone && spared.contains(me)));
        self.attend(case, me);
        self.check(case, me);
    }

    fn voters(&self, accepts: impl Fn(&Peer) -> bool) -> Seats {
        let accepts = |peer: &Peer| peer.height == self.log.len() && accepts(peer);
        self.alive().filter(|seat| accepts(&self.peers[&seat]))
    }
}
