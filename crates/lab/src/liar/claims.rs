//! All that the liars know about how inputs are signed.

use std::collections::VecDeque;
use std::iter::successors;

use skidline_sync::wire::{Claim, MAX_RUN, Part, Run, Signed, Span};
use skidline_sync::{Frame, Seat, Signature, Time};

use super::Letter;
use super::forger::Forger;

/// Longer than any cheat holds its inputs back.
const CLAIMS_KEPT: usize = 600;

/// The liar's own inputs as its session sent them: each claim that went further, and when.
#[derive(Default)]
pub(super) struct Sent(VecDeque<(Time, Claim)>);

impl Sent {
    pub fn note(&mut self, now: Time, me: Seat, part: &Part) {
        let further = match part {
            _ if stream_of(part) != Some(me) => None,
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
            let mut useful = claims.take_while(|claim| claim.last() > held);
            useful.find(|claim| claim.last() <= until && claim.first() <= held + 1)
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

/// A run of the liar's latest term, with no chain: `value`, for the `frames` that end at `last`.
pub(super) fn run(last: Frame, value: u64, frames: u8, forger: &Forger) -> Part {
    let term = forger.log.lineup().terms(forger.me).len().saturating_sub(1) as u16;
    let spans = vec![Span { value, frames }];
    let run = Run { term, news: 0, last, spans, anchor: Default::default() };
    Part::Inputs(Claim { run: forger.sign(run), same: None })
}

/// What stands for a part of the liar's own stream in the one with the other button in `frame`.
/// The flag says whether the two differ.
///
/// The second stream has no chains: each of its frames is signed outright.
pub(super) fn fork(part: Part, frame: Frame, forger: &Forger) -> (Vec<Part>, bool) {
    let claim = match part {
        Part::Inputs(claim) => Some(claim),
        _ => forger.sent.claim().cloned(),
    };
    let Some(claim) = claim.as_ref().filter(|claim| claim.value(frame).is_some()) else {
        return (Vec::from_iter(claim.map(Part::Inputs)), false);
    };
    let value = |at: i32| claim.value(Frame(at)).unwrap_or(0) ^ u64::from(at == frame.0);
    let frames = Vec::from_iter(claim.first().0..=claim.last().0);
    let sign = |frames: &[i32]| {
        let alike = frames.chunk_by(|&a, &b| value(a) == value(b)).rev();
        let spans = alike.map(|it| Span { value: value(it[0]), frames: it.len() as u8 }).collect();
        let last = Frame(frames[frames.len() - 1]);
        let run = Run { last, spans, anchor: Default::default(), ..claim.run.body };
        Part::Inputs(Claim { run: forger.sign(run), same: None })
    };
    (frames.rchunks(MAX_RUN as usize).rev().map(sign).collect(), true)
}

/// Inputs in the name of `seat` that are sure to be news, so that `signature` has to be checked.
pub(super) fn counterfeit(seat: Seat, signature: Signature, forger: &Forger) -> Part {
    let term = forger.log.lineup().terms(seat).len().saturating_sub(1) as u16;
    let (last, spans) = (forger.held[seat] + 32, vec![Span { value: 1, frames: 40 }]);
    let body = Run { term, news: 0, last, spans, anchor: Default::default() };
    Part::Inputs(Claim { run: Signed { seat, body, signature }, same: None })
}
