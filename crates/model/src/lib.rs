//! A model check of the roll, the agreement, strikes and certificates, run over the library's own code.
//!
//! Three models have no clocks, and so hold on any network. A [`check::Case`] says who races and what
//! may happen to them. [`check::search`] covers every run of a small case, and [`check::walk`] samples
//! runs of a large one. Both take it that the log is agreed, which is what a [`check::Vote`] checks.
//! A fourth, [`check::turn`], covers every order of one peer's halts. [`check::release`] samples when frames go to the
//! game, by a [`check::Design`]: on words alone, or on holders too. [`check::fairness`] and [`check::duel`] sample what a race is rated by.
//! [`check::replace`] samples when a new process may be admitted.
//! [`check::leave`] covers when leavers may go, and [`check::fork`] how two cells that no digest has come together.
//!
//! The rest have clocks, and a [`check::Field`] with any minority of liars. [`check::agree`] and
//! [`check::decide`] sample one ruling, and [`check::race`] a stretch of a race.
//! [`check::impose`] and [`check::declare`] sample what liars can do with the extra delay, and
//! [`check::time_out`] what they can do with the window of a seat that is out. [`check::stand_still`] samples a window that runs while no frame does.
//! [`check::finish`] samples whether such a seat keeps its place at the end.

pub mod check;

/// The code under test. `tests/mutants.rs` builds `check` again over a damaged copy of it.
mod code {
    pub use skidline_sync::wire::{
        Absentees, Accord, Agreement, Ballot, Checkpoints, Complaint, Echoes, Evidence, Gait, Halt,
        Halts, History, Holdings, Line, Loose, Observation, Opinion, Progress, Prospect, Roll,
        Rules, Touch, Wait, Witness, count, had, holdings, is_firm, prospects,
    };

    /// Whether to keep a rule of the node's, which the models copy, or to be the mutant without it.
    pub fn keeps(_mutant: &str) -> bool {
        true
    }
}
