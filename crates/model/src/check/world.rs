//! The world: what has been signed and ruled, what each honest peer has of it, and what can happen next.

use std::collections::BTreeMap;
use std::sync::Arc;

use skidline_sync::wire::{Deadlines, FIRST_FRAME, Lineup, Mark, Ruling, Terms};
use skidline_sync::{Frame, PerSeat, Seat, Seats};

use super::case::{OPENING, SOON};
use super::log::{Entry, INTERVAL, start};
use super::peer::Peer;
use super::stream::{StreamId, Streams};
use super::{Case, Claim};

/// Something that happens. The first seat in it is the honest peer that it happens to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Gets a stream up to a frame.
    Hear(Seat, StreamId, Frame),
    /// Signs its next frame, with these deadlines and this extra delay.
    Sign(Seat, Deadlines, u8),
    /// Learns that a seat is named, and halts.
    Halt(Seat, Seat),
    /// Learns the next ruling.
    Enact(Seat),
    Crash(Seat),
    Restart(Seat),
    /// The liar signs its next frame.
    Lie(Mark),
    Strike(Frame, Seats),
    Resume(Frame, Terms),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    pub streams: Streams,
    pub peers: BTreeMap<Seat, Arc<Peer>>,
    /// The rulings after the start, and what they add up to.
    pub log: Vec<Entry>,
    pub lineup: Lineup,
    /// No frame after this one is decided.
    pub limit: Frame,
    pub restarted: bool,
    /// In the present turn: who is named, and the earliest halt of each honest seat.
    pub named: Seats,
    pub halts: PerSeat<Option<Frame>>,
    /// What the voters of the strikes so far held.
    pub passed_on: BTreeMap<StreamId, Frame>,
    pub broken: Option<Claim>,
}

impl World {
    /// Everyone has signed all that comes before the verdicts on the opening frame.
    pub fn new(case: &Case) -> World {
        let mut lineup = Lineup::new(case.seats);
        lineup.apply(&start());
        let peer = |me| (me, Arc::new(Peer::new(me, &lineup, 0, INTERVAL)));
        let mut world = World {
            streams: case.seats.iter().map(|seat| ((seat, 0), Arc::default())).collect(),
            peers: (case.seats - case.liars).iter().map(peer).collect(),
            log: Vec::new(),
            lineup,
            limit: case.last,
            restarted: false,
            named: Seats::NONE,
            halts: PerSeat::default(),
            passed_on: BTreeMap::new(),
            broken: None,
        };
        for frame in (FIRST_FRAME.0..OPENING.0 + SOON).map(Frame) {
            case.seats.iter().for_each(|seat| world.apply(case, plain_mark(case, seat)));
            for seat in if frame < OPENING { case.seats } else { case.seats - case.late } {
                for me in world.alive() {
                    world.apply(case, Action::Hear(me, (seat, 0), frame));
                }
            }
        }
        world
    }

    pub fn alive(&self) -> Seats {
        self.peers.values().filter(|peer| peer.alive).map(|peer| peer.me).collect()
    }

    pub fn signed(&self, id: StreamId) -> Frame {
        self.streams[&id].signed()
    }

    pub fn peer_mut(&mut self, seat: Seat) -> &mut Peer {
        Arc::make_mut(self.peers.get_mut(&seat).expect("the seat is honest"))
    }

    /// Whether the case and the protocol let `action` happen now.
    pub fn allows(&self, case: &Case, action: Action) -> bool {
        let peer = |me| self.peers.get(&me).filter(|peer| peer.alive);
        let has_more = |id| self.signed(id) <= self.limit + (SOON - 1);
        let others = |me| self.alive().without(me);
        match action {
            Action::Hear(me, id @ (seat, term), frame) => peer(me).is_some_and(|peer| {
                peer.lineup.term(seat, term).is_some()
                    && (peer.held(id) + 1..=self.signed(id)).contains(&frame)
            }),
            Action::Sign(me, ..) => peer(me).is_some_and(|it| has_more(it.own())),
            Action::Halt(me, seat) => {
                case.suspects.contains(seat) && peer(me).is_some_and(|it| self.is_in_turn(it))
            }
            Action::Enact(me) => peer(me).is_some_and(|peer| peer.height < self.log.len()),
            Action::Crash(me) => {
                (case.mortal & self.alive()).contains(me) && others(me).len() >= case.quorum()
            }
            Action::Restart(me) => {
                (case.reborn - case.liars).contains(me)
                    && !self.restarted
                    && case.carries(others(me))
            }
            Action::Lie(_) => case.liars.iter().any(|liar| has_more((liar, 0))),
            Action::Strike(after, out) => case.carries(self.strikers(case.liars, after, out)),
            Action::Resume(frame, terms) => case.carries(self.resumers(frame, &terms)),
        }
    }

    pub fn apply(&mut self, case: &Case, action: Action) {
        match action {
            Action::Hear(me, id, frame) => {
                self.peer_mut(me).hear(id, frame);
                self.attend(case, me);
            }
            Action::Sign(me, deadlines, extra_delay) => {
                let id = self.peers[&me].own();
                let mut own = self.streams.remove(&id).expect("each term has a stream");
                let mark = Mark { deadlines, extra_delay, ..Mark::default() };
                self.peer_mut(me).sign(Arc::make_mut(&mut own), mark);
                self.streams.insert(id, own);
                self.attend(case, me);
            }
            Action::Halt(me, seat) => self.halt(me, seat),
            Action::Enact(me) => self.enact(case, me),
            Action::Crash(me) => self.peer_mut(me).alive = false,
            Action::Restart(me) => self.restart(case, me),
            Action::Lie(mark) => {
                for liar in case.liars {
                    Arc::make_mut(self.streams.entry((liar, 0)).or_default()).sign(mark);
                }
            }
            Action::Strike(after, out) => self.strike(case, after, out),
            Action::Resume(frame, terms) => self.rule(Ruling::Resume { frame, terms }),
        }
    }

    pub fn attend(&mut self, case: &Case, me: Seat) {
        let peer = Arc::make_mut(self.peers.get_mut(&me).expect("the seat is honest"));
        let before = peer.history.frame();
        peer.attend(&self.streams, self.limit);
        peer.release(Frame::NEVER);
        if before != peer.history.frame() {
            self.check(case, me);
        }
    }
}

/// The next mark of `seat`, with the shortest deadlines.
pub fn plain_mark(case: &Case, seat: Seat) -> Action {
    match case.liars.contains(seat) {
        true => Action::Lie(Mark::default()),
        false => Action::Sign(seat, Deadlines::default(), 0),
    }
}
