//! The log. A ruling is made as soon as a quorum would accept it, so the liar may as well lead every round.

use std::sync::Arc;

use skidline_sync::wire::{self, JoinRequest, Ruling, Signed, Strike, Term, Terms};
use skidline_sync::{Bytes, Frame, Hash, Life, PerSeat, Roster, Seat, Seats, SecretKey, Time};

use super::code::{Halt, Halts, Progress};
use super::peer::{AtHand, Peer};
use super::stream::NOTHING;
use super::world::World;
use super::{Case, Claim};

/// No run gets as far as a checkpoint.
pub const INTERVAL: u16 = 120;
/// When each peer learns of a naming, and a moment at which every halt is overdue.
pub const NAMED: Time = Time(0);
pub const OVERDUE: Time = Time(100_000_000);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Entry {
    pub ruling: Ruling,
}

/// The ruling that starts a race with everyone in it.
pub fn start() -> Ruling {
    Ruling::Start {
        lives: PerSeat::from_fn(|_| Some(Life::default())),
        setup: Hash::default(),
        teams: Vec::new(),
    }
}

/// The roster and the log of a race that these seats have started.
pub fn started(seats: Seats) -> (Roster, wire::Log) {
    let keys =
        Vec::from_iter(seats.iter().map(|it| SecretKey::from_seed([it.into(); 32]).public()));
    let roster =
        Roster::new("model", &keys, &vec![Life::default(); keys.len()]).expect("the keys differ");
    let mut log = wire::Log::new(&roster);
    log.append(entry(&log, start()));
    (roster, log)
}

/// The next entry of `log`. Nothing here checks its signatures.
pub fn entry(log: &wire::Log, ruling: Ruling) -> wire::Entry {
    let body =
        wire::Vote { height: log.height(), round: 0, ballot: wire::Ballot::Precommit(ruling) };
    wire::Entry { body, signatures: Vec::new() }
}

pub fn admission(seat: Seat, term: Term) -> Ruling {
    let body = JoinRequest { life: Life::default(), term, setup: Hash::default() };
    Ruling::Admit(Signed { seat, body, signature: Bytes([0; 64]) })
}

impl World {
    pub fn is_in_turn(&self, peer: &Peer) -> bool {
        peer.lineup.turn() == self.lineup.turn()
    }

    pub fn halt(&mut self, me: Seat, named: Seat) {
        self.named.insert(named);
        if !self.peers[&me].halts.is_stopped() {
            let naming = self.peers[&me].complaint(named, NOTHING);
            self.peer_mut(me).halts.handle_naming(&naming, NAMED);
            self.sign_halt(me);
        }
    }

    /// What `peer` knows once it has every naming and honest halt, and the earliest that `liars` can sign.
    pub fn halts_at(&self, peer: &Peer, liars: Seats) -> Halts<()> {
        let mut halts = peer.halts.clone();
        self.named.iter().for_each(|it| halts.handle_naming(&peer.complaint(it, NOTHING), NAMED));
        liars.iter().for_each(|by| halts.handle_halt(by, Halt::bare(0, NOTHING)));
        for by in self.halts.present().without(peer.me) {
            self.halts[by]
                .into_iter()
                .for_each(|after| halts.handle_halt(by, Halt::bare(0, after)));
        }
        halts
    }

    /// The peers that would strike `out` after a frame.
    pub fn strikers(&self, liars: Seats, after: Frame, out: Seats) -> Seats {
        self.voters(|peer| {
            let (at_hand, strike) = (AtHand(peer, &self.streams), Strike::bare(after, out));
            // No halt holds anything here, so any active seat is as short as the next.
            let short = || at_hand.prospects(after).next()?.ends().iter().next();
            let allows =
                |short| self.halts_at(peer, liars).allow(&at_hand, &Strike { short, ..strike });
            peer.halts.is_stopped() && short().is_some_and(allows)
        })
    }

    pub fn strike(&mut self, case: &Case, after: Frame, out: Seats) {
        let voters = self.strikers(case.liars, after, out);
        let held = |id| voters.iter().map(|it| self.peers[&it].held(id)).fold(NOTHING, Frame::max);
        let most = |id| self.passed_on.get(&id).map_or(held(id), |&earlier| held(id).max(earlier));
        self.passed_on = self.streams.keys().map(|&id| (id, most(id))).collect();
        self.rule(Ruling::Strike(Strike::bare(after, out)));
    }

    /// The peers that would let `terms` go on after `frame`.
    pub fn resumers(&self, frame: Frame, terms: &Terms) -> Seats {
        self.voters(|peer| peer.accepts_resumption(frame, terms))
    }

    /// The new life first catches up with the fewest honest seats that could have admitted it.
    pub fn restart(&mut self, case: &Case, seat: Seat) {
        let term = self.lineup.next_term(seat).expect("no run uses up the terms");
        self.streams.insert((seat, term), Arc::default());
        self.rule(admission(seat, term));
        self.restarted = true;
        let mut peer = Peer::new(seat, &self.lineup, self.log.len(), INTERVAL);
        for voter in self.alive().without(seat).iter().take(case.quorum() - case.liars.len()) {
            self.streams.keys().for_each(|&id| peer.hear(id, self.peers[&voter].held(id)));
        }
        self.peers.insert(seat, Arc::new(peer));
        self.attend(case, seat);
    }

    pub fn rule(&mut self, ruling: Ruling) {
        self.lineup.apply(&ruling);
        if ruling.ends_turn() {
            (self.named, self.halts) = Default::default();
        }
        self.log.push(Entry { ruling });
    }

    pub fn enact(&mut self, case: &Case, me: Seat) {
        let peer = Arc::make_mut(self.peers.get_mut(&me).expect("the seat is honest"));
        let Entry { ruling } = &self.log[peer.height];
        let released = peer.released;
        let undone = peer.enact(ruling).filter(|&frame| frame <= released);
        if let Some(frame) = undone {
            let races_on = peer.races_in(frame, &self.streams);
            self.require(case, Claim::OnlyTheStruckGoBack, !races_on);
        }
        self.attend(case, me);
        self.check(case, me);
    }

    fn sign_halt(&mut self, me: Seat) {
        let peer = &self.peers[&me];
        if let Some(after) = peer.halts.due(peer.history.frame(), None) {
            self.peer_mut(me).halts.handle_halt(me, Halt::bare(0, after));
            self.halts[me] = Some(self.halts[me].map_or(after, |earlier| earlier.min(after)));
        }
    }

    fn voters(&self, accepts: impl Fn(&Peer) -> bool) -> Seats {
        let accepts = |peer: &Peer| peer.height == self.log.len() && accepts(peer);
        self.alive().filter(|seat| accepts(&self.peers[&seat]))
    }
}
