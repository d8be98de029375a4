//! The signed inputs of version 3, and its proof that a seat signed two for one frame.

use std::iter::repeat_n;

use serde::{Deserialize, Serialize};

use super::log::Log;
use super::{Kind, Signed};
use crate::{Bytes, Frame, PerSeat, Seat, Seats};

pub type Term = u8;
type ChainLink = Bytes<12>;

/// A term for some of the seats, written as a list.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<(Seat, Term)>", into = "Vec<(Seat, Term)>")]
pub struct Terms(pub PerSeat<Option<Term>>);

impl From<Vec<(Seat, Term)>> for Terms {
    fn from(list: Vec<(Seat, Term)>) -> Terms {
        let mut terms = Terms::default();
        list.into_iter().for_each(|(seat, term)| terms.0[seat] = Some(term));
        terms
    }
}

impl From<Terms> for Vec<(Seat, Term)> {
    fn from(terms: Terms) -> Self {
        terms.0.iter().filter_map(|(seat, term)| Some((seat, (*term)?))).collect()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cell {
    pub value: u64,
    pub mark: Mark,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub deadlines: Bytes<4>,
    pub lacked: Seats,
    pub blamed: Seats,
    pub unheard: Seats,
    pub expired: Seats,
    pub ready: Terms,
    pub stance: Stance,
    pub state: Bytes<4>,
    pub extra_delay: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stance {
    #[default]
    Droppable,
    Firm,
    Leaving,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Span<T> {
    value: T,
    frames: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Run {
    term: Term,
    last: Frame,
    /// The inputs and the marks, newest first.
    spans: Vec<Span<u64>>,
    marks: Vec<Span<Mark>>,
    anchor: ChainLink,
}

/// A run, and for how many frames a link of its chain says that its last cell held.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    run: Signed<Run>,
    same: Option<(u8, ChainLink)>,
}

fn frames_in<T>(spans: &[Span<T>]) -> i32 {
    spans.iter().fold(0, |sum, span| sum.saturating_add(span.frames.into()))
}

fn unrolled<T: Copy>(spans: &[Span<T>]) -> impl Iterator<Item = T> {
    spans.iter().flat_map(|span| repeat_n(span.value, span.frames.into()))
}

impl Claim {
    pub fn stream(&self) -> (Seat, Term) {
        (self.run.seat, self.run.body.term)
    }

    pub fn first(&self) -> Frame {
        self.run.body.last - (frames_in(&self.run.body.spans) - 1)
    }

    pub fn last(&self) -> Frame {
        self.run.body.last + i32::from(self.newest_link().0)
    }

    /// Every frame that it covers with its cell, newest first. None, unless it is well formed.
    pub fn cells(&self) -> Vec<(Frame, Cell)> {
        if !self.is_well_formed() {
            return Vec::new();
        }
        let Run { spans, marks, .. } = &self.run.body;
        let signed = unrolled(spans).zip(unrolled(marks)).map(|(value, mark)| Cell { value, mark });
        let newest = Cell { value: spans[0].value, mark: marks[0].value };
        let linked = repeat_n(newest, self.newest_link().0.into());
        (0..).map(|back| self.last() - back).zip(linked.chain(signed)).collect()
    }

    /// Whether its signature and its link are both good.
    pub fn verify(&self, log: &Log) -> bool {
        let (Signed { seat, body, signature }, (frames, link)) = (&self.run, self.newest_link());
        let previous = |link: ChainLink, back: i32| {
            let frame = (self.last() - back).0.to_le_bytes();
            ChainLink::of(&[&link.0[..], &frame, &[u8::from(*seat)]].concat())
        };
        self.is_well_formed()
            && (0..frames.into()).fold(link, previous) == body.anchor
            && log.context.check(Kind::Run, *seat, body, signature)
    }

    fn is_well_formed(&self) -> bool {
        let Run { last, spans, marks, anchor, .. } = &self.run.body;
        let has_chain = *anchor != ChainLink::default();
        (1..=64).contains(&frames_in(spans))
            && frames_in(spans) == frames_in(marks)
            && 11 * spans.len() + 32 * marks.len() <= 472
            && spans.iter().all(|span| span.frames > 0)
            && marks.iter().all(|span| span.frames > 0)
            && self.same.is_none_or(|(frames, _)| (1..=64).contains(&frames) && has_chain)
            && last.0.unsigned_abs() < 1 << 30
    }

    fn newest_link(&self) -> (u8, ChainLink) {
        self.same.unwrap_or((0, self.run.body.anchor))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Proof {
    Inputs(Claim, Claim),
}

impl Proof {
    pub fn cheater(&self) -> Seat {
        let Proof::Inputs(one, _) = self;
        one.run.seat
    }

    pub fn verify(&self, log: &Log) -> bool {
        let Proof::Inputs(one, other) = self;
        let theirs = other.cells();
        let differs =
            |(frame, cell): &(Frame, Cell)| theirs.iter().any(|it| it.0 == *frame && it.1 != *cell);
        one.stream() == other.stream()
            && one.verify(log)
            && other.verify(log)
            && one.cells().iter().any(differs)
    }
}
