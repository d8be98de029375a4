//! A run: a seat's cells for some frames in a row, under one signature.

use serde::{Deserialize, Serialize};

use crate::protocol::chain::{CHAIN, ChainLink, walk_back};
use crate::protocol::mark::{Cell, Mark, Term};
use crate::protocol::signing::{Binding, Signable, Signed, SignedKind, SigningContext};
use crate::{Frame, Seat};

/// The most frames that one run may cover.
pub const MAX_RUN: i32 = 64;
/// The fewest frames that a claim must cover. Streams of shorter ones would be too bulky to pass
/// on, and a cheater could starve whoever depends on that.
pub const MIN_RUN: i32 = 8;

/// One value or mark, held for some frames.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span<T = u64> {
    pub value: T,
    pub frames: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    /// Which of the seat's terms it belongs to. The log names that term's life.
    pub term: Term,
    pub last: Frame,
    /// The inputs, newest first.
    pub spans: Vec<Span>,
    /// The marks of the same frames, newest first.
    pub marks: Vec<Span<Mark>>,
    /// The end of the chain whose links say that the last cell goes on, or zeros if there is none.
    pub anchor: ChainLink,
}

impl Run {
    /// Whether a run may have this many spans and marks, however long each turns out. Any two claims
    /// must fit one part, or a cheater could stop a peer with a proof too long to pass on.
    pub fn has_room_for(spans: usize, marks: usize) -> bool {
        11 * spans + 32 * marks <= 472
    }
}

fn frames_in<T>(spans: &[Span<T>]) -> i32 {
    spans.iter().fold(0, |sum, span| sum.saturating_add(span.frames.into()))
}

/// Gives `value` to the frame before those of `spans`.
pub fn append<T: PartialEq>(spans: &mut Vec<Span<T>>, value: T) {
    append_span(spans, Span { value, frames: 1 });
}

fn append_span<T: PartialEq>(spans: &mut Vec<Span<T>>, older: Span<T>) {
    match spans.last_mut() {
        Some(span) if span.value == older.value => span.frames += older.frames,
        _ => spans.push(older),
    }
}

/// Makes `spans` go as far back as `cells`, which are newest first. A stream keeps a cell once, however long it lasts.
fn fill<T: PartialEq>(spans: &mut Vec<Span<T>>, cells: &[&Cell], part: impl Fn(&Cell) -> T) {
    let left_out = cells.get(frames_in(spans) as usize..).unwrap_or_default();
    for same in left_out.chunk_by(|&a, &b| std::ptr::eq(a, b)) {
        append_span(spans, Span { value: part(same[0]), frames: same.len() as u8 });
    }
}

/// What `spans` give each frame, newest first.
fn unrolled<T: Copy>(spans: &[Span<T>]) -> impl Iterator<Item = T> {
    spans.iter().flat_map(|span| std::iter::repeat_n(span.value, span.frames.into()))
}

/// What `spans` give the frame that is `back` frames before their newest.
fn value_at<T: Copy>(spans: &[Span<T>], mut back: i32) -> Option<T> {
    let covers = |span: &&Span<T>| {
        back -= i32::from(span.frames);
        back < 0
    };
    spans.iter().find(covers).map(|span| span.value)
}

impl Signable for Run {
    fn kind() -> SignedKind {
        SignedKind::Run
    }

    fn bound_to(&self) -> Binding {
        Binding::Term(self.term)
    }
}

/// What a seat can be shown to have said about its inputs: a run, and how long its last cell held.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    pub run: Signed<Run>,
    /// The number of frames after the run's last, and the link of the latest.
    pub same: Option<(u8, ChainLink)>,
}

impl Claim {
    pub fn seat(&self) -> Seat {
        self.run.seat
    }

    pub fn term(&self) -> Term {
        self.run.body.term
    }

    pub fn first(&self) -> Frame {
        self.run.body.last - (frames_in(&self.run.body.spans) - 1)
    }

    pub fn last(&self) -> Frame {
        self.run.body.last + i32::from(self.newest_link().0)
    }

    pub fn is_well_formed(&self) -> bool {
        let Run { last, spans, marks, .. } = &self.run.body;
        (1..=MAX_RUN).contains(&frames_in(spans))
            && frames_in(spans) == frames_in(marks)
            && Run::has_room_for(spans.len(), marks.len())
            && spans.iter().all(|span| span.frames > 0)
            && marks.iter().all(|span| span.frames > 0)
            && self.same.is_none_or(|(frames, _)| (1..=CHAIN).contains(&frames) && self.has_chain())
            // Frames saturate, and a claim at either end would cover some of them twice.
            && last.0.unsigned_abs() < 1 << 30
    }

    /// The cell that it gives `frame`, if it covers it.
    pub fn cell(&self, frame: Frame) -> Option<Cell> {
        let Run { last, spans, marks, .. } = &self.run.body;
        let back = (frame <= self.last()).then(|| (*last - frame).max(0))?;
        Some(Cell { value: value_at(spans, back)?, mark: value_at(marks, back)? })
    }

    /// Every frame that it covers with its cell, newest first.
    pub fn cells(&self) -> impl Iterator<Item = (Frame, Cell)> {
        let Run { spans, marks, .. } = &self.run.body;
        let signed = unrolled(spans).zip(unrolled(marks)).map(|(value, mark)| Cell { value, mark });
        let linked = std::iter::repeat_n(self.cell(self.last()), self.newest_link().0.into());
        (0..).map(|back| self.last() - back).zip(linked.flatten().chain(signed))
    }

    /// Whether its signature and its link are both good.
    pub fn verify(&self, context: &SigningContext) -> bool {
        let (frames, link) = self.newest_link();
        self.is_well_formed()
            && walk_back(self.seat(), self.last(), link, frames) == self.run.body.anchor
            && context.check(&self.run)
    }

    /// Makes it reach `frame`, if `link` is that frame's link of its chain.
    pub fn prolong(&mut self, frame: Frame, link: ChainLink) -> bool {
        let (seat, (known, known_link)) = (self.seat(), self.newest_link());
        let frames = u8::try_from(frame - self.run.body.last).ok().filter(|_| self.has_chain());
        let good = frames.filter(|frames| (known + 1..=CHAIN).contains(frames)).filter(|frames| {
            // A signer can afford to find two links that lead to one. Either must do, or it could part the peers.
            let reached = walk_back(seat, frame, link, frames - known);
            reached == known_link
                || walk_back(seat, self.last(), reached, known) == self.run.body.anchor
        });
        good.map(|frames| self.same = Some((frames, link))).is_some()
    }

    pub fn has_chain(&self) -> bool {
        self.run.body.anchor != ChainLink::default()
    }

    pub(super) fn newest_link(&self) -> (u8, ChainLink) {
        self.same.unwrap_or((0, self.run.body.anchor))
    }
}

/// A claim without the oldest of its spans and marks, which a peer can take from the cells that it holds.
///
/// Only its signer sends one. A relay might hold other cells than its receiver, and so seem to have forged the signature.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sequel {
    pub rest: Claim,
    /// The frames of the whole run, and those at its end that the receiver is not taken to hold.
    pub frames: u8,
    pub unknown: u8,
}

impl Sequel {
    /// For a peer that holds all but the last `unknown` frames of the run, and so up to this `cell`.
    pub fn new(mut rest: Claim, unknown: u8, cell: &Cell) -> Sequel {
        fn shorten<T: PartialEq>(spans: &mut Vec<Span<T>>, unknown: u8, known: T) {
            while let [newer @ .., oldest] = &spans[..]
                && (frames_in(newer) >= unknown.into() || oldest.value == known)
            {
                spans.pop();
            }
        }
        let Run { spans, marks, .. } = &mut rest.run.body;
        let frames = frames_in(spans) as u8;
        shorten(spans, unknown, cell.value);
        shorten(marks, unknown, cell.mark);
        Sequel { rest, frames, unknown }
    }

    /// The whole claim, if the cells that it leaves out are `held`.
    pub fn complete<'a>(
        mut self,
        held: impl Fn(Frame) -> Option<&'a Cell>,
    ) -> Result<Claim, Box<Self>> {
        let Run { last, spans, marks, .. } = &mut self.rest.run.body;
        let cell = |back: i32| held(*last - back.max(self.unknown.into()));
        let left_out = frames_in(spans).min(frames_in(marks))..MAX_RUN.min(self.frames.into());
        let mut cells = [&Cell::BLANK; MAX_RUN as usize];
        for back in left_out.clone() {
            let Some(cell) = cell(back) else { return Err(self.into()) };
            cells[back as usize] = cell;
        }
        fill(spans, &cells[..left_out.end as usize], |cell| cell.value);
        fill(marks, &cells[..left_out.end as usize], |cell| cell.mark);
        // It will be kept for many seconds.
        spans.shrink_to_fit();
        marks.shrink_to_fit();
        Ok(self.rest)
    }
}
