//! `race`: races in real time, with a process for each peer.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use skidline_lab::figures::Figure;
use skidline_lab::record::race_name;
use skidline_lab::report::Summary;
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
    let plans: Vec<_> = (0..run.races).map(|race| run.plan(race).playing::<G>()).collect();
    let has_twins = plans.iter().any(|plan| !plan.scenario.twinned().is_empty());
    ensure!(!has_twins, "views: only `sim` can give a seat several processes");
    let feeds = sideshow.begin(&plans, folder)?;
    let Some(mut troubles) = skidline_launcher::run(plans, folder, feeds, &interrupt)? else {
        warn!("interrupted: every peer is stopped");
        return Ok(INTERRUPTED.into());
    };
    troubles.extend(sideshow.end()?);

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
    warn_of_overload(&findings.summary);
    troubles.iter().for_each(|(race, what)| warn!("skidline: {}: {what}", race_name(*race)));
    point_at(folder, &failed);
    Ok(if troubles.is_empty() { status } else { ExitCode::FAILURE })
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
