//! The two models, and what they share.

mod calm;
mod case;
mod cases;
mod claims;
mod history;
mod search;
mod senses;
mod walk;

use std::collections::BTreeMap;
use std::fmt::Debug;

use stateright::{Checker, Expectation, Model};

use super::code;
pub use case::Case;
pub use claims::Claim;
pub use search::search;
pub use walk::walk;

/// What a check found.
#[derive(Debug)]
pub struct Findings {
    pub states: usize,
    /// Each claim that failed, with the run that breaks it or a note that it never came about.
    failures: BTreeMap<&'static str, String>,
}

impl Findings {
    fn of<M: Model>(checker: impl Checker<M>) -> Findings
    where
        M::State: Clone + PartialEq + Debug,
        M::Action: Clone + PartialEq + Debug,
    {
        let mut runs = checker.discoveries();
        let failures = checker.model().properties().into_iter().filter_map(|property| {
            let story = match (property.expectation, runs.remove(property.name)) {
                (Expectation::Always, Some(run)) => {
                    format!("{:?}\nafter {:?}", run.last_state().clone(), run.into_actions())
                }
                (Expectation::Sometimes, None) => "never came about".to_owned(),
                _ => return None,
            };
            Some((property.name, story))
        });
        Findings { failures: failures.collect(), states: checker.unique_state_count() }
    }

    #[track_caller]
    pub fn assert_sound(&self) {
        println!("{} states", self.states);
        self.failures.iter().for_each(|(claim, story)| println!("{claim}: {story}"));
        assert!(self.failures.is_empty(), "failed: {:?}", self.failures.keys());
    }

    #[track_caller]
    pub fn assert_breaks(&self, claim: Claim) {
        let Some(story) = self.failures.get(claim.name()) else {
            panic!("{claim:?} held in {} states", self.states)
        };
        println!("{claim:?} broke within {} states: {story}", self.states);
    }
}
