//! A liar's process that is one of several with the same key and life. Only the simulator has those.
//!
//! Twins see different things, so their marks would differ at once, and the race would merely be void.
//! So whichever comes to a frame first signs it, and the others are handed that claim as if a peer had
//! relayed it. That lasts until a fault `forks` them.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use skidline_sync::wire::{Claim, Insight, Part, Term};
use skidline_sync::{Frame, Seat, Seats};

use super::claims;
use super::forger::author;
use crate::scenario::Scenario;

/// Every claim that the twins of one seat have signed, by its term and last frame.
#[derive(Clone, Default)]
pub struct Book(Arc<Mutex<Claims>>);

type Claims = BTreeMap<(Term, Frame), Claim>;

impl Book {
    fn open(&self) -> MutexGuard<'_, Claims> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Which twin a process is.
#[derive(Clone)]
pub struct Twin {
    number: usize,
    seat: Seat,
    /// `None` once it signs by itself.
    book: Option<Book>,
    /// Every seat that has twins, and those of them that ever fork.
    gang: Seats,
    forkers: Seats,
}

impl Twin {
    pub fn new(scenario: &Scenario, seat: Seat, number: usize, book: Book) -> Twin {
        let (gang, forkers) = (scenario.twinned(), scenario.named_by(|fault| fault.forks));
        Twin { number, seat, book: Some(book), gang, forkers }
    }

    pub fn number(&self) -> usize {
        self.number
    }

    pub(super) fn fork(&mut self) {
        self.book = None;
    }

    /// Keeps from the session what the gang's other twins have said, when others pass that back.
    /// It would take their votes for its own, and turn itself in for their inputs.
    pub(super) fn censor(&self, from: Seat, parts: &mut Vec<Part>) {
        let is_echo = |part: &Part| match part {
            Part::Gossip(message) => author(message).is_some_and(|by| self.gang.contains(by)),
            _ => claims::stream_of(part).is_some_and(|of| self.forkers.contains(of)),
        };
        if !self.gang.contains(from) {
            parts.retain(|part| !is_echo(part));
        }
    }

    /// The longest claim of another twin's that the session's own stream goes on with.
    pub(super) fn lacked(&self, insight: Insight) -> Option<Claim> {
        let term = insight.streams.followed_term(self.seat);
        let next = insight.streams.get(self.seat, term)?.held() + 1;
        let book = self.book.as_ref()?.open();
        let later = book.range((term, next)..=(term, Frame::NEVER)).map(|(_, claim)| claim);
        later.take_while(|claim| claim.first() <= next).last().cloned()
    }

    /// Leaves what the session has just signed for the other twins.
    pub(super) fn note_signed(&self, insight: Insight) {
        let term = insight.streams.followed_term(self.seat);
        let Some((book, stream)) = self.book.as_ref().zip(insight.streams.get(self.seat, term))
        else {
            return;
        };
        let mut book = book.open();
        let newest = book.range(..=(term, Frame::NEVER)).next_back().map(|(&key, _)| key);
        let next = newest.filter(|key| key.0 == term).map_or(Frame(i32::MIN), |key| key.1 + 1);
        book.extend(stream.claims_from(next).map(|claim| ((term, claim.last()), claim.clone())));
    }
}
