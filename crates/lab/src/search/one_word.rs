//! The lies that aim at a peer's trust in a single word. `journal/one-word.md` has each place of that.

use skidline_sync::Seats;

use super::draw::Draw;
use crate::scenario::Change::{self, Add, Erase, Exclude, Include, Set};
use crate::scenario::PartKind::{self, Checkpoint, Mark, Report, Vote};
use crate::scenario::{Action, Edit, Rule};

const FRAMES: &[i64] = &[-100_000, -300, -30, 30, 300, 100_000];
const FLAG: &[i64] = &[0, 1];

/// A kind of part, one of its fields, what is done to that, and with which values.
const EDITS: &[(PartKind, &str, Change, &[i64])] = &[
    // The date of a leave, and how far a new process must catch up.
    (Report, "holds", Add, FRAMES),
    (Report, "decided", Set, &[0, 1, 600]),
    (Report, "height", Add, &[-1, 1, 50]),
    // Who is still there, and who has ended.
    (Report, "heard", Include, &[0]),
    (Report, "heard", Exclude, &[0]),
    (Report, "need", Set, &[0, 1, 2]),
    // A standstill, hidden or feigned.
    (Report, "waited", Set, &[0, 255]),
    (Report, "spent", Set, &[0, 255]),
    (Report, "is_partial", Set, FLAG),
    (Checkpoint, "fair", Set, FLAG),
    // A window that is stopped or hurried, and a leave that is none.
    (Mark, "unheard", Exclude, &[0]),
    (Mark, "expired", Include, &[0]),
    (Mark, "stance", Set, &[1]),
    // The place that the record of a removal fixes.
    (Vote, "ahead", Exclude, &[0]),
    (Vote, "ahead", Include, &[0]),
    (Vote, "finishers", Erase, &[0]),
];

/// One such lie, told to all of `rivals` for good. If it names seats, those are `victims`.
pub fn rule(draw: &mut Draw, rivals: Seats, victims: Seats) -> Rule {
    if draw.chance(0.15) {
        // It seconds whatever each rival says, however wrong that one's state.
        return Rule { to: rivals, ..Rule::new(Action::Mirror, draw.one_of(&[Vote, Checkpoint])) };
    }
    let (part, field, change, values) = draw.one_of(EDITS);
    Rule {
        to: rivals,
        about: if matches!(change, Include | Exclude) { victims } else { Seats::NONE },
        edits: vec![Edit { field: field.into(), change, value: draw.one_of(values) }],
        ..Rule::new(Action::Alter, part)
    }
}
