//! Signed inputs, and the proof that a seat signed two for one frame.

use std::iter::repeat_n;

use serde::{Deserialize, Serialize};

use crate::log::Log;
use crate::signing::{Kind, Signed};
use crate::{Bytes, Frame, PerSeat, Seat, Seats, Version};

pub type Term = u8;
type ChainLink = Bytes<12>;

/// A term for some of the seats, written as a list.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Vec<(Seat, Term)>", into = "Vec<(Seat, Term)>")]
pub(crate) struct Terms(pub PerSeat<Option<Term>>);

impl From<Vec<(Seat, Term)>> for Terms {
    fn from(list: Vec<(Seat, Term)>) -> Terms {
        let mut terms = Terms::default();
        list.into_iter().for_each(|(seat, term)| terms.0[seat] = Some(term));
        terms
    }
}

impl From<Terms> for Vec<(Seat, Term)> {
    fn from(terms: Terms) -> Self {
        Seats::ALL.iter().filter_map(|seat| Some((seat, terms.0[seat]?))).collect()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize)]
pub(crate) struct Cell {
    pub value: u64,
    pub mark: Mark,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Mark {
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

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Stance {
    #[default]
    Droppable,
    /// Only in version 3.
    Firm,
    Leaving,
    /// Version 4's name for the first. No [`Cell`] has it.
    Racing,
}

impl Stance {
    fn is_of(self, version: Version) -> bool {
        self == Stance::Leaving || (self == Stance::Racing) == (version == Version::V4)
    }

    /// The variant that has the number by which `version` signed and hashed this one.
    pub fn numbered(self, version: Version) -> Stance {
        match (version, self) {
            (Version::V3, _) => self,
            (Version::V4, Stance::Leaving) => Stance::Firm,
            (Version::V4, _) => Stance::Droppable,
        }
    }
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

    pub(crate) fn first(&self) -> Frame {
        self.run.body.last - (frames_in(&self.run.body.spans) - 1)
    }

    pub fn last(&self) -> Frame {
        self.run.body.last + i32::from(self.newest_link().0)
    }

    /// Every frame that it covers with its cell, newest first. None, unless it is well formed.
    pub(crate) fn cells(&self) -> Vec<(Frame, Cell)> {
        if !self.is_well_formed() {
            return Vec::new();
        }
        let Run { spans, marks, .. } = &self.run.body;
        let cell = |(value, mut mark): (u64, Mark)| {
            mark.stance =
                if mark.stance == Stance::Racing { Stance::Droppable } else { mark.stance };
            Cell { value, mark }
        };
        let signed = unrolled(spans).zip(unrolled(marks)).map(cell);
        let newest = cell((spans[0].value, marks[0].value));
        let linked = repeat_n(newest, self.newest_link().0.into());
        (0..).map(|back| self.last() - back).zip(linked.chain(signed)).collect()
    }

    /// Whether its signature and its link are both good.
    pub(crate) fn verify(&self, log: &Log) -> bool {
        let (Signed { seat, body, signature }, (frames, link)) = (&self.run, self.newest_link());
        let previous = |link: ChainLink, back: i32| {
            let frame = (self.last() - back).0.to_le_bytes();
            ChainLink::of(&[&link.0[..], &frame, &[seat.index() as u8]].concat())
        };
        let (version, mut signed) = (log.version(), body.clone());
        signed.marks.iter_mut().for_each(|it| it.value.stance = it.value.stance.numbered(version));
        // Version 4 bound a run to the rulings up to the one that opened its term.
        let opened = log.terms[*seat].get(usize::from(body.term)).filter(|_| version > Version::V3);
        let binding = opened.map_or(log.start(), |it| it.1);
        self.is_well_formed()
            && (0..frames.into()).fold(link, previous) == body.anchor
            && body.marks.iter().all(|it| it.value.stance.is_of(version))
            && log.context.check((Kind::Run, binding), *seat, &signed, signature)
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
    pub(crate) fn cheater(&self) -> Seat {
        let Proof::Inputs(one, _) = self;
        one.run.seat
    }

    /// The first frame on which the two differ.
    pub(crate) fn frame(&self) -> Option<Frame> {
        let Proof::Inputs(one, other) = self;
        let theirs = other.cells();
        let differs =
            |(frame, cell): &(Frame, Cell)| theirs.iter().any(|it| it.0 == *frame && it.1 != *cell);
        one.cells().into_iter().rfind(differs).map(|it| it.0)
    }

    pub(crate) fn verify(&self, log: &Log) -> bool {
        let Proof::Inputs(one, other) = self;
        one.stream() == other.stream()
            && one.verify(log)
            && other.verify(log)
            && self.frame().is_some()
    }
}
