//! A moving stick's runs, which wait for the tick so that their signatures are checked together.
//!
//! Any of them may be forged, so none is ever given up for another.

use std::cmp::Reverse;

use crate::protocol::packet::Part;
use crate::protocol::run::Claim;
use crate::{MAX_SEATS, Seat, Seats, Time};

/// Any beyond so many are checked as they come.
const MOST: usize = 3 * MAX_SEATS;

/// Whom a part came from, and when by the session's clock.
#[derive(Clone, Copy, Debug)]
pub struct Source {
    pub from: Seat,
    pub arrived: Time,
}

#[derive(Debug, Default)]
pub struct Unchecked(Vec<(Source, Claim)>);

impl Unchecked {
    pub fn handle_claim(&mut self, source: Source, claim: Claim) {
        self.0.push((source, claim));
    }

    pub fn is_full(&self) -> bool {
        self.0.len() >= MOST
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether `part` goes beyond one of them, and so may be of no use until that is taken.
    pub fn is_followed_by(&self, part: &Part) -> bool {
        self.0.iter().any(|(_, claim)| part.input_of(claim.seat()) > Some(claim.last()))
    }

    /// Each seat's newest, in the order of their arrival, and then the rest, which those mostly make needless.
    pub fn poll(&mut self) -> [Vec<(Source, Claim)>; 2] {
        self.0.sort_by_key(|(_, claim)| Reverse(claim.last()));
        let mut seen = Seats::NONE;
        let (mut newest, older): (Vec<_>, _) = self.0.drain(..).partition(|(_, claim)| {
            let is_first = !seen.contains(claim.seat());
            seen.insert(claim.seat());
            is_first
        });
        newest.sort_by_key(|(source, _)| source.arrived);
        [newest, older]
    }
}
