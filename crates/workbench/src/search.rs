//! `skidline search`: random races in the simulator, and a small scenario for each that breaks a promise.

mod adversary;

use std::collections::BTreeMap;
use std::fs;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Result;
use rayon::prelude::*;
use skidline_lab::check::Verdict;
use skidline_lab::plan::Plan;
use skidline_lab::record::{BadFile, race_name};
use skidline_lab::report::Report;
use skidline_lab::search::{ending_plan, plan_among, responsive, shrink, wide_plan};
use skidline_lab::seed::Seed;
use skidline_lab::sim::{RunError, run_many, run_one};
use skidline_lab::trace::Outcome;
use skidline_terminal::{say, to_stdout};

use crate::Playable;

/// Shrinking takes dozens of runs, so further failures are printed as they were drawn.
const MOST_SHRUNK: usize = 48;

#[derive(clap::Args)]
pub struct SearchArgs {
    /// How many races.
    #[arg(long, value_name = "N", default_value = "200")]
    races: NonZeroUsize,
    /// The seed of everything random.
    #[arg(long, value_name = "S", default_value_t = 1)]
    seed: u64,
    /// How many seats every race has, up to 12 [default: any number from 2 to 8]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(2..=skidline_sync::MAX_SEATS as i64))]
    #[arg(conflicts_with = "bases")]
    seats: Option<u8>,
    /// Draws other races: of 2 to 12 seats, with sticks, busy buttons, more leaves and hung games, and lies of one word.
    #[arg(long)]
    wide: bool,
    /// Draws races in which a seat is out at the finish, for good or not, and a second fault comes just then.
    #[arg(long, conflicts_with_all = ["wide", "adversary"])]
    endings: bool,
    /// Gives every race the input delay and rollback of `Config::responsive`: 0 and 8 frames.
    // It looks for faults that only deep rollbacks have. It is off since that is not the default `Config`. Turn it on
    // for a game that uses the preset. See `journal/responsive.md`.
    #[arg(long, conflicts_with = "adversary")]
    responsive: bool,
    /// The folder to leave the scenario of each failure in, instead of printing it.
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// Runs nothing, and writes every drawn scenario to the folder, for `race` or `sim`.
    #[arg(long, requires = "out")]
    draw_only: bool,
    /// Instead, breeds liars toward the most damage.
    #[arg(long, conflicts_with = "draw_only")]
    adversary: bool,
    /// How many seats the adversary holds.
    #[arg(long, value_name = "N", default_value_t = 1, requires = "adversary")]
    #[arg(value_parser = clap::value_parser!(u8).range(1..=3))]
    liars: u8,
    /// The races that the adversary joins. With none, short ones on one continent and on four.
    #[arg(value_name = "SCENARIO.toml", requires = "adversary")]
    bases: Vec<PathBuf>,
}

pub fn search<G: Playable>(args: SearchArgs) -> Result<ExitCode> {
    let (races, out) = (args.races.get(), args.out.as_deref());
    let draw = match args {
        SearchArgs { wide: true, .. } => wide_plan,
        SearchArgs { endings: true, .. } => ending_plan,
        _ => plan_among,
    };
    let plan_of = |race| {
        let plan = draw(args.seats.map(usize::from), Seed(args.seed), race);
        if args.responsive { responsive(plan) } else { plan }.playing::<G>()
    };
    if let Some(out) = out {
        fs::create_dir_all(out).map_err(|error| BadFile::new(out, error))?;
        if args.draw_only {
            (0..races).try_for_each(|race| save(out, race, &plan_of(race), "").map(drop))?;
            return Ok(ExitCode::SUCCESS);
        }
    }
    if args.adversary {
        return adversary::search::<G>(&args);
    }
    let (mut outcomes, mut failed) = (BTreeMap::<_, BTreeMap<Outcome, usize>>::new(), Vec::new());
    let note = |race, report: &Report| {
        *outcomes
            .entry(report.scenario.clone())
            .or_default()
            .entry(report.outcome())
            .or_default() += 1;
        failed.extend((!report.verdict.all_held()).then_some(race));
    };
    let summary = match run_many(races, plan_of, None, note) {
        Err(RunError::Panic { race, .. }) => {
            announce(out, race, &plan_of(race), "it panicked, and the search stopped here\n")?;
            return Ok(ExitCode::FAILURE);
        }
        other => other?,
    };

    let explain =
        |(nth, &race)| if nth < MOST_SHRUNK { smallest::<G>(plan_of(race)) } else { plan_of(race) };
    let explained = failed.par_iter().enumerate().map(explain).map(|plan| (verdict(&plan), plan));
    for (&race, (verdict, plan)) in failed.iter().zip(explained.collect::<Vec<_>>()) {
        let broken: String = verdict.violations.iter().map(|found| format!("{found}\n")).collect();
        announce(out, race, &plan, &broken)?;
    }
    for (name, counts) in outcomes {
        let counts: Vec<_> = counts.iter().map(|(outcome, n)| format!("{n} {outcome}")).collect();
        say!("{name:<14} {}", counts.join(", "));
    }
    summary.known_issues().iter().for_each(|known| say!("{known}"));
    say!("{races} races, {} with a broken promise", failed.len());
    Ok(if failed.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn verdict(plan: &Plan) -> Verdict {
    run_one(0, plan, None).map(|report| report.verdict).unwrap_or_default()
}

/// The least of the race that still breaks the first promise that it broke.
fn smallest<G: Playable>(plan: Plan) -> Plan {
    let first = verdict(&plan).violations.first().map(|found| found.promise);
    let fails = |smaller: &Plan| {
        first.is_some_and(|promise| !verdict(&smaller.clone().playing::<G>()).held(promise))
    };
    shrink(plan, fails).playing::<G>()
}

/// Prints what is `broken`, and how to see it again.
fn announce(out: Option<&Path>, race: usize, plan: &Plan, broken: &str) -> Result<()> {
    to_stdout(format_args!("race {race} failed:\n{broken}"));
    let file = match out {
        Some(out) => save(out, race, plan, broken)?,
        None => {
            say!("with this in failure.toml:\n\n{}", plan.scenario.to_toml());
            "failure.toml".into()
        }
    };
    let program = PathBuf::from(std::env::args_os().next().unwrap_or_default());
    let program = program.file_stem().unwrap_or_default().display();
    say!("to see it again: {program} sim {} --seed {}\n", file.display(), plan.seed.0);
    Ok(())
}

/// Writes a scenario file, with the seed and any `remarks` as comments at its top.
pub(crate) fn save(
    out: &Path,
    race: usize,
    plan: &Plan,
    remarks: &str,
) -> Result<PathBuf, BadFile> {
    let path = out.join(race_name(race) + ".toml");
    let remarks: String = remarks.lines().map(|line| format!("# {line}\n")).collect();
    let text = format!("# seed {}\n{remarks}{}", plan.seed.0, plan.scenario.to_toml());
    skidline_net::write_output(&path, text.as_bytes(), |_| false)
        .map_err(|error| BadFile::new(&path, error))?;
    Ok(path)
}
