//! Races the published GGRS crate and this library side by side, beside the lab's models. `docs/versus.md` is its output.

mod contest;
mod plot;
mod rival;
mod table;

use std::fs;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use clap::Parser;
use rayon::prelude::*;
use skidline_lab::scenario::Scenario;
use skidline_lab::seed::Seed;
use skidline_terminal::to_stdout;

use contest::Contest;

const DISPLAY_HZ: f64 = 60.0;

/// Races GGRS and Skidline through the same network, on the same displays, and prints a Markdown page.
#[derive(Parser)]
struct Arguments {
    #[arg(required = true)]
    scenarios: Vec<PathBuf>,
    /// Races of each scenario, for each library.
    #[arg(long, default_value = "30")]
    races: NonZeroUsize,
    /// Races of each scenario that each GGRS set-up is tried on.
    #[arg(long, default_value = "3")]
    trials: NonZeroUsize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Also write versus.md and images/versus.svg in this folder.
    #[arg(long)]
    out: Option<PathBuf>,
    /// Gives both 8 frames of rollback and 6 less of input delay, as GGRS has by default, and prints only the results.
    // It compares the two at six frames less lag. It is off since the page is of our default `Config`. Turn it on to judge
    // `Config::responsive`. See `journal/responsive.md`.
    #[arg(long, conflicts_with = "out")]
    responsive: bool,
}

fn main() -> ExitCode {
    skidline_terminal::exit_status(compare().map(|()| ExitCode::SUCCESS))
}

fn compare() -> Result<()> {
    let Arguments { scenarios: files, races, trials, seed, out, responsive } = Arguments::parse();
    ensure!(rival::clock::is_virtual(), "GGRS can't be given virtual time on this platform");
    rival::catch_panics();
    let mut scenarios = Scenario::load_all(&files)?;
    scenarios.iter_mut().for_each(|scenario| scenario.game.display_hz = DISPLAY_HZ);
    scenarios.iter().try_for_each(rival::check_supported)?;
    for scenario in scenarios.iter_mut().filter(|_| responsive) {
        scenario.config = scenario.config.responsive();
    }

    let hold = |scenario| Contest::hold(scenario, Seed(seed), races.get(), trials.get());
    let contests: Vec<Contest> = scenarios.par_iter().map(hold).collect::<Result<_>>()?;

    let arguments = std::env::args().skip(1).collect::<Vec<_>>().join(" ");
    let command = format!("cargo run --release -p skidline-bench --bin versus -- {arguments}");
    let page =
        if responsive { table::summary(&contests) } else { table::page(&contests, &command) };
    to_stdout(format_args!("{page}"));
    if let Some(out) = out {
        fs::create_dir_all(out.join("images"))?;
        fs::write(out.join("versus.md"), page)?;
        fs::write(out.join("images/versus.svg"), plot::svg(&contests))?;
    }
    scenarios.iter().zip(&contests).try_for_each(|(scenario, it)| check_sound(scenario, it))
}

/// Without faults GGRS must agree with itself and keep to the rollback, or it was driven wrongly.
fn check_sound(scenario: &Scenario, contest: &Contest) -> Result<()> {
    let Contest { ours, eager, theirs, chosen, .. } = contest;
    let name = &scenario.name;
    ensure!(
        ours.mishaps.is_empty() && eager.mishaps.is_empty(),
        "{name}: Skidline broke a promise"
    );
    let sound = theirs.mishaps.is_empty() && theirs.deepest_rollback <= chosen.max_rollback;
    ensure!(
        sound || !scenario.faults.is_empty(),
        "{name}: the comparison is unsound, as its note says"
    );
    Ok(())
}
