//! Proof of equivocation: two cells that one life signed for one frame.

use serde::{Deserialize, Serialize};

use crate::protocol::run::Claim;
use crate::protocol::signing::SigningContext;
use crate::{Frame, Seat};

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

    /// The first frame on which the two differ.
    pub fn frame(&self) -> Option<Frame> {
        let Proof::Inputs(one, other) = self;
        let forked = one.cells().filter(|&(at, cell)| other.cell(at).is_some_and(|it| it != cell));
        forked.last().map(|(frame, _)| frame)
    }

    pub fn verify(&self, context: &SigningContext) -> bool {
        let Proof::Inputs(one, other) = self;
        (one.seat(), one.term()) == (other.seat(), other.term())
            && one.verify(context)
            && other.verify(context)
            && self.frame().is_some()
    }
}
