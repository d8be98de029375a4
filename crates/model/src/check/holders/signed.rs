//! What anyone can come to hold: the streams, the log and the reports. And the steps that add to them.

use skidline_sync::wire::{Cell, Digest, FIRST_FRAME, Lineup, Strike, Term};
use skidline_sync::{Frame, PerSeat, Seat, Seats};

use super::Design;
use crate::check::stream::StreamId;

/// Every process begins with the roll of this frame, as from a certified snapshot.
pub const BASE: Frame = Frame(FIRST_FRAME.0 + 40);
/// No run gets as far as a comparison of states, or to the end of a window.
pub const INTERVAL: i32 = 120;
/// No verdict is further than this from its input.
pub const FARTHEST_VERDICT: i32 = 3;

/// One value for each of a seat's two terms.
pub type PerStream<T> = PerSeat<[T; 2]>;

/// Some processes: the first lives of some seats, and the second lives of some.
#[derive(Clone, Copy, Debug, Default)]
pub struct Group(pub [Seats; 2]);

impl From<Seats> for Group {
    fn from(seats: Seats) -> Group {
        Group([seats; 2])
    }
}

#[derive(Clone, Copy, Debug)]
pub enum Step {
    /// They and the liars sign so many cells more.
    Sign(Group, i32),
    /// They get so many more of the cells that they want of these seats.
    Give(Seats, Group, i32),
    /// The first report to the second.
    Report(Group, Group),
    /// The same by a presence that has only a word. One with holdings is a report to a new process, and this to any other.
    Presence(Group, Group),
    /// They get the reports that were sent up to so many eighths into the run.
    Replay(Group, usize),
    /// They learn the whole log.
    Learn(Group),
    /// These seats are named, and the group learns of it.
    Name(Seats, Group),
    /// A quorum makes one of the rulings of that kind that it can, which the number picks.
    Strike(usize),
    Resume,
    Record,
    /// A second process starts. The first may run on.
    Launch(Seat),
    Admit(Seat),
    Crash(Group),
}

/// What one term has signed. A liar that forks has a second version, which is shown to the other side.
#[derive(Clone, Debug, Default)]
pub struct Stream {
    pub cells: Vec<[Cell; 2]>,
    /// The first frame in which the two differ.
    pub fork: Option<Frame>,
}

impl Stream {
    pub fn signed(&self) -> Frame {
        BASE + self.cells.len() as i32
    }

    pub fn cell(&self, frame: Frame, side: usize) -> Option<&Cell> {
        Some(&self.cells.get(usize::try_from(frame - BASE - 1).ok()?)?[side])
    }

    pub fn sign(&mut self, versions: [Cell; 2]) {
        self.cells.push(versions);
        self.fork = self.fork.or((versions[0] != versions[1]).then_some(self.signed()));
    }
}

/// The frames of one stream that a process holds. It has gaps where the stream was skipped.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Held(pub u128);

impl Held {
    pub fn has(self, frame: Frame) -> bool {
        self.0.checked_shr((frame - BASE) as u32).is_some_and(|bits| bits & 1 == 1)
    }

    pub fn insert(&mut self, frame: Frame) {
        self.0 |= 1 << (frame - BASE);
    }

    /// The last frame that it holds with no gap after `frame`.
    pub fn after(self, frame: Frame) -> Frame {
        let frame = frame.max(BASE);
        frame + (self.0 >> (frame - BASE + 1)).trailing_ones() as i32
    }
}

#[derive(Clone, Debug)]
pub struct Report {
    pub by: StreamId,
    pub side: usize,
    pub height: usize,
    /// It has only a word.
    pub is_presence: bool,
    /// Its sender knows a naming, so what it acknowledges serves only a new process.
    pub is_stopped: bool,
    pub word: Option<(Frame, Digest)>,
    /// The term that it follows of each seat, and the frame up to which it needs nothing.
    pub held: PerSeat<(Term, Frame)>,
    /// The term and last frame of each stream that it acknowledges.
    pub acknowledged: PerSeat<Option<(Term, Frame)>>,
}

/// What the first so many rulings add up to.
#[derive(Clone, Debug)]
pub struct Log {
    pub lineup: Lineup,
    pub strikes: Vec<Strike>,
    /// The least height that has each seat's admission.
    pub admitted: PerSeat<usize>,
    /// The last ruling leaves the frames up to here as they were.
    pub spares: Frame,
}

impl Log {
    pub fn floor(&self) -> Frame {
        self.lineup.floor().unwrap_or(BASE)
    }

    pub fn latest(&self, seat: Seat) -> Term {
        self.lineup.latest(seat).expect("every seat has started")
    }
}

pub struct Public {
    pub design: Design,
    pub streams: PerStream<Stream>,
    /// One for each height.
    pub logs: Vec<Log>,
    pub reports: Vec<Report>,
    /// The seats that give every word, acknowledgement and vote. In the calm they give none.
    pub obliging: Seats,
    /// Nobody decides a later frame, so that every verdict that a word rests on can be signed.
    pub limit: Frame,
    /// These seats sign nothing after that frame until a strike, since their games are far behind.
    pub lagging: (Seats, Frame),
}

impl Public {
    /// The last frame that `seat` may sign.
    pub fn signable(&self, seat: Seat) -> Frame {
        let is_held = self.lagging.0.contains(seat) && self.log().lineup.turn() == 0;
        if is_held { self.lagging.1 } else { Frame::NEVER }
    }

    pub fn log(&self) -> &Log {
        self.logs.last().expect("the race has started")
    }

    pub fn stream(&self, (seat, term): StreamId) -> &Stream {
        &self.streams[seat][usize::from(term)]
    }
}
