//! Proof of equivocation: two cells that one life signed for one frame.

use serde::{Deserialize, Serialize};

use super::run::Claim;
use crate::Seat;
use crate::signing::Notary;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Proof {
    /// Two values, or two marks, for one frame of one term.
    Inputs(Claim, Claim),
}

impl Proof {
    pub fn cheater(&self) -> Seat {
        let Proof::Inputs(one, _) = self;
        one.seat()
    }

    pub fn holds(&self, notary: &Notary) -> bool {
        let Proof::Inputs(one, other) = self;
        (one.seat(), one.term()) == (other.seat(), other.term())
            && one.holds(notary)
            && other.holds(notary)
            && one.cells().any(|(frame, cell)| other.cell(frame).is_some_and(|it| it != cell))
    }
}
