//! `skidline race`: races in real time, with a process for each peer.

mod crowd;
#[cfg(target_os = "linux")]
pub mod floor;

use std::collections::BTreeSet;
use std::fs;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use skidline_lab::figures::Figure;
use skidline_lab::record::race_name;
use skidline_lab::report::Summary;
use skidline_terminal::{Flag, say, warn};
use skidline_workbench::findings::{Findings, point_at, scratch_folder};
use skidline_workbench::run::{Run, RunArgs};

use crate::launcher;
use crowd::Crowd;

/// What a shell reports for a program ended by Ctrl-C.
const INTERRUPTED: u8 = 130;
/// A peer woken this late once in a hundred times misses refreshes whatever the network does.
const OVERLOADED_MS: f64 = 4.0;

#[derive(clap::Args)]
pub struct RaceArgs {
    #[command(flatten)]
    run: RunArgs,
    /// Also run so many `skidline watch` for each race. They join all through its first half, and must all end with its result.
    // It tests the feed beside a race: 200 all ended with the result, and the racers stalled no more. It is off since
    // each is a process. Turn it on after a change to watching. See "Two hundred processes" in `journal/watching.md`.
    #[arg(long, value_name = "N", default_value_t = 0)]
    spectators: usize,
    /// Also run bare UDP peers, and compare the CPU of the real ones with theirs.
    // It tells the library's CPU from the machine's: a bare peer took 0.45 to 0.52% of a core, and a real one 2.6 to
    // 2.9 times that. It is off since its processes add load. Turn it on to measure CPU. See "The floor" in
    // `journal/density.md`.
    #[cfg(target_os = "linux")]
    #[arg(long)]
    floor: bool,
}

pub fn race(args: RaceArgs) -> Result<ExitCode> {
    let run = Run::prepare(args.run)?;
    let interrupt = Flag::on_interrupt()?;
    let mut scratch = None;
    let folder = &match &run.out {
        Some(out) => out.clone(),
        None => scratch.insert(scratch_folder()?).path().to_owned(),
    };
    let plans: Vec<_> = (0..run.races).map(|race| run.plan(race)).collect();
    let has_twins = plans.iter().any(|plan| !plan.scenario.twinned().is_empty());
    ensure!(!has_twins, "views: only `sim` can give a seat several processes");
    #[cfg(target_os = "linux")]
    let floor = args.floor.then(|| floor::Floor::start(&plans)).transpose()?;
    let crowd = (args.spectators > 0).then(|| Crowd::gather(&plans, folder, args.spectators));
    let Some(mut troubles) = launcher::run(plans, folder, crowd.is_some(), &interrupt)? else {
        warn!("interrupted: every peer is stopped");
        return Ok(INTERRUPTED.into());
    };
    let turnout = crowd.map(Crowd::disperse).transpose()?;
    troubles.extend(turnout.iter().flat_map(|turnout| turnout.troubles.clone()));

    let folders: Vec<_> = (0..run.races).map(|race| folder.join(race_name(race))).collect();
    let findings = Findings::read::<skidline_kart::Skidline>(&folders);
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
    #[cfg(target_os = "linux")]
    floor.map(|floor| floor.announce(&findings.summary)).transpose()?;
    turnout.inspect(|turnout| say!("\n{turnout}"));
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
