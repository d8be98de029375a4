//! Many simulated races on all cores. Each is checked and reduced to its report as soon as it ends,
//! so memory holds one record for each core, however many races there are.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc;
use std::{panic, thread};

use super::{Breach, Finished, Ledger, Sim};
use crate::check::{Promise, Violation};
use crate::plan::Plan;
use crate::record::{BadFile, race_name};
use crate::report::{Report, Summary};
use crate::scenario::ScenarioError;

/// Why a run stopped short.
#[derive(Debug, thiserror::Error)]
pub enum RunError {
    #[error(transparent)]
    File(#[from] BadFile),
    #[error(transparent)]
    Scenario(#[from] ScenarioError),
    #[error("race {race} panicked; scenario {scenario:?} with seed {seed} runs it alone")]
    Panic { race: usize, scenario: String, seed: u64 },
}

impl RunError {
    /// Gives what `run` does. Nothing that it has touched may be used after an error.
    pub(crate) fn if_it_panics<T>(
        race: usize,
        plan: &Plan,
        run: impl FnOnce() -> T,
    ) -> Result<T, RunError> {
        panic::catch_unwind(panic::AssertUnwindSafe(run)).map_err(|_| RunError::Panic {
            race,
            scenario: plan.scenario.name.clone(),
            seed: plan.seed.0,
        })
    }
}

/// Runs and checks the races `plan_of(0..races)`, writing each one's folder under `out` if given.
///
/// `each` gets the reports in the order of the races, so nothing depends on the number of cores.
pub fn run_many(
    races: usize,
    plan_of: impl Fn(usize) -> Plan + Sync,
    out: Option<&Path>,
    mut each: impl FnMut(usize, &Report),
) -> Result<Summary, RunError> {
    let cores = crate::cores::count();
    let next = AtomicUsize::new(0);
    let claim = || Some(next.fetch_add(1, Ordering::Relaxed)).filter(|&race| race < races);
    thread::scope(|scope| {
        let (done, reports) = mpsc::sync_channel(cores);
        for _ in 0..cores.min(races) {
            let (done, plan_of) = (done.clone(), &plan_of);
            // Sending fails, and so ends the worker, once an error has ended the run.
            scope.spawn(move || {
                let mut races = std::iter::from_fn(claim);
                races
                    .try_for_each(|race| done.send((race, run_one(race, &plan_of(race), out))).ok())
            });
        }
        drop(done);

        let (mut summary, mut early, mut turn) = (Summary::default(), BTreeMap::new(), 0);
        for (race, report) in reports {
            early.insert(race, report?);
            while let Some(report) = early.remove(&turn) {
                summary.add(turn, &report);
                each(turn, &report);
                turn += 1;
            }
        }
        Ok(summary)
    })
}

/// Runs and checks race number `race` of a run.
pub fn run_one(race: usize, plan: &Plan, out: Option<&Path>) -> Result<Report, RunError> {
    run_judged(race, plan, out).map(|(report, ..)| report)
}

/// The same, with the worst breach among the report's violations, and the honest logs.
pub(crate) fn run_judged(
    race: usize,
    plan: &Plan,
    out: Option<&Path>,
) -> Result<(Report, Option<Breach>, Ledger), RunError> {
    let finished = RunError::if_it_panics(race, plan, || Sim::new(plan).with_replays().finish())?;
    if let Some(out) = out {
        let folder = out.join(race_name(race));
        finished.record.write(&folder)?;
        for (number, record) in (1..).zip(&finished.twins) {
            record.write(&folder.join(format!("twin-{number}")))?;
        }
    }
    let worst = finished.breaches(plan).into_iter().map(|(breach, _)| breach).max();
    Ok((finished.report(plan)?, worst, finished.ledger))
}

impl Finished {
    /// The checker's report, with what only the simulator can see.
    pub fn report(&self, plan: &Plan) -> Result<Report, ScenarioError> {
        let mut report = Report::of_game(&self.record, plan.game)?;
        let violations = &mut report.verdict.violations;
        violations.extend((self.hung & plan.scenario.honest()).iter().map(|seat| {
            let what = "its process was still running at the simulator's time limit".into();
            Violation { promise: Promise::Ending, seat: Some(seat), frame: None, what }
        }));
        violations.splice(..0, self.breaches(plan).into_iter().map(|(_, violation)| violation));
        violations.sort_by_key(|violation| violation.promise);
        Ok(report)
    }
}
