//! What a process judges inputs by.

use skidline_sync::wire::{Amendment, Cell, Term};
use skidline_sync::{Frame, Seat, Seats};

use super::code::{Evidence, Roll};
use super::process::Process;
use super::signed::Public;

/// The cells that a process holds, and the juror whose unsigned verdicts are taken to be "had".
#[derive(Clone, Copy)]
pub struct Bench<'a> {
    pub public: &'a Public,
    pub holder: &'a Process,
    pub own: Option<(Seat, Term)>,
    pub has_promises: bool,
    /// It has every cell that was signed. Only a mutant does.
    pub sees_all: bool,
}

impl Evidence for Bench<'_> {
    fn cell(&self, seat: Seat, term: Term, frame: Frame) -> Option<&Cell> {
        let signed = self.public.stream((seat, term)).cell(frame, self.holder.side);
        signed.filter(|_| self.sees_all || self.holder.held((seat, term)).has(frame))
    }

    fn amendments(&self) -> &[(Frame, Amendment)] {
        self.holder.log(self.public).lineup.amendments()
    }

    fn own(&self) -> Option<(Seat, Term)> {
        self.own
    }

    fn promisers(&self, roll: &Roll, seat: Seat) -> Seats {
        if self.has_promises { self.holder.promisers(self.public, roll, seat) } else { Seats::NONE }
    }
}
