//! The models, and what they report.

mod calm;
mod case;
mod claims;
mod finish;
mod holders;
mod leaving;
mod log;
mod loose;
mod peer;
mod sample;
mod search;
mod standings;
mod stream;
mod timed;
mod turn;
mod vote;
mod walk;
mod window;
mod world;

use std::collections::BTreeSet;
use std::fmt::Debug;

use itertools::Itertools;

use crate::code;
pub use case::Case;
pub use claims::{Claim, Sight};
pub use finish::finish;
pub use holders::{Design, late_holder, plots, release, replace, silence};
pub use leaving::leave;
pub use loose::fork;
pub use search::search;
pub use standings::{duel, fairness};
pub use timed::{Field, agree, decide, declare, impose, race};
pub use turn::{turn, wavering};
pub use vote::Vote;
pub use walk::walk;
pub use window::{stand_still, time_out};

/// Threads for one check. Tests run several checks at once.
const THREADS: usize = 4;

/// What a check found.
#[derive(Debug, Default)]
pub struct Findings {
    /// How much it covered.
    extent: String,
    /// A claim that failed, with the run that breaks it.
    broken: Option<(Claim, String)>,
    seen: BTreeSet<Sight>,
}

impl Findings {
    /// Every claim held, and not for want of runs in which `sights` came about.
    #[track_caller]
    pub fn assert_sound(&self, sights: &[Sight]) {
        println!("{}", self.extent);
        if let Some((claim, run)) = &self.broken {
            panic!("{claim:?} broke: {run}");
        }
        let unseen = sights.iter().filter(|sight| !self.seen.contains(sight)).collect_vec();
        assert!(unseen.is_empty(), "never came about: {unseen:?}");
    }

    #[track_caller]
    pub fn assert_breaks(&self, expected: Claim) {
        let Some((claim, run)) = &self.broken else { panic!("all held in {}", self.extent) };
        println!("{claim:?} broke within {}: {run}", self.extent);
        assert_eq!(*claim, expected);
    }
}

fn tell(run: impl IntoIterator<Item = impl Debug>) -> String {
    run.into_iter().map(|action| format!("\n    {action:?}")).collect()
}
