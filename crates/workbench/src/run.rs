//! What `race` and `sim` are told alike: the scenarios, how many races, the seed and the folder.

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::Result;
use skidline_lab::plan::Plan;
use skidline_lab::record::{BadFile, race_index};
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
    /// Has each race drawn among at most this many of its scenario's seats, with their lines and faults.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(2..=skidline_sync::MAX_SEATS as i64))]
    seats: Option<u8>,
    /// The folder to leave traces, results and summary.json in. An earlier run there moves to
    /// DIR/earlier-1/, the next to DIR/earlier-2/, and so on.
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
}

/// A run that is ready to begin.
pub struct Run {
    scenarios: Vec<Scenario>,
    seed: Seed,
    seats: Option<u8>,
    pub races: usize,
    pub out: Option<PathBuf>,
}

impl Run {
    /// Reads the scenarios and makes the folder.
    pub fn prepare(args: RunArgs) -> Result<Run> {
        let scenarios = Scenario::load_all_with(&args.scenarios, &args.settings)?;
        args.out.as_deref().map(make_room).transpose()?;
        Ok(Run {
            scenarios,
            seed: Seed(args.seed),
            seats: args.seats,
            races: args.races.get(),
            out: args.out,
        })
    }

    pub fn plan(&self, race: usize) -> Plan {
        let plan = Plan::draw(&self.scenarios, self.seed, race);
        let Some(seats) = self.seats else { return plan };
        Plan::new(plan.scenario.among(seats.into(), plan.seed), plan.seed)
    }
}

/// Makes the folder of a run. Any earlier run in it is moved aside, neither lost nor mixed in.
pub fn make_room(out: &Path) -> Result<(), BadFile> {
    move_aside(out).map_err(|error| BadFile::new(out, error))
}

fn move_aside(out: &Path) -> io::Result<()> {
    fs::create_dir_all(out)?;
    let names = fs::read_dir(out)?.map(|entry| Ok(PathBuf::from(entry?.file_name())));
    let mut names = names.collect::<io::Result<Vec<_>>>()?;
    names.retain(|name| {
        race_index(name).is_some() || name == "summary.json" || name == "report.html"
    });
    if names.is_empty() {
        return Ok(());
    }
    let mut places = (1..).map(|number| out.join(format!("earlier-{number}")));
    let aside =
        places.find(|place| place.symlink_metadata().is_err()).expect("the numbers have no end");
    fs::create_dir(&aside)?;
    names.iter().try_for_each(|name| fs::rename(out.join(name), aside.join(name)))?;
    warn!("note: the earlier run in {} is now in {}", out.display(), aside.display());
    Ok(())
}
