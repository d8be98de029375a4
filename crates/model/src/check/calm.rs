//! The calm: the liar falls silent, all that the living hold is delivered, and every timer runs out.

use itertools::Itertools;
use skidline_sync::wire::{Ruling, Strike};
use skidline_sync::{Frame, Seats};

use super::code::{Halts, Progress};
use super::log::{INTERVAL, OVERDUE};
use super::peer::AtHand;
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
            let through = |me| world.peers[&me].history.frame() >= goal;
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
            if world.signed(own) < ceiling {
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

    /// How much of a stream is still to be had. The voters of a strike are taken to have passed on theirs.
    fn reach(&self, id: StreamId) -> Frame {
        let passed_on = self.passed_on.get(&id).copied().unwrap_or(NOTHING);
        self.alive().iter().map(|me| self.peers[&me].held(id)).fold(passed_on, Frame::max)
    }

    /// Has everyone halt for any naming, and vote. Says whether that came to a ruling.
    fn deliberate(&mut self, case: &Case) -> bool {
        for (me, named) in self.alive().iter().cartesian_product(self.named.iter().collect_vec()) {
            self.halt(me, named);
        }
        let carried = self.alive().iter().find_map(|me| {
            let peer = &self.peers[&me];
            let strike = self.halts_at(peer, Seats::NONE).strike(&AtHand(peer, &self.streams));
            let (frame, terms) = (peer.history.frame(), peer.returning(peer.history.frame() + 1));
            match strike {
                Some(Ruling::Strike(Strike { after, out, .. }))
                    if self.strikers(Seats::NONE, after, out).len() >= case.quorum() =>
                {
                    Some(Action::Strike(after, out))
                }
                _ => (self.resumers(frame, &terms).len() >= case.quorum())
                    .then_some(Action::Resume(frame, terms)),
            }
        });
        carried.map(|ruling| self.apply(case, ruling)).is_some()
    }

    /// Names the seats that a quorum is stuck for want of, or makes halts overdue. Says whether that was news.
    fn complain(&mut self, case: &Case) -> bool {
        let (before, alive) = ((self.named, self.halts), self.alive());
        let first = alive.iter().next().expect("a quorum is alive");
        let mut tally = Halts::new(first, INTERVAL.into());
        let mut named = Seats::NONE;
        for peer in self.peers.values().filter(|peer| peer.alive) {
            let at_hand = AtHand(peer, &self.streams);
            let accused = match peer.halts.is_stopped() {
                true => self.halts_at(peer, Seats::NONE).missing(&at_hand, alive, OVERDUE),
                false => peer.lost(),
            };
            for seat in accused {
                let complaint = (peer.me, peer.complaint(seat, at_hand.sure()), ());
                if tally.handle_complaint(complaint, case.seats, case.quorum()).is_some() {
                    named.insert(seat);
                }
            }
        }
        self.named = self.named | named;
        before != (self.named, self.halts)
    }
}
