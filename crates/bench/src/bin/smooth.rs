//! Simulates races on displays, prints their figures, and fails if one is worse than its limit.
//!
//! The limits are what was measured, and up to about a half more or two refreshes.
//! Upload gets a twentieth more. Lower one when its figure improves.

use std::path::Path;
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::Parser;
use skidline_lab::figures::Figure::{self, *};
use skidline_lab::figures::Figures;
use skidline_lab::plan::Plan;
use skidline_lab::report::{Report, Spread, Tally};
use skidline_lab::scenario::Scenario;
use skidline_lab::search::calm;
use skidline_lab::seed::Seed;
use skidline_lab::sim::run_many;
use skidline_terminal::say;

use Source::{Delay, Drawn, File, OneThread};

#[derive(Parser)]
struct Args {
    /// Races of each scenario.
    #[arg(long, default_value_t = 100)]
    races: usize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Only the rows whose names have this in them.
    #[arg(default_value = "")]
    only: String,
}

/// The most that a figure may be, at the median, the 99th percentile or the worst race.
type Limit = (Figure, fn(&Spread) -> f64, f64);

const MEDIAN: fn(&Spread) -> f64 = Spread::median;
const P99: fn(&Spread) -> f64 = Spread::p99;
const WORST: fn(&Spread) -> f64 = Spread::worst;

/// Where a row's races come from.
#[derive(Clone, Copy)]
enum Source {
    /// A file in `scenarios/`, on 60 Hz displays, and the same with one thread.
    File(&'static str),
    OneThread(&'static str),
    /// The same at the input delay that a party or a league would choose.
    Delay(&'static str, u8),
    /// Networks drawn from the seed, with up to this many wireless seats. Nothing is tuned on them.
    Drawn(usize),
}

struct Row {
    source: Source,
    /// The most stall at the median and at the 99th percentile.
    stall: [f64; 2],
    /// The most that the steady seats' median lags may average. Stall could be bought with lag.
    lag: f64,
    limits: &'static [Limit],
    may_suspend: bool,
}

const fn steady(source: Source, stall: [f64; 2], lag: f64, limits: &'static [Limit]) -> Row {
    Row { source, stall, lag, limits, may_suspend: false }
}

const fn troubled(source: Source, stall: [f64; 2], lag: f64, limits: &'static [Limit]) -> Row {
    Row { may_suspend: true, ..steady(source, stall, lag, limits) }
}

const EVERYWHERE: &[Limit] = &[(UploadKbit, WORST, 660.0), (ResultWaitMs, P99, 1000.0)];
const ROWS: &[Row] = &[
    steady(File("metro"), [0.03, 0.06], 6.2, &[(UploadKbit, WORST, 311.0)]),
    steady(File("jitter"), [0.1, 0.2], 12.0, &[(UploadKbit, WORST, 600.0)]),
    steady(File("world"), [0.1, 0.3], 11.4, &[(UploadKbit, WORST, 430.0)]),
    steady(File("edge"), [0.15, 0.35], 16.3, &[(UploadKbit, WORST, 405.0)]),
    steady(Delay("more/city", 2), [0.1, 0.2], 2.5, &[]),
    steady(Delay("metro", 4), [0.1, 0.2], 4.9, &[]),
    steady(File("more/adjacent"), [0.1, 0.2], 7.3, &[]),
    steady(OneThread("metro"), [0.03, 0.12], 7.4, &[]),
    steady(OneThread("jitter"), [0.2, 0.5], 11.3, &[]),
    steady(OneThread("world"), [0.2, 0.5], 10.9, &[]),
    steady(OneThread("edge"), [0.55, 1.6], 15.9, &[]),
    steady(Drawn(0), [0.14, 0.8], 7.3, &[]),
    troubled(Drawn(2), [0.7, 5.0], 7.9, &[(BystanderStallPercent, MEDIAN, 0.36)]),
    troubled(
        File("wifi"),
        [1.0, 2.6],
        7.3,
        &[(BystanderStallPercent, MEDIAN, 0.5), (UploadKbit, WORST, 350.0)],
    ),
    troubled(
        File("home"),
        [0.8, 2.0],
        7.3,
        &[(BystanderStallPercent, MEDIAN, 0.7), (BystanderFreezeMs, MEDIAN, 101.0)],
    ),
    troubled(File("crash"), [0.23, 0.5], 6.4, &[(FreezeMs, P99, 101.0), (RejoinMs, P99, 1100.0)]),
    troubled(
        File("dropout"),
        [0.9, 1.3],
        12.2,
        &[(FreezeMs, MEDIAN, 235.0), (FreezeMs, P99, 450.0), (RejoinMs, P99, 1650.0)],
    ),
    troubled(File("findings/two-crashes-metro"), [1.4, 2.2], 7.6, &[(FreezeMs, MEDIAN, 101.0)]),
    troubled(File("findings/two-crashes-world"), [9.0, 11.0], 14.1, &[(FreezeMs, MEDIAN, 601.0)]),
    steady(
        File("beyond"),
        [0.25, 1.0],
        18.8,
        &[(LagMedianFrames, WORST, 20.1), (UploadKbit, WORST, 390.0)],
    ),
    troubled(
        File("findings/poor-wifi"),
        [2.0, 4.0],
        7.8,
        &[
            (BystanderStallPercent, MEDIAN, 0.35),
            (OutPercent, MEDIAN, 1.8),
            (OutPercent, P99, 3.5),
            (PoorLineLagFrames, MEDIAN, 15.1),
        ],
    ),
    troubled(
        File("findings/poor-wifi-world"),
        [2.2, 4.5],
        13.7,
        &[(BystanderStallPercent, MEDIAN, 0.8), (OutPercent, MEDIAN, 1.25), (OutPercent, P99, 3.0)],
    ),
    troubled(
        File("findings/blips-world"),
        [1.3, 1.8],
        12.1,
        &[(OutPercent, MEDIAN, 3.2), (OutPercent, P99, 3.5)],
    ),
    troubled(
        File("more/loner"),
        [0.2, 1.2],
        9.1,
        &[(OutPercent, P99, 2.0), (PoorLineLagFrames, WORST, 21.1)],
    ),
    troubled(File("more/hitch"), [0.43, 0.75], 6.6, &[(FreezeMs, P99, 101.0)]),
    troubled(File("more/lag-switch"), [0.8, 1.0], 6.8, &[]),
    steady(File("more/thin-uplink"), [0.15, 0.4], 11.6, &[]),
];

impl Source {
    fn name(self) -> String {
        match self {
            File(name) => name.into(),
            OneThread(name) => format!("{name}, one thread"),
            Delay(name, frames) => format!("{name}, delay {frames}"),
            Drawn(0) => "drawn".into(),
            Drawn(_) => "drawn, wireless".into(),
        }
    }

    /// The figures, and each race whose stall was bought by skipping frames or by another pace.
    fn run(self, races: usize, seed: Seed) -> Result<(Tally, Vec<String>)> {
        let mut bought = Vec::new();
        let note = |race, report: &Report| {
            bought.extend(how_bought(&report.figures).map(|why| format!("in race {race}, {why}")));
        };
        let summary = match self {
            Drawn(wireless) => run_many(races, |race| calm(seed, race, wireless), None, note)?,
            File(name) | OneThread(name) | Delay(name, _) => {
                let file = format!("{}/../../scenarios/{name}.toml", env!("CARGO_MANIFEST_DIR"));
                let mut scenario = Scenario::load(Path::new(&file))?;
                scenario.game.display_hz = 60.0;
                scenario.game.one_thread = matches!(self, OneThread(_));
                if let Delay(_, frames) = self {
                    scenario.config.input_delay = frames;
                }
                run_many(races, |race| Plan::new(scenario.clone(), seed.of_race(race)), None, note)?
            }
        };
        Ok((summary.scenarios.into_values().next().context("no races")?, bought))
    }
}

/// How a race's stall was bought, if it was, other than by lag.
fn how_bought(figures: &Figures) -> Option<String> {
    let [stall, skip, pace] = [StallPercent, SkipPercent, Pace].map(|it| figures[it]);
    // A cushion that shrinks again skips the frames that it had held back.
    if skip > stall + 0.75 {
        return Some(format!("skip is {skip:.2}, with a stall of {stall:.2}"));
    }
    let is_kept = pace >= 60.0 * (1.0 - stall / 100.0) - 0.2 && figures.top_pace <= 60.3;
    (!is_kept).then(|| format!("pace is from {pace:.2} to {:.2}", figures.top_pace))
}

fn main() -> ExitCode {
    skidline_terminal::exit_status(measure())
}

fn measure() -> Result<ExitCode> {
    let Args { races, seed, only } = Args::parse();
    say!(
        "| scenario | stall, median / p99 | bystanders' stall | freeze, median / p99 | mean lag | most upload \
         | p99 wait for the result | inputs dropped |"
    );
    say!("|---|---|---|---|---|---|---|---|");
    let mut notes = Vec::new();
    let mut missed = false;
    for row in ROWS.iter().filter(|row| row.source.name().contains(&only)) {
        let (name, (ref tally, bought)) = (row.source.name(), row.source.run(races, Seed(seed))?);
        say!("{}", line(&name, tally));
        let rejoin = tally.figures.get(&RejoinMs);
        notes.extend(
            rejoin.map(|it| format!("{name}: rejoin {:.0} / {:.0} ms", it.median(), it.p99())),
        );
        for miss in misses(row, tally).into_iter().chain(bought) {
            missed = true;
            notes.push(format!("{name} MISSES: {miss}"));
        }
    }
    say!("\n{}", notes.join("\n"));
    Ok(ExitCode::from(u8::from(missed)))
}

fn line(name: &str, tally: &Tally) -> String {
    let figure = |figure, of: fn(&Spread) -> f64| tally.figures.get(&figure).map_or(f64::NAN, of);
    format!(
        "| {name} | {:.2} / {:.2}% | {:.2} / {:.2}% | {:.0} / {:.0} ms | {:.2} | {:.0} kbit/s | {:.0} ms | {:.2}% |",
        figure(StallPercent, MEDIAN),
        figure(StallPercent, P99),
        figure(BystanderStallPercent, MEDIAN),
        figure(BystanderStallPercent, P99),
        figure(FreezeMs, MEDIAN),
        figure(FreezeMs, P99),
        tally.mean_lag_frames.get(),
        figure(UploadKbit, WORST),
        figure(ResultWaitMs, P99),
        tally.mean_dropped_percent.get(),
    )
}

fn misses(row: &Row, tally: &Tally) -> Vec<String> {
    let stall = [(StallPercent, MEDIAN, row.stall[0]), (StallPercent, P99, row.stall[1])];
    let over = |&(figure, of, limit): &Limit| {
        let value = tally.figures.get(&figure).map_or(f64::INFINITY, of);
        (value > limit).then(|| format!("{figure:?} is {value}, over {limit}"))
    };
    let dropped = tally.mean_dropped_percent.get();
    let gone_for_good = if matches!(row.source, File("more/hitch")) { tally.races } else { 0 };
    let others = [
        (tally.broken_races > 0, "a promise was broken"),
        (
            tally.removals + tally.failed_rejoins > gone_for_good,
            "a seat was removed or did not get back",
        ),
        (tally.suspensions > 0 && !row.may_suspend, "a seat was suspended"),
        (tally.mean_lag_frames.get() > row.lag, "the mean lag is over its limit"),
        (dropped > 0.4, "over 0.4% of inputs were dropped"),
    ];
    (EVERYWHERE.iter().chain(&stall).chain(row.limits).filter_map(over))
        .chain(others.into_iter().filter(|(bad, _)| *bad).map(|(_, what)| what.to_owned()))
        .collect()
}
