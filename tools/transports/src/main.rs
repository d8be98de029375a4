//! What a player and a relay pay on each transport. `tools/transports/run` builds and starts it.
//!
//! Each row of the table is one scenario, raced by real processes on every transport at the same time, so that the
//! machine's load falls on all alike. Each race has an [`internet`] of its own, and reaches nothing else.

mod internet;
mod race;
mod seat;

use std::path::Path;
use std::thread;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use skidline_lab::scenario::{Scenario, SeatSpec};
use skidline_sync::Seat;

use race::{Figures, Race, WARM_UP, Way};

const ROWS: &str = "metro,world,jitter,metro+stick,world+stick,jitter+stick,world+thin,metro+routers,metro+relayed";
/// How many seats of a `relayed` row are behind symmetric routers, and so have no direct path to anyone.
const RELAYED: usize = 2;
const THIN: (usize, f64) = (4, 400.0);

#[derive(Parser)]
struct Args {
    /// A name in scenarios/, with any of +stick, +thin (one uplink of 400 kbit/s), +routers and +relayed.
    #[arg(default_value = ROWS, value_delimiter = ',')]
    rows: Vec<String>,
    /// How much of each race is measured.
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u64).range(1..))]
    seconds: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The transports, and `bare` for peers that only send and receive.
    #[arg(long, default_value = "bare,udp,iroh,ice", value_delimiter = ',')]
    ways: Vec<Way>,
    /// Be this seat of the race in the current folder.
    #[arg(long, hide = true)]
    seat: Option<usize>,
}

fn main() -> Result<()> {
    let args = Args::parse();
    if let Some(index) = args.seat {
        skidline_terminal::log_if_asked();
        return seat::run(Seat::new(index).context("there is no such seat")?);
    }
    let rows = args.rows.iter().map(|row| Ok((row, races(row, &args)?)));
    let rows = rows.collect::<Result<Vec<_>>>()?;
    println!(
        "| row | way | upload, kbit/s | CPU, % of a core | of iroh's | stall, % (worst seat) | out of the relays, Mbit/s | their CPU, % |"
    );
    println!("|---|---|--:|--:|--:|--:|--:|--:|");
    let mut failures = 0;
    for (row, races) in rows {
        let outcomes = thread::scope(|scope| {
            let running = Vec::from_iter(races.iter().map(|race| scope.spawn(|| race.run())));
            Vec::from_iter(running.into_iter().map(|it| it.join().expect("a race panicked")))
        });
        let outcomes = || races.iter().zip(&outcomes);
        let iroh = outcomes().find(|(race, _)| race.way == Way::Iroh);
        let iroh = iroh.and_then(|(_, it)| it.as_ref().ok());
        for (race, outcome) in outcomes() {
            failures += usize::from(outcome.is_err());
            let cells = match outcome {
                Ok(figures) => cells(race, figures, iroh),
                Err(error) => format!("FAILED: {error:#}"),
            };
            println!("| {row} | {:?} | {cells} |", race.way);
        }
    }
    ensure!(failures == 0, "{failures} races failed");
    println!("\nEvery race ended with one verified result at all its seats, and nobody removed.");
    Ok(())
}

fn races(row: &str, args: &Args) -> Result<Vec<Race>> {
    let mut words = row.split('+');
    let file = Path::new("scenarios").join(words.next().unwrap_or_default()).with_extension("toml");
    let (mut scenario, mut symmetric) = (Scenario::load(&file)?, None);
    ensure!(scenario.players == 8 && scenario.faults.is_empty(), "{row} is no calm race of eight");
    scenario.seconds = (WARM_UP.as_secs() + args.seconds) as f64;
    for word in words {
        match word {
            "stick" => scenario.game.stick_bits = 16,
            "thin" => {
                let seat = Seat::new(THIN.0).expect("it is one of eight");
                let spec = SeatSpec { uplink_kbit: Some(THIN.1), ..scenario.seat(seat) };
                scenario.seats.retain(|it| it.seat != seat);
                scenario.seats.push(spec);
            }
            "routers" => symmetric = Some(0),
            "relayed" => symmetric = Some(RELAYED),
            _ => anyhow::bail!("+{word} is not known: see --help"),
        }
    }
    let ways = args.ways.iter().filter(|way| symmetric.is_none() || way.passes_routers());
    let (scenario, seed, seconds) = (scenario.to_toml(), args.seed, args.seconds);
    Ok(ways
        .map(|&way| Race { scenario: scenario.clone(), seed, seconds, way, symmetric })
        .collect())
}

fn cells(race: &Race, figures: &Figures, iroh: Option<&Figures>) -> String {
    let Figures { upload_kbit, cpu, stalls, relays_mbit, relays_cpu } = figures;
    let share = iroh.map(|it| format!("{:.0}%", 100.0 * cpu / it.cpu)).unwrap_or_default();
    let mut stall = String::new();
    if let Some(worst) = stalls.iter().copied().reduce(f64::max) {
        stall = format!("{:.2} ({worst:.2})", race::mean(stalls));
    }
    let relays = match race.symmetric {
        None => " | ".into(),
        Some(0) => format!("{relays_mbit:.3} | {relays_cpu:.1}"),
        Some(seats) => format!("{:.2} each | {relays_cpu:.1}", relays_mbit / seats as f64),
    };
    format!("{upload_kbit:.0} | {cpu:.2} | {share} | {stall} | {relays}")
}
