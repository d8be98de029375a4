//! Simulates each scenario that has a smoothness target, prints its figures, and fails on a miss.

use std::path::Path;
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::Parser;
use skidline_lab::figures::Figure::{self, *};
use skidline_lab::plan::Plan;
use skidline_lab::report::{Spread, Tally};
use skidline_lab::scenario::Scenario;
use skidline_lab::seed::Seed;
use skidline_lab::sim::run_many;
use skidline_terminal::say;

#[derive(Parser)]
struct Args {
    /// Races of each scenario.
    #[arg(long, default_value_t = 1000)]
    races: usize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

/// The most that a figure may be, at the median, the 99th percentile or the worst race.
type Limit = (Figure, fn(&Spread) -> f64, f64);

const MEDIAN: fn(&Spread) -> f64 = Spread::median;
const P99: fn(&Spread) -> f64 = Spread::p99;
const WORST: fn(&Spread) -> f64 = Spread::worst;

const EVERYWHERE: &[Limit] = &[(UploadKbit, WORST, 800.0), (ResultWaitMs, P99, 1000.0)];
const TARGETS: &[(&str, &[Limit])] = &[
    (
        "metro",
        &[(StallPercent, MEDIAN, 0.0), (StallPercent, P99, 0.03), (UploadKbit, WORST, 400.0)],
    ),
    ("jitter", &[(StallPercent, MEDIAN, 0.1), (StallPercent, P99, 0.2)]),
    ("world", &[(StallPercent, MEDIAN, 0.4), (StallPercent, P99, 0.8)]),
    ("edge", &[(StallPercent, MEDIAN, 0.6), (StallPercent, P99, 1.0)]),
    ("wifi", &[(StallPercent, MEDIAN, 0.65), (BystanderStallPercent, MEDIAN, 0.2)]),
    ("home", &[(BystanderStallPercent, MEDIAN, 1.0), (BystanderFreezeMs, MEDIAN, 150.0)]),
    ("crash", &[(FreezeMs, P99, 100.0), (RejoinMs, P99, 800.0)]),
    ("beyond", &[(StallPercent, MEDIAN, 20.0), (LagMedianFrames, WORST, 8.0)]),
    ("dropout", &[(FreezeMs, MEDIAN, 250.0), (FreezeMs, P99, 450.0), (RejoinMs, P99, 1500.0)]),
    ("more/lag-switch", &[(StallPercent, P99, 3.0)]),
    ("more/thin-uplink", &[(StallPercent, MEDIAN, 1.5)]),
];

fn main() -> ExitCode {
    skidline_terminal::exit_status(measure())
}

fn measure() -> Result<ExitCode> {
    let Args { races, seed } = Args::parse();
    say!(
        "| scenario | stall, median / p99 | freeze, median / p99 | lag | upload | p99 result wait | inputs dropped |"
    );
    say!("|---|---|---|---|---|---|---|");
    let mut notes = Vec::new();
    let mut missed = false;
    for &(name, limits) in TARGETS {
        let file =
            Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../scenarios/{name}.toml"));
        let scenarios = Scenario::load_all(&[file])?;
        let summary =
            run_many(races, |race| Plan::draw(&scenarios, Seed(seed), race), None, |_, _| {})?;
        let tally = summary.scenarios.values().next().context("no races")?;
        say!("{}", row(name, tally));
        let rejoin = tally.figures.get(&RejoinMs);
        notes.extend(
            rejoin.map(|it| format!("{name}: rejoin {:.0} / {:.0} ms", it.median(), it.p99())),
        );
        for miss in misses(name, limits, tally) {
            missed = true;
            notes.push(format!("{name} MISSES: {miss}"));
        }
    }
    say!("\n{}", notes.join("\n"));
    Ok(ExitCode::from(u8::from(missed)))
}

fn row(name: &str, tally: &Tally) -> String {
    let figure = |figure, of: fn(&Spread) -> f64| tally.figures.get(&figure).map_or(f64::NAN, of);
    format!(
        "| {name} | {:.2} / {:.2}% | {:.0} / {:.0} ms | {:.2} | {:.0} kbit/s | {:.0} ms | {:.2}% |",
        figure(StallPercent, MEDIAN),
        figure(StallPercent, P99),
        figure(FreezeMs, MEDIAN),
        figure(FreezeMs, P99),
        figure(LagMedianFrames, WORST),
        figure(UploadKbit, WORST),
        figure(ResultWaitMs, P99),
        tally.mean_dropped_percent.get(),
    )
}

fn misses(name: &str, limits: &[Limit], tally: &Tally) -> Vec<String> {
    let over = |&(figure, of, limit): &Limit| {
        let value = tally.figures.get(&figure).map_or(f64::INFINITY, of);
        (value > limit).then(|| format!("{figure:?} is {value}, over {limit}"))
    };
    let dropped = tally.mean_dropped_percent.get();
    let may_suspend = matches!(name, "wifi" | "home" | "crash" | "dropout" | "more/lag-switch");
    // Beyond the budget, lag has a limit of its own.
    let caveats =
        tally.stall_caveats.iter().filter(|(why, _)| !(name == "beyond" && why.contains("lag")));
    let others = [
        (tally.broken_races > 0, "a promise was broken"),
        (tally.removals + tally.failed_rejoins > 0, "a seat was removed or did not get back"),
        (tally.suspensions > 0 && !may_suspend, "a seat was suspended"),
        (dropped > 0.4, "over 0.4% of inputs were dropped"),
    ];
    (EVERYWHERE.iter().chain(limits).filter_map(over))
        .chain(caveats.map(|(why, races)| format!("in {races} races, {why}")))
        .chain(others.into_iter().filter(|(bad, _)| *bad).map(|(_, what)| what.to_owned()))
        .collect()
}
