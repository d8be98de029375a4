//! All that the liars know about how inputs are signed.

use std::collections::VecDeque;
use std::iter::{repeat_n, successors};

use skidline_sync::wire::{
    Cell, ChainLink, Claim, MAX_RUN, MIN_RUN, Part, Run, Signed, Span, Term,
};
use skidline_sync::{Frame, Seat, Signature, Time};

use super::Letter;
use super::forger::Forger;

/// Longer than any cheat holds its inputs back.
const CLAIMS_KEPT: usize = 600;

/// The liar's latest stream as its session sent them: each claim that went further, and when.
#[derive(Default)]
pub(super) struct Sent(VecDeque<(Time, Claim)>);

impl Sent {
    pub fn note(&mut self, now: Time, me: Seat, part: &Part) {
        let term = self.claim().map(Claim::term);
        let further = match part {
            _ if stream_of(part) != Some(me) => None,
            Part::Inputs(claim) if term > Some(claim.term()) => None,
            Part::Inputs(claim) if term < Some(claim.term()) => {
                self.0.clear();
                Some(claim.clone())
            }
            Part::Same(_, frame, link) if self.last() < Some(*frame) => {
                self.claim().cloned().and_then(|mut it| it.prolong(*frame, *link).then_some(it))
            }
            Part::Inputs(claim) if self.last() < Some(claim.last()) => Some(claim.clone()),
            _ => None,
        };
        self.0.extend(further.map(|claim| (now, claim)));
        if self.0.len() > CLAIMS_KEPT {
            self.0.pop_front();
        }
    }

    pub fn last(&self) -> Option<Frame> {
        self.claim().map(Claim::last)
    }

    pub fn claim(&self) -> Option<&Claim> {
        self.0.back().map(|(_, claim)| claim)
    }

    pub fn cell(&self, frame: Frame) -> Option<Cell> {
        self.0.iter().rev().find_map(|(_, claim)| claim.cell(frame))
    }

    /// What says so.
    pub fn part(&self) -> Option<Part> {
        self.claim().cloned().map(Part::Inputs)
    }

    /// The last frame that had been sent by `time`.
    pub fn last_by(&self, time: Time) -> Option<Frame> {
        self.0.iter().rev().find(|(at, _)| *at <= time).map(|(_, claim)| claim.last())
    }

    /// The fewest claims that take a seat from `held` toward `until`, and no further.
    pub fn between(&self, held: Frame, until: Frame) -> impl Iterator<Item = Part> {
        let after = move |held: Frame| {
            let claims = self.0.iter().rev().map(|(_, claim)| claim);
            let useful = claims.take_while(|claim| claim.last() > held);
            let useful = useful.filter(|claim| claim.last() <= until);
            // A stream that began late has nothing for the frames before.
            useful.clone().find(|claim| claim.first() <= held + 1).or_else(|| useful.last())
        };
        successors(after(held), move |claim| after(claim.last())).cloned().map(Part::Inputs)
    }
}

/// The seat whose inputs `part` carries, if it carries any.
pub(super) fn stream_of(part: &Part) -> Option<Seat> {
    match part {
        Part::Inputs(claim) => Some(claim.seat()),
        Part::Same(seat, ..) => Some(*seat),
        _ => None,
    }
}

/// Whether `part` is a step of the search for forks.
pub(super) fn is_search(part: &Part) -> bool {
    matches!(part, Part::Digest(..) | Part::Trail(..) | Part::Prints(..) | Part::Sheet(_))
}

/// The last frame of the stream of `seat` that a letter carries.
pub(super) fn newest_in(letter: &Letter, seat: Seat) -> Option<Frame> {
    let last = |part: &Part| match part {
        Part::Inputs(claim) => Some(claim.last()),
        Part::Same(_, frame, _) => Some(*frame),
        _ => None,
    };
    letter.parts.iter().filter(|part| stream_of(part) == Some(seat)).filter_map(last).max()
}

/// Takes the inputs of `seat` out of a letter. Says whether it had any.
pub(super) fn remove(letter: &mut Letter, seat: Seat) -> bool {
    letter.parts.extract_if(.., |part| stream_of(part) == Some(seat)).count() > 0
}

/// A run that ends at `last`, with as many of the cells as it has room for.
pub(super) fn run(
    term: Term,
    last: Frame,
    newest_first: impl Iterator<Item = Cell>,
    anchor: ChainLink,
) -> Run {
    fn append<T: PartialEq>(spans: &mut Vec<Span<T>>, value: T) {
        match spans.last_mut() {
            Some(span) if span.value == value => span.frames += 1,
            _ => spans.push(Span { value, frames: 1 }),
        }
    }
    let (mut spans, mut marks) = (Vec::<Span>::new(), Vec::<Span<_>>::new());
    for cell in newest_first.take(MAX_RUN as usize) {
        let new_value = spans.last().is_none_or(|span| span.value != cell.value);
        let new_mark = marks.last().is_none_or(|span| span.value != cell.mark);
        let counts = (spans.len() + usize::from(new_value), marks.len() + usize::from(new_mark));
        if !Run::has_room_for(counts.0, counts.1) {
            break;
        }
        append(&mut spans, cell.value);
        append(&mut marks, cell.mark);
    }
    Run { term, last, spans, marks, anchor }
}

/// The same, signed.
pub(super) fn sign(
    term: Term,
    last: Frame,
    newest_first: impl Iterator<Item = Cell>,
    anchor: ChainLink,
    forger: &Forger,
) -> Claim {
    Claim { run: forger.sign(run(term, last, newest_first, anchor)), same: None }
}

/// A run of the liar's latest term, with no chain: `cell`, for the `frames` that end at `last`.
pub(super) fn plain(last: Frame, cell: Cell, frames: i32, forger: &Forger) -> Part {
    let term = forger.sent.claim().map_or(0, Claim::term);
    Part::Inputs(sign(term, last, repeat_n(cell, frames as usize), Default::default(), forger))
}

/// What stands for a part of the liar's own stream in the one where `change` was made to `frame`.
/// The flag says whether the two differ.
///
/// The second stream has no chains: each of its frames is signed outright.
pub(super) fn fork(
    part: Part,
    frame: Frame,
    change: impl Fn(&mut Cell),
    forger: &Forger,
) -> (Vec<Part>, bool) {
    let claim = match part {
        Part::Inputs(claim) => Some(claim),
        _ => forger.sent.claim().cloned(),
    };
    let Some(claim) = claim.as_ref().filter(|claim| claim.cell(frame).is_some()) else {
        return (Vec::from_iter(claim.map(Part::Inputs)), false);
    };
    let mut cells = Vec::from_iter(claim.cells());
    cells.iter_mut().filter(|(at, _)| *at == frame).for_each(|(_, cell)| change(cell));
    let (mut parts, mut back) = (Vec::new(), 0);
    while back < cells.len() {
        // The oldest run overlaps the next, or it could be too short to count.
        back = back.min(cells.len().saturating_sub(MIN_RUN as usize));
        let older = cells[back..].iter().map(|&(_, cell)| cell);
        let signed = sign(claim.term(), cells[back].0, older, Default::default(), forger);
        back += signed.cells().count();
        parts.insert(0, Part::Inputs(signed));
    }
    (parts, true)
}

/// Inputs in the name of `seat` that are sure to be news, so that `signature` has to be checked.
pub(super) fn counterfeit(seat: Seat, signature: Signature, forger: &Forger) -> Part {
    let cells = repeat_n(Cell { value: 1, ..Cell::default() }, 40);
    let body = run(forger.terms[seat], forger.held[seat] + 32, cells, Default::default());
    Part::Inputs(Claim { run: Signed { seat, body, signature }, same: None })
}
