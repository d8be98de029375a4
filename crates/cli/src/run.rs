//! What `race` and `sim` are told alike: the scenarios, how many races, the seed and the folder.

use std::fs;
use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::Result;
use skidline_lab::plan::Plan;
use skidline_lab::record::{BadFile, race_folders, race_index};
use skidline_lab::scenario::{Scenario, Setting};
use skidline_lab::seed::Seed;
use skidline_terminal::warn;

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
    /// Overrides a key in every scenario, such as network.loss=0.05 or fault[0].for_s=2.
    #[arg(long = "set", value_name = "KEY=VALUE")]
    settings: Vec<Setting>,
    /// The folder to leave traces, results and summary.json in.
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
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
        let scenarios = Scenario::load_all_with(&args.scenarios, &args.settings)?;
        let races = args.races.get();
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
