//! One life of an honest seat: the library's `History`, `Lineup` and `Halts`, wired as a node does.

use std::collections::BTreeMap;

use skidline_sync::wire::{Amendment, Cell, Lineup, Mark, Ruling, Term, Terms};
use skidline_sync::{Frame, PerSeat, Seat, Seats};

use super::Sight;
use super::code::{Complaint, Evidence, Halts, History, Progress, Prospect, Roll, Rules, keeps};
use super::stream::{NOTHING, Stream, StreamId, Streams};

/// A stream that is this many frames behind the peer's own is overdue.
const SILENT: i32 = 4;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Peer {
    pub me: Seat,
    pub term: Term,
    pub alive: bool,
    pub history: History,
    /// How many rulings it knows after the start, and what they add up to.
    pub height: usize,
    pub lineup: Lineup,
    pub halts: Halts<()>,
    /// The last frame that its game has been given.
    pub released: Frame,
    pub went_back: Option<Sight>,
    held: BTreeMap<StreamId, Frame>,
    /// The newest input of each seat that it has ever decided to count.
    counted: PerSeat<Frame>,
}

/// The cells that a peer holds.
pub struct AtHand<'a>(pub &'a Peer, pub &'a Streams);

impl Progress for AtHand<'_> {
    fn sure(&self) -> Frame {
        self.0.history.sure(self)
    }

    fn floor(&self) -> Option<Frame> {
        self.0.lineup.floor()
    }

    fn prospects(&self, frame: Frame) -> impl Iterator<Item = Prospect> {
        self.0.history.prospects(frame, AtHand(self.0, self.1))
    }
}

impl Evidence for AtHand<'_> {
    fn cell(&self, seat: Seat, term: Term, frame: Frame) -> Option<&Cell> {
        let (AtHand(peer, streams), id) = (self, (seat, term));
        streams.get(&id).filter(|_| frame <= peer.held(id))?.cell(frame)
    }

    fn amendments(&self) -> &[(Frame, Amendment)] {
        self.0.lineup.amendments()
    }

    fn own(&self) -> Option<StreamId> {
        Some(self.0.own())
    }
}

impl Peer {
    /// A life that knows the log so far, and nothing of any stream.
    pub fn new(me: Seat, lineup: &Lineup, height: usize, interval: u16) -> Peer {
        let roll = Roll::new(lineup.members(), lineup.starters());
        Peer {
            me,
            term: lineup.latest(me).expect("it has been admitted"),
            alive: true,
            history: History::new(Rules::new(interval, 10_000), roll),
            height,
            lineup: lineup.clone(),
            halts: Halts::new(me, interval.into()),
            released: NOTHING,
            went_back: None,
            held: BTreeMap::new(),
            counted: PerSeat::from_fn(|_| NOTHING),
        }
    }

    pub fn own(&self) -> StreamId {
        (self.me, self.term)
    }

    pub fn held(&self, id: StreamId) -> Frame {
        self.held.get(&id).copied().unwrap_or(NOTHING)
    }

    /// A digest covers all frames before its own, so one comparison is enough.
    pub fn agrees_with(&self, other: &Peer) -> bool {
        let frame = self.history.frame().min(other.history.frame());
        self.height != other.height || self.history.at(frame) == other.history.at(frame)
    }

    /// Whether this life's input is wanted for `frame`.
    pub fn races_in(&self, frame: Frame, streams: &Streams) -> bool {
        let before = self.history.before(frame, &AtHand(self, streams));
        before.is_some_and(|roll| roll.term(self.me) == Some(self.term))
    }

    /// The stream of `seat` that counts, or else the one that may come to.
    pub fn followed(&self, seat: Seat) -> StreamId {
        (seat, self.history.roll().term(seat).or(self.lineup.latest(seat)).unwrap_or(0))
    }

    /// The suspended seats whose streams it holds up to `frame`.
    pub fn returning(&self, frame: Frame) -> Terms {
        let suspended = self.history.roll().suspended();
        Terms::from_fn(|seat| {
            let id = self.followed(seat);
            (suspended.contains(seat) && self.held(id) >= frame).then_some(id.1)
        })
    }

    /// Whether it would let `terms` go on after `frame`.
    pub fn accepts_resumption(&self, frame: Frame, terms: &Terms) -> bool {
        let (roll, ready) = (self.history.roll(), self.returning(frame + 1));
        (roll.stands_still() && roll.frame() == frame)
            && (roll.active() | terms.seats()).len() >= roll.quorum()
            && terms.iter().all(|(seat, term)| ready.of(seat) == Some(term))
    }

    /// The seats that it is stuck for want of, and then all others that have fallen silent.
    pub fn lost(&self) -> Seats {
        let wanted = self.history.waiting().streams;
        let is_silent = |seat| self.held(self.followed(seat)) + SILENT <= self.held(self.own());
        let is_stuck = !wanted.is_empty() && keeps("silent_not_accused");
        wanted | self.history.roll().active().filter(|seat| is_stuck && is_silent(seat))
    }

    pub fn complaint(&self, seat: Seat, sure: Frame) -> Complaint {
        let checkpoint = sure - sure.0.rem_euclid(self.history.rules().interval);
        Complaint { turn: self.lineup.turn(), checkpoint, seat }
    }

    pub fn hear(&mut self, id: StreamId, frame: Frame) {
        self.held.insert(id, self.held(id).max(frame));
    }

    /// Signs `mark` for its next frame, with its verdicts and whom it vouches for.
    pub fn sign(&mut self, own: &mut Stream, mark: Mark) {
        let ready = self.returning(self.history.frame());
        let mut mark = Mark { ready, ..mark };
        for seat in self.lineup.members().without(self.me) {
            own.judge(&mut mark, seat, self.held(self.followed(seat)).max(self.counted[seat]));
        }
        own.sign(mark);
        self.hear(self.own(), own.signed());
    }

    /// Gives its game the decided frames up to `clock`, unless it has stopped.
    pub fn release(&mut self, clock: Frame) {
        if !self.halts.is_stopped() {
            self.released = self.released.max(self.history.frame().min(clock));
        }
    }

    /// Decides what it can, up to `limit`.
    pub fn attend(&mut self, streams: &Streams, limit: Frame) {
        self.consult(streams, |history, at_hand| history.advance(at_hand, limit));
        for seat in Seats::USUAL {
            self.counted[seat] = self.counted[seat].max(self.history.roll().last_counted(seat).0);
        }
    }

    /// Takes the next ruling. Gives any frame that it went back to.
    pub fn enact(&mut self, ruling: &Ruling) -> Option<Frame> {
        self.height += 1;
        self.lineup.apply(ruling);
        if ruling.ends_turn() {
            self.halts.handle_end_of_turn();
        }
        let Ruling::Strike(strike) = ruling else { return None };
        let undone = self.history.handle_strike(self.history.spared_by(strike)?);
        self.went_back = undone.map(|_| Sight::Undone).or(self.went_back);
        self.go_back(undone)
    }

    pub fn note_sure(&mut self, streams: &Streams) {
        self.consult(streams, |history, at_hand| history.note_sure(at_hand));
    }

    fn go_back(&mut self, undone: Option<Frame>) -> Option<Frame> {
        self.released = undone.map_or(self.released, |frame| self.released.min(frame - 1));
        undone
    }

    /// Lends the history the rest of this peer as its evidence.
    fn consult<T>(&mut self, streams: &Streams, ask: impl FnOnce(&mut History, &AtHand) -> T) -> T {
        let stand_in = History::new(self.history.rules(), self.history.roll().clone());
        let mut history = std::mem::replace(&mut self.history, stand_in);
        let answer = ask(&mut history, &AtHand(self, streams));
        self.history = history;
        answer
    }
}
