//! When a race came to each point on its way, for the log and for its [`Phases`].

use std::sync::OnceLock;

use skidline_sync::{Phases, Time};

use crate::now;

/// The `tracing` target of one line at each point from the queue to the receipt, with its `race`. `tools/phases` reads them.
pub const PHASES: &str = "skidline::phases";

#[derive(Clone, Copy, Debug)]
pub enum Milestone {
    Began,
    /// Every rival has been heard directly.
    Linked,
    Started,
    FirstFrame,
    LastFrame,
    Signed,
    Saved,
}

/// Both halves of a player note theirs here.
pub struct Milestones {
    race: String,
    times: [OnceLock<Time>; Milestone::Saved as usize + 1],
}

impl Milestones {
    pub fn begin(race: &str) -> Milestones {
        let milestones = Milestones { race: race.into(), times: Default::default() };
        milestones.note(Milestone::Began, || true);
        milestones
    }

    /// Only the first time that it `is_reached` counts.
    pub fn note(&self, milestone: Milestone, is_reached: impl FnOnce() -> bool) {
        let time = &self.times[milestone as usize];
        if time.get().is_none() && is_reached() && time.set(now()).is_ok() {
            tracing::info!(target: PHASES, race = self.race, "{milestone:?}");
        }
    }

    pub fn phases(&self) -> Phases {
        use Milestone::*;
        let at = |it: Milestone| self.times[it as usize].get().copied();
        let between = |from, to| Some((at(to)? - at(from)?).as_millis() as u32);
        let mut phases = Phases::default();
        phases.linking_ms = between(Began, Linked);
        phases.starting_ms = between(Began, Started);
        phases.countdown_ms = between(Started, FirstFrame);
        phases.signing_ms = between(LastFrame, Signed);
        phases.saving_ms = between(Signed, Saved);
        phases
    }
}
