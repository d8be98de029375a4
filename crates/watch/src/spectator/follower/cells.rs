//! The cells that a spectator holds, as evidence for the same rules that racers go by.

use std::collections::BTreeMap;

use skidline_protocol::wire::{Amendment, Cell, Claim, Evidence, Lineup, Term};
use skidline_sync::{Frame, Seat};

#[derive(Debug, Default)]
pub struct Cells(BTreeMap<(Frame, Seat, Term), Cell>);

/// What a claim means for them, if its signature turns out to be good.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fit {
    Known,
    Adds,
    Contradicts,
}

impl Cells {
    /// Only the frames after `after` count.
    pub fn fit(&self, claim: &Claim, after: Frame) -> Fit {
        let fit = |(key, cell)| match self.0.get(&key) {
            Some(held) if *held == cell => Fit::Known,
            Some(_) => Fit::Contradicts,
            None => Fit::Adds,
        };
        keyed(claim, after).map(fit).max().unwrap_or(Fit::Known)
    }

    pub fn add(&mut self, claim: &Claim, after: Frame) {
        self.0.extend(keyed(claim, after));
    }

    pub fn forget_up_to(&mut self, frame: Frame) {
        while let Some(oldest) = self.0.first_entry().filter(|it| it.key().0 <= frame) {
            oldest.remove();
        }
    }

    /// `last` is the race's last frame, once a result has said so.
    pub fn evidence<'a>(&'a self, lineup: &'a Lineup, last: Option<Frame>) -> impl Evidence {
        Held { cells: self, lineup, last, lacking_nothing: Cell::default() }
    }
}

fn keyed(claim: &Claim, after: Frame) -> impl Iterator<Item = ((Frame, Seat, Term), Cell)> {
    let cells = claim.cells().take_while(move |&(frame, _)| frame > after);
    cells.map(|(frame, cell)| ((frame, claim.seat(), claim.term()), cell))
}

struct Held<'a> {
    cells: &'a Cells,
    lineup: &'a Lineup,
    last: Option<Frame>,
    lacking_nothing: Cell,
}

impl Evidence for Held<'_> {
    /// The last verdicts may be signed after the result. They are taken for "had", and its hash shows whether they were.
    fn cell(&self, seat: Seat, term: Term, frame: Frame) -> Option<&Cell> {
        let assumed = self.last.filter(|&last| frame > last).map(|_| &self.lacking_nothing);
        self.cells.0.get(&(frame, seat, term)).or(assumed)
    }

    fn amendments(&self) -> &[(Frame, Amendment)] {
        self.lineup.amendments()
    }

    fn own(&self) -> Option<(Seat, Term)> {
        None
    }
}
