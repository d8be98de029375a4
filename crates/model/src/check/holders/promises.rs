//! A juror that acknowledges a cell, and has not lacked it, promises to say that it had it.

use skidline_sync::{Seat, Seats};

use super::bench::Bench;
use super::code::{Roll, count, keeps};
use super::process::Process;
use super::signed::{Public, Report};

impl Process {
    /// The jurors whose promises it has for the cell of `seat` after `roll`.
    pub fn promisers(&self, public: &Public, roll: &Roll, seat: Seat) -> Seats {
        let promises = |&(its, word): &(&Report, _)| {
            let (by, term) = its.by;
            let names_all_its_marks = its.acknowledged[by]
                .is_some_and(|it| it.1 - word < public.design.reach || !keeps("marks_unnamed"));
            its.acknowledged[seat].is_some_and(|it| it.1 > roll.frame())
                && roll.since(seat) <= Some(word)
                && !its.is_stopped
                && names_all_its_marks
                && (roll.term(by) == Some(term) || !keeps("an_heir_promises"))
                && self.prints_alike(public, its, word)
        };
        public.obliging | self.agreeing(public).filter(promises).map(|it| it.0.by.0).collect()
    }

    /// Whether it could not decide the frame after `roll` without them.
    pub fn needs_promises(&self, public: &Public, roll: &Roll) -> bool {
        let bench = Bench { has_promises: false, ..self.bench(public, Some(self.id())) };
        count(roll, &bench).is_err()
    }
}
