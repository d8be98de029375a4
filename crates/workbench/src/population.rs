//! `skidline population`: what honest players on real lines meet, in the simulator.

use std::fs;
use std::num::NonZeroUsize;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use skidline_lab::cores::on_all_cores;
use skidline_lab::frontier::{Study, Tally};
use skidline_lab::population::Population;
use skidline_lab::record::BadFile;
use skidline_lab::report::Report;
use skidline_lab::seed::Seed;
use skidline_lab::sim::run_many;
use skidline_terminal::{say, to_stdout};

use crate::Playable;
use crate::search::save;

#[derive(clap::Args)]
pub struct PopulationArgs {
    /// How many races.
    #[arg(long, value_name = "N", default_value = "800")]
    races: NonZeroUsize,
    /// The seed of everything random.
    #[arg(long, value_name = "S", default_value_t = 1)]
    seed: u64,
    /// About how long each race lasts.
    #[arg(long, default_value_t = 60.0, value_parser = |text: &str| within(text, 5.0..=600.0))]
    seconds: f64,
    /// Multiplies the chance of every quit, crash, outage and so on.
    #[arg(long, value_name = "TIMES", default_value_t = 1.0)]
    #[arg(value_parser = |text: &str| within(text, 0.0..=20.0))]
    mishaps: f64,
    /// Gives each race the input delay that a party or a league would choose, in place of 6.
    // Players then have 0.8 frames less lag, and stall a quarter more. It is off so that the figures are those of the
    // default `Config`. Turn it on for a game that fits its delay. See `journal/switches.md`.
    #[arg(long)]
    choose_delay: bool,
    /// Adds shared and narrow lines, and games that take over half a refresh.
    // It shows the cliffs, which the usual players never meet. It is off so that figures compare with earlier ones.
    // Turn it on to judge a change to the uplink or the screen. See "The second population" in `journal/population.md`.
    #[arg(long)]
    strained: bool,
    /// Gives four players in five a record of their lines, as earlier races leave one.
    // Wired players then stall less. It is off since what a record says is a guess, and so that figures compare.
    // Turn it on for players who come back. See "The second population" in `journal/population.md`.
    #[arg(long)]
    remembered: bool,
    /// Also sets us beside models of a server and an oracle on the same lines, and says what caused the stalls.
    #[arg(long)]
    frontier: bool,
    /// Fails if a figure of the table is over this, such as wired.lag=7.
    #[arg(long = "at-most", value_name = "GROUP.FIGURE=VALUE", value_parser = limit)]
    limits: Vec<(String, f64)>,
    /// The folder to leave every race's scenario in, for `sim` or `race`.
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
}

fn within(text: &str, range: RangeInclusive<f64>) -> Result<f64, String> {
    let number = text.parse().ok().filter(|number| range.contains(number));
    number.ok_or_else(|| format!("it must be from {} to {}", range.start(), range.end()))
}

fn limit(text: &str) -> Result<(String, f64), String> {
    let (name, most) = text.split_once('=').ok_or("it must be like wired.lag=7")?;
    Ok((name.into(), within(most, 0.0..=1e6)?))
}

pub fn population<G: Playable>(args: PopulationArgs) -> Result<ExitCode> {
    let mut population = Population::new(Seed(args.seed), args.seconds, args.mishaps);
    population.chooses_delay = args.choose_delay;
    (population.is_strained, population.remembers) = (args.strained, args.remembered);
    let races = args.races.get();
    let plan_of = |race| population.draw(race).plan.playing::<G>();
    if let Some(out) = &args.out {
        fs::create_dir_all(out).map_err(|error| BadFile::new(out, error))?;
        population.mobile_links.iter().flatten().try_for_each(|link| link.write(out))?;
        (0..races).try_for_each(|race| save(out, race, &plan_of(race), "").map(drop))?;
    }
    let (mut tally, mut has_failed) = (Tally::default(), false);
    let mut note_violations = |race, report: &Report| {
        for violation in &report.verdict.violations {
            say!("race {race} failed: {violation}");
            has_failed = true;
        }
    };
    if args.frontier {
        let studies = on_all_cores(0..races, |race| Study::of(race, &plan_of(race)));
        for (race, study) in studies.into_iter().enumerate() {
            let study = study?;
            note_violations(race, &study.report);
            tally.add(&population.draw(race), &study);
        }
        to_stdout(format_args!("{tally}"));
    } else {
        run_many(races, plan_of, None, |race, report: &Report| {
            note_violations(race, report);
            tally.ours.add(&population.draw(race), report);
        })?;
    }
    let scores = tally.ours;
    say!("{scores}");
    let groups = scores.by_group();
    for (name, most) in &args.limits {
        let value = name.split_once('.').and_then(|(group, figure)| {
            groups.get(group)?.figures().into_iter().find(|it| it.0 == figure)
        });
        let (_, value) = value.with_context(|| format!("--at-most: the table has no {name}"))?;
        if value > *most {
            say!("{name} is {value:.2}, over its limit of {most}");
            has_failed = true;
        }
    }
    Ok(if has_failed { ExitCode::FAILURE } else { ExitCode::SUCCESS })
}
