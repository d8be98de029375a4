//! All that the liars know about how inputs are signed.

use skidline_sync::wire::{Claim, MAX_RUN, Part, Run, Signed, Span};
use skidline_sync::{Frame, Seat, Signature};

use super::Letter;
use super::forger::Forger;

/// The newest of its own inputs that a liar's session has sent.
#[derive(Default)]
pub(super) struct Sent(Option<Claim>);

impl Sent {
    pub fn note(&mut self, me: Seat, part: &Part) {
        match (part, &mut self.0) {
            _ if stream_of(part) != Some(me) => {}
            (Part::Same(_, frame, link), Some(newest)) => _ = newest.prolong(*frame, *link),
            (Part::Inputs(claim), newest) => {
                newest.take_if(|newest| newest.last() < claim.last());
                newest.get_or_insert_with(|| claim.clone());
            }
            _ => {}
        }
    }

    pub fn last(&self) -> Option<Frame> {
        self.0.as_ref().map(Claim::last)
    }

    pub fn claim(&self) -> Option<&Claim> {
        self.0.as_ref()
    }

    /// What says so.
    pub fn part(&self) -> Option<Part> {
        self.0.clone().map(Part::Inputs)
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
        _ => forger.sent.0.clone(),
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
