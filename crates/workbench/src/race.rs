//! `race`: races in real time, with a process for each peer.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use skidline_lab::figures::Figure;
use skidline_lab::record::race_name;
use skidline_lab::report::Summary;
use skidline_launcher::{Launched, Manner};
use skidline_sync::Pace;
use skidline_terminal::{Flag, say, warn};

use crate::findings::{Findings, point_at, scratch_folder};
use crate::run::{Run, RunArgs};
use crate::{Plan, Playable};

/// What a shell reports for a program ended by Ctrl-C.
const INTERRUPTED: u8 = 130;
/// A peer woken this late once in a hundred times misses refreshes whatever the network does.
const OVERLOADED_MS: f64 = 4.0;

/// What runs beside the races. `()` is nothing.
pub trait Sideshow {
    /// Begins before they do, and says whether their peers must feed spectators.
    fn begin(&mut self, _plans: &[Plan], _folder: &Path) -> Result<bool> {
        Ok(false)
    }
    /// Whether every race must begin at once, however late that has peers woken.
    fn overloads(&self) -> bool {
        false
    }
    /// Ends after they have. Gives the race and a line for each thing that went wrong.
    fn end(&mut self) -> Result<Vec<(usize, String)>> {
        Ok(Vec::new())
    }
    /// Prints its figures below theirs.
    fn announce(&mut self, _summary: &Summary) -> Result<()> {
        Ok(())
    }
}

impl Sideshow for () {}

pub fn race<G: Playable>(args: RunArgs, mut sideshow: impl Sideshow) -> Result<ExitCode> {
    let run = Run::prepare(args)?;
    let interrupt = Flag::on_interrupt()?;
    let mut scratch = None;
    let folder = &match &run.out {
        Some(out) => out.clone(),
        None => scratch.insert(scratch_folder()?).path().to_owned(),
    };
    // So many peers can relieve the machine for one another.
    let is_crowd = run.races > std::thread::available_parallelism().map_or(1, usize::from);
    let plan = |race| {
        let Plan { mut scenario, seed, .. } = run.plan(race);
        scenario.config.pace = scenario.config.pace.or(is_crowd.then_some(Pace::Adaptive));
        Plan::new(scenario, seed).playing::<G>()
    };
    let plans: Vec<_> = (0..run.races).map(plan).collect();
    let has_twins = plans.iter().any(|plan| !plan.scenario.twinned().is_empty());
    ensure!(!has_twins, "views: only `sim` can give a seat several processes");
    let manner = Manner { feeds: sideshow.begin(&plans, folder)?, overloads: sideshow.overloads() };
    let Some(mut launched) = skidline_launcher::run(plans, folder, manner, &interrupt)? else {
        warn!("interrupted: every peer is stopped");
        return Ok(INTERRUPTED.into());
    };
    launched.troubles.extend(sideshow.end()?);
    let troubles = &launched.troubles;

    let folders: Vec<_> = (0..run.races).map(|race| folder.join(race_name(race))).collect();
    let findings = Findings::read::<G>(&folders);
    let mut failed = BTreeSet::from_iter(troubles.iter().map(|&(race, _)| race));
    // A record that can't be read is a failure too, and its error names the file.
    failed.extend(findings.as_ref().map_or((0..run.races).collect(), |it| it.broken.clone()));
    if let Some(scratch) = scratch.as_mut().filter(|_| !failed.is_empty()) {
        scratch.disable_cleanup(true);
        let mut passed = folders.iter().enumerate().filter(|(race, _)| !failed.contains(race));
        passed.try_for_each(|(_, folder)| fs::remove_dir_all(folder))?;
    }
    let findings = findings?;
    let status = findings.announce(run.out.as_deref())?;
    sideshow.announce(&findings.summary)?;
    say_how_many_at_once(&launched, run.races);
    warn_of_overload(&findings.summary);
    troubles.iter().for_each(|(race, what)| warn!("skidline: {}: {what}", race_name(*race)));
    point_at(folder, &failed);
    Ok(if troubles.is_empty() { status } else { ExitCode::FAILURE })
}

fn say_how_many_at_once(launched: &Launched, races: usize) {
    if races > 1 {
        let why = ": new ones were held back while peers were woken late";
        let why = if launched.has_held_back && launched.most_at_once < races { why } else { "" };
        say!("\n{} of the {races} races ran at once{why}.", launched.most_at_once);
    }
}

fn warn_of_overload(summary: &Summary) {
    let spreads =
        summary.scenarios.values().filter_map(|tally| tally.figures.get(&Figure::WakeLateMs));
    let worst = spreads.map(|spread| spread.worst()).fold(0.0, f64::max);
    if worst > OVERLOADED_MS {
        say!(
            "\nThe machine was overloaded: it woke some peers {worst:.0} ms late or more once in a \
             hundred times. Stalls and drops may be its doing, not the network's."
        );
    }
}
