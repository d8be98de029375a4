//! How near a race came to what a server, or physics, would have given on the same lines, and why each stall came.
//!
//! **The rivals here are models, and no real product.** They meet the race's own spikes, outages, clumps, queues,
//! cuts and displays. They pay for no physics, no drawing and no housemate's datagrams. Every seat needs a display.

mod causes;
mod client;
mod margin;
mod screen;
mod stalls;
mod tally;
#[cfg(test)]
mod tests;
mod ways;

use std::cell::RefCell;

use skidline_sync::PerSeat;

use crate::figures::Felt;
use crate::plan::Plan;
use crate::report::Report;
use crate::sim::{RunError, Sim};
pub use causes::{Cause, Trouble};
use client::Client;
use stalls::Progress;
pub use stalls::{Stall, Wait};
pub use tally::Tally;
use ways::Ways;

/// What a player's race is set beside.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Model {
    /// It closes a frame sixty times a second, plays the last input again for any that is late, and sends each client
    /// all that it lacks. It is in the best of the race's regions, has no last mile, and never fails.
    /// Each client has the race's rollback, and no less lag than that player had with us.
    Server,
    /// The same, at the least lag that each client's line allows.
    QuickServer,
    /// The same, with a second of rollback, as a game has that predicts its own kart.
    DeepServer,
    /// Nobody else's line or crash costs a player anything, nothing waits for agreement, and its own inputs always
    /// count. Only the others' inputs must still come through its own line. It has no less lag than with us.
    Oracle,
    /// The same, at the least lag.
    QuickOracle,
}

impl Model {
    pub const ALL: [Model; 5] =
        [Model::Server, Model::QuickServer, Model::DeepServer, Model::Oracle, Model::QuickOracle];

    pub fn label(self) -> &'static str {
        match self {
            Model::Server => "server, our lag",
            Model::QuickServer => "server, least lag",
            Model::DeepServer => "server, rollback 60",
            Model::Oracle => "oracle, our lag",
            Model::QuickOracle => "oracle, least lag",
        }
    }

    fn client(self, plan: &Plan, ours: Felt) -> Client {
        let (rollback, least_lag) = match self {
            Model::Server | Model::Oracle => (plan.config.max_rollback, ours.lag_frames.round()),
            Model::QuickServer | Model::QuickOracle => (plan.config.max_rollback, 0.0),
            Model::DeepServer => (60, 2.0),
        };
        let is_oracle = matches!(self, Model::Oracle | Model::QuickOracle);
        Client { is_oracle, rollback: rollback.into(), least_lag: least_lag as i64 }
    }
}

/// One simulated race, beside the models.
#[derive(Clone, Debug)]
pub struct Study {
    pub report: Report,
    felt: [PerSeat<Option<Felt>>; Model::ALL.len()],
    /// Every stall of each honest seat.
    pub stalls: PerSeat<Vec<Stall>>,
}

impl Study {
    /// Runs and checks race number `race` of a run. One of twelve has no seat left for a server, and so no models.
    pub fn of(race: usize, plan: &Plan) -> Result<Study, RunError> {
        let progress = RefCell::new(PerSeat::<Progress>::default());
        let finished = RunError::if_it_panics(race, plan, || {
            let mut sim = Sim::new(plan).with_replays();
            sim.observe(|racer, now| {
                let node = racer.node();
                progress.borrow_mut()[node.seat()].note(now, node.insight().history.frame());
                0
            });
            sim.finish()
        })?;
        let (report, progress) = (finished.report(plan)?, progress.into_inner());
        let mut study = Study { report, felt: Default::default(), stalls: PerSeat::default() };
        let Some(ways) = Ways::new(plan, &finished.record) else { return Ok(study) };
        for seat in plan.scenario.everyone() {
            let Some(ours) = study.report.figures.felt[seat] else { continue };
            let Some(screen) = screen::Screen::new(&ways, seat) else { continue };
            for model in Model::ALL {
                let (felt, gaps) = model.client(plan, ours).play(&ways, &screen);
                study.felt[model as usize][seat] = Some(felt);
                if model == Model::Oracle {
                    study.stalls[seat] = stalls::of(&ways, &screen, &progress[seat], gaps);
                }
            }
        }
        Ok(study)
    }

    /// What each player would have felt, over the times in which it raced with us.
    pub fn felt(&self, model: Model) -> &PerSeat<Option<Felt>> {
        &self.felt[model as usize]
    }
}
