//! `sim` and `check`, and what they share with `race`: the arguments of a run, and its report.

use std::fs;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Result;
use rayon::prelude::*;
use skidline_lab::plan::Plan;
use skidline_lab::record::{BadFile, race_folders, race_index};
use skidline_lab::report::{Report, Summary};
use skidline_lab::scenario::Scenario;
use skidline_lab::seed::Seed;
use skidline_lab::sim::{RunError, run_many};
use skidline_terminal::{say, warn};

use crate::keys::describe;

#[derive(clap::Args)]
pub struct RunArgs {
    /// Scenario files, of which each race draws one by weight [default: a short built-in one]
    #[arg(value_name = "SCENARIO.toml")]
    scenarios: Vec<PathBuf>,
    /// How many races.
    #[arg(long, value_name = "N", default_value = "1")]
    races: NonZeroUsize,
    /// The seed of everything random.
    #[arg(long, value_name = "S", default_value_t = 1)]
    seed: u64,
    /// The folder to leave traces, results and summary.json in.
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct CheckArgs {
    /// The folder of a run, or of one race.
    dir: PathBuf,
}

/// A run that is ready to begin.
pub struct Run {
    scenarios: Vec<Scenario>,
    seed: Seed,
    pub races: usize,
    pub out: Option<PathBuf>,
}

impl Run {
    /// Reads the scenarios and makes the folder.
    pub fn prepare(args: RunArgs) -> Result<Run> {
        let (scenarios, races) = (Scenario::load_all(&args.scenarios)?, args.races.get());
        if let Some(out) = &args.out {
            fs::create_dir_all(out).map_err(|error| BadFile::new(out, error))?;
            let earlier = race_folders(out).unwrap_or_default();
            if earlier.iter().any(|folder| race_index(folder) >= Some(races)) {
                warn!("note: {} keeps the further races of an earlier run", out.display());
            }
        }
        Ok(Run { scenarios, seed: Seed(args.seed), races, out: args.out })
    }

    pub fn plan(&self, race: usize) -> Plan {
        Plan::draw(&self.scenarios, self.seed, race)
    }
}

/// What a run, or a recorded one, comes to.
pub struct Findings {
    pub summary: Summary,
    /// The report of the race, if there was just one.
    only: Option<Report>,
}

impl Findings {
    /// Checks recorded races, on all cores.
    pub fn read(folders: &[PathBuf]) -> Result<Findings> {
        let reports = folders.par_iter().map(|folder| Report::read(folder));
        let mut reports = reports.collect::<Result<Vec<_>, _>>()?;
        let mut summary = Summary::default();
        for (folder, report) in folders.iter().zip(&reports) {
            summary.add(race_index(folder).unwrap_or(0), report);
        }
        Ok(Findings { summary, only: reports.pop().filter(|_| folders.len() == 1) })
    }

    /// Prints them, writes `summary.json` if there is a folder for it, and gives the exit status.
    pub fn announce(&self, out: Option<&Path>) -> Result<ExitCode> {
        if let Some(report) = &self.only {
            let result = report.statement.as_ref().map(describe);
            say!("{}\n", result.map_or("no result".into(), |text| format!("verified: {text}")));
            say!("{}", report.verdict);
        }
        say!("{}", self.summary.to_string().trim_end());
        out.map(|out| self.summary.write(out)).transpose()?;
        Ok(if self.summary.all_held() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}

pub fn sim(args: RunArgs) -> Result<ExitCode> {
    let run = Run::prepare(args)?;
    let mut only = None;
    let keep = |_, report: &Report| only = (run.races == 1).then(|| report.clone());
    match run_many(run.races, |race| run.plan(race), run.out.as_deref(), keep) {
        Ok(summary) => Findings { summary, only }.announce(run.out.as_deref()),
        Err(panic @ RunError::Panic { .. }) => {
            warn!("skidline: {panic}");
            Ok(ExitCode::FAILURE)
        }
        Err(error) => Err(error.into()),
    }
}

pub fn check(args: CheckArgs) -> Result<ExitCode> {
    Findings::read(&race_folders(&args.dir)?)?.announce(None)
}
