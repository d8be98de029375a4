//! The calm: the liar falls silent, all that the living hold is delivered, and every timer runs out.

use std::collections::BTreeSet;

use itertools::Itertools;
use skidline_sync::wire::Term;
use skidline_sync::{Frame, Seat, Seats};

use super::code::{Complaint, Holding, Seals, View};
use super::peer::Peer;
use super::stream::{NOTHING, StreamId};
use super::world::{Action, World, plain_mark};
use super::{Case, Claim};

/// Beats after which a calm that still has something to do is going round in circles.
const MOST_BEATS: i32 = 500;

#[derive(Clone, Copy)]
pub struct Calm {
    /// How many more frames everyone has to decide.
    pub frames: i32,
    /// How far a peer signs beyond its history before it marks time.
    pub lead: i32,
}

impl Calm {
    /// Runs `world` on until everyone has come through, or a claim is broken.
    pub fn run(self, case: &Case, world: &mut World) {
        if !case.checks(Claim::NoDeadlock) {
            return;
        }
        let (start, goal) = (case.last, case.last + self.frames);
        world.limit = Frame::NEVER;
        for due in (1..MOST_BEATS).map(|beat| start + beat) {
            world.deliver(case);
            let through = |me| world.peers[&me].history.confirmed() >= goal;
            if world.broken.is_some() || world.alive().iter().all(through) {
                return;
            }
            let ruled = world.deliberate(case);
            if !ruled && !self.sign(case, world, due) && !world.complain(case) {
                break;
            }
        }
        world.require(case, Claim::NoDeadlock, false);
    }

    /// Signs what is due. Says whether anyone did, or will when more is due.
    fn sign(self, case: &Case, world: &mut World, due: Frame) -> bool {
        let mut busy = false;
        for me in world.alive() {
            let peer = &world.peers[&me];
            let (own, ceiling) = (peer.own(), peer.history.frame() + self.lead);
            if peer.is_open(own) && world.signed(own) < ceiling {
                busy = true;
                while world.signed(own) < ceiling.min(due) {
                    world.apply(case, plain_mark(case, me));
                }
            }
        }
        busy
    }
}

impl World {
    fn deliver(&mut self, case: &Case) {
        let reaches = self.streams.keys().map(|&id| (id, self.reach(id))).collect_vec();
        for me in self.alive() {
            while self.allows(case, Action::Enact(me)) {
                self.enact(case, me);
            }
            reaches.iter().for_each(|&(id, frame)| self.peer_mut(me).hear(id, frame));
            self.attend(case, me);
        }
    }

    /// How much of a stream is still to be had. The voters of a cut are taken to have kept it.
    fn reach(&self, id @ (seat, term): StreamId) -> Frame {
        let cut = self.lineup.term(seat, term).and_then(|record| record.cut);
        let held = self.alive().iter().map(|me| self.peers[&me].held(id));
        held.fold(cut.unwrap_or(NOTHING), Frame::max)
    }

    /// Has everyone seal the condemned streams and vote. Says whether that came to a ruling.
    fn deliberate(&mut self, case: &Case) -> bool {
        let alive = self.alive();
        let condemned: BTreeSet<_> =
            alive.iter().flat_map(|me| self.peers[&me].seals.condemned()).collect();
        for (me, &id) in alive.iter().cartesian_product(&condemned) {
            self.peer_mut(me).seal(id);
        }
        let peers = || alive.iter().map(|me| self.peers[&me].as_ref());
        let proposals = peers().flat_map(|peer| {
            let seals = self.seals_at(peer, alive);
            let cuts = seals.cuts(seals.condemned(), &view(peer, alive)).unwrap_or_default();
            let frame = peer.history.frame();
            let others = [Action::Resume(frame, peer.returning(frame + 1)), Action::Admit(peer.me)];
            cuts.into_iter().map(Action::Cut).chain(others)
        });
        let accepts = |peer, cut: &_| self.seals_at(peer, alive).accepts(cut, &view(peer, alive));
        let carried = proposals.collect_vec().into_iter().find(|proposal| match proposal {
            Action::Cut(cut) => peers().filter(|it| accepts(it, cut)).count() >= case.quorum(),
            Action::Resume(frame, terms) => self.resumers(*frame, terms).len() >= case.quorum(),
            _ => self.allows(case, *proposal),
        });
        carried.map(|ruling| self.apply(case, ruling)).is_some()
    }

    /// Condemns the streams that a quorum is stuck for want of. Says whether there were any.
    fn complain(&mut self, case: &Case) -> bool {
        let first = self.alive().iter().next().expect("a quorum is alive");
        let (mut tally, mut condemned) = (Seals::new(first), Vec::new());
        for peer in self.peers.values().filter(|peer| peer.alive) {
            let (frame, lost) = peer.lost(&self.streams);
            let checkpoint = frame - frame.0.rem_euclid(peer.history.rules().interval);
            for id @ (seat, term) in lost.into_iter().filter(|&id| peer.is_open(id)) {
                let complaint = (peer.me, Complaint { seat, term, checkpoint, docket: None }, ());
                let proof = tally.handle_complaint(complaint, case.seats, case.quorum());
                condemned.extend(proof.map(|_| id));
            }
        }
        condemned.iter().for_each(|&id| self.peer_mut(first).seal(id));
        !condemned.is_empty()
    }
}

fn view(peer: &Peer, awaited: Seats) -> View<impl Fn(Seat, Term) -> Holding> {
    View {
        awaited,
        unheeded: Seats::NONE,
        held: |seat, term| peer.held((seat, term)).into(),
        passed: peer.history.frame(),
    }
}
