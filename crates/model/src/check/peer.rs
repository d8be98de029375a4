//! One life of an honest seat: the library's `History`, `Lineup` and `Seals`, wired as a session does.

use std::collections::BTreeMap;

use skidline_sync::wire::{Deadlines, Mark, Ruling, Stance, Term, Terms};
use skidline_sync::{Bytes, Frame, PerSeat, Seat, Seats};

use super::Sight;
use super::code::{Evidence, History, Known, Lineup, Roll, Rules, Seal, Seals};
use super::stream::{NOTHING, Stream, StreamId, Streams};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Peer {
    pub me: Seat,
    pub term: Term,
    pub alive: bool,
    pub history: History,
    /// How many rulings it knows, and what they add up to.
    pub height: usize,
    pub lineup: Lineup,
    pub seals: Seals<()>,
    /// How far each juror has given its unsigned word.
    pub acknowledged: PerSeat<Option<Frame>>,
    pub went_back: Option<Sight>,
    held: BTreeMap<StreamId, Frame>,
    /// The newest input of each seat that it has ever decided to count.
    counted: PerSeat<Frame>,
}

struct AtHand<'a>(&'a Peer, &'a Streams);

impl Evidence for AtHand<'_> {
    fn cell(&self, seat: Seat, term: Term, frame: Frame) -> Known<'_> {
        let (AtHand(peer, streams), id) = (self, (seat, term));
        let cell =
            streams.get(&id).filter(|_| frame <= peer.held(id)).and_then(|it| it.cell(frame));
        peer.lineup.known(id, frame, peer.sealed(id), cell)
    }

    fn resumed(&self, frame: Frame) -> Option<&Terms> {
        self.0.lineup.resumed(frame)
    }

    fn own(&self) -> Option<StreamId> {
        Some(self.0.own())
    }

    fn is_acknowledged(&self, jurors: Seats, frame: Frame) -> bool {
        jurors.iter().any(|juror| self.0.acknowledged[juror] >= Some(frame))
    }
}

impl Peer {
    /// A life that knows the log so far, and nothing of any stream.
    pub fn new(me: Seat, lineup: &Lineup, height: usize) -> Peer {
        let roll = Roll::new(lineup.members(), lineup.starters());
        Peer {
            me,
            term: lineup.latest(me).expect("it has been admitted"),
            alive: true,
            history: History::new(Rules::new(120, 10_000), roll),
            height,
            lineup: lineup.clone(),
            seals: Seals::new(me),
            acknowledged: PerSeat::default(),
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

    pub fn sealed(&self, (seat, term): StreamId) -> Option<Frame> {
        self.seals.seal(self.me, seat, term)
    }

    pub fn digest(&self, frame: Frame) -> Option<Bytes<16>> {
        self.history.at(frame).map(Roll::digest)
    }

    /// The stream of `seat` that counts, or else the one that may come to.
    pub fn followed(&self, seat: Seat) -> StreamId {
        (seat, self.history.roll().term(seat).or(self.lineup.latest(seat)).unwrap_or(0))
    }

    /// Whether the stream exists, and is neither cut nor about to be.
    pub fn is_open(&self, (seat, term): StreamId) -> bool {
        self.lineup.is_open(seat, term) && !self.seals.is_condemned(seat, term)
    }

    /// The suspended seats whose streams it holds up to `frame`.
    pub fn returning(&self, frame: Frame) -> Terms {
        let suspended = self.history.roll().suspended();
        Terms(PerSeat::from_fn(|seat| {
            let id = self.followed(seat);
            (suspended.contains(seat) && self.is_open(id) && self.held(id) >= frame).then_some(id.1)
        }))
    }

    /// The streams that it is stuck for want of, and the last frame that it has without them.
    pub fn lost(&self, streams: &Streams) -> (Frame, Vec<StreamId>) {
        let doubts = self.history.doubts(&AtHand(self, streams));
        if !doubts.is_empty() {
            return (self.history.confirmed(), doubts);
        }
        let waiting = self.history.waiting().streams.iter();
        (self.history.frame(), waiting.map(|seat| self.followed(seat)).collect())
    }

    pub fn hear(&mut self, id: StreamId, frame: Frame) {
        self.held.insert(id, self.held(id).max(frame));
    }

    pub fn sign(&mut self, own: &mut Stream, deadlines: Deadlines, stance: Stance) {
        let ready = self.returning(self.history.frame());
        let mut mark = Mark { deadlines, stance, ready, ..Mark::default() };
        for seat in self.lineup.members().without(self.me) {
            own.judge(&mut mark, seat, self.held(self.followed(seat)).max(self.counted[seat]));
        }
        own.sign(mark);
        self.hear(self.own(), own.signed());
    }

    pub fn seal(&mut self, id @ (seat, term): StreamId) {
        self.seals.handle_condemnation(seat, term);
        let holds = self.sealed(id).unwrap_or(self.held(id));
        self.seals.handle_seal(self.me, Seal { seat, term, holds, docket: None });
    }

    /// Decides what it can, up to `limit`. Gives any frame that it went back to.
    pub fn attend(&mut self, streams: &Streams, limit: Frame) -> Option<Frame> {
        let undone = self.consult(streams, |history, at_hand| history.advance(at_hand, limit));
        self.went_back = undone.map(|_| Sight::Betrayal).or(self.went_back);
        for seat in Seats::ALL {
            self.counted[seat] = self.counted[seat].max(self.history.roll().last_counted(seat).0);
        }
        undone
    }

    /// Takes the next ruling. Gives any frame that it went back to.
    pub fn enact(&mut self, ruling: &Ruling, streams: &Streams) -> Option<Frame> {
        self.height += 1;
        self.lineup.apply(ruling);
        match ruling {
            Ruling::Admit(request) if request.seat == self.me => {
                (self.term, self.acknowledged) = (request.body.term, PerSeat::default());
                None
            }
            Ruling::Cut(cuts) => {
                cuts.iter().for_each(|cut| self.seals.handle_cut(cut));
                let last = cuts.iter().map(|cut| cut.last).min()?;
                let undone = self.consult(streams, |history, it| history.handle_cut(last, it));
                self.went_back = undone.map(|_| Sight::LeftOut).or(self.went_back);
                undone
            }
            _ => None,
        }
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
