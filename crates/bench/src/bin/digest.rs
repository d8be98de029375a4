//! Prints one hash for each simulated race: of every datagram with its time, every trace, every
//! result and every replay.
//!
//! A change that is meant to leave behaviour alone must leave this output alone. The simulator
//! charges time for signatures, so even one more check shows.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;
use rayon::prelude::*;
use skidline_lab::plan::Plan;
use skidline_lab::scenario::Scenario;
use skidline_lab::search;
use skidline_lab::seed::Seed;
use skidline_lab::sim::{Passage, Sim};
use skidline_terminal::say;

#[derive(Parser)]
struct Args {
    /// Scenario files. One that begins with `# seed N` is run once, on that seed.
    scenarios: Vec<PathBuf>,
    /// Races of each other scenario.
    #[arg(long, default_value_t = 1)]
    races: usize,
    /// Races drawn as `skidline search` draws them.
    #[arg(long, default_value_t = 200)]
    drawn: usize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

fn main() -> ExitCode {
    skidline_terminal::exit_status(print_digests())
}

fn print_digests() -> Result<ExitCode> {
    let Args { scenarios, races, drawn, seed } = Args::parse();
    let mut plans = Vec::new();
    for path in scenarios {
        let (scenario, text) = (Scenario::load(&path)?, skidline_net::read_text(&path)?);
        let own_seed = text.lines().next().and_then(|line| line.strip_prefix("# seed "));
        let seeds = match own_seed {
            Some(own) => vec![Seed(own.parse()?)],
            None => (0..races).map(|race| Seed(seed).of_race(race)).collect(),
        };
        plans.extend(seeds.into_iter().map(|seed| Plan::new(scenario.clone(), seed)));
    }
    plans.extend((0..drawn).map(|race| search::plan(Seed(seed), race)));
    let digests: Vec<_> = plans.par_iter().with_max_len(1).map(digest).collect();
    for (plan, digest) in plans.iter().zip(digests) {
        say!("{digest:016x} {} {}", plan.scenario.name, plan.seed.0);
    }
    Ok(ExitCode::SUCCESS)
}

/// The hash is the same only between builds of one version of Rust.
fn digest(plan: &Plan) -> u64 {
    let mut hasher = DefaultHasher::new();
    let mut sim = Sim::new(plan).with_replays();
    sim.tap(|packet| {
        (packet.sent, packet.from, packet.to, packet.bytes).hash(&mut hasher);
        Passage::Pass
    });
    let record = sim.finish().record;
    for lines in &record.traces.0 {
        let mut trace = Vec::new();
        lines.iter().for_each(|line| line.encode(&mut trace));
        trace.hash(&mut hasher);
    }
    (record.results, record.replays).hash(&mut hasher);
    hasher.finish()
}
