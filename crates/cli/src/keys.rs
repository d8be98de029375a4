//! `skidline keygen` and `skidline roster`: what a race by hand needs first.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result};
use skidline_net::{RosterFile, create_key, fresh_life, keep_earlier};
use skidline_sync::Roster;
use skidline_terminal::say;

use crate::entry::{Entry, HOW_TO_ANNOUNCE};

#[derive(clap::Args)]
pub struct KeygenArgs {
    /// The file to make for the secret key. The public key is printed.
    file: PathBuf,
}

#[derive(clap::Args)]
pub struct RosterArgs {
    /// The players in seat order: each the line that its `peer --announce` has printed.
    #[arg(required = true, value_name = "KEY+LIFE[@ADDRESS]")]
    players: Vec<String>,
    /// The name of the race, never to be used twice with the same keys [default: random]
    #[arg(long)]
    race: Option<String>,
    /// The second of Unix time after which no peer helps to start the race.
    // It tells whoever waits for the result when a race that has not begun never will; nothing of that was measured.
    // It is off since it trusts each machine's clock. Set it in a matchmaker. See "One start" in `journal/roll.md`.
    #[arg(long, value_name = "UNIX_SECONDS")]
    start_by: Option<u64>,
    /// The same, in seconds from now.
    // Off, and to be set, as `start_by` is. See `journal/roll.md`.
    #[arg(long, value_name = "SECONDS", conflicts_with = "start_by")]
    start_within: Option<u32>,
    /// The build of the game that every peer must have.
    #[arg(long, default_value = skidline_kart::BUILD)]
    build: String,
    /// The file to write. One that is there is kept as NAME.earlier-N.
    #[arg(long, default_value = "roster.json")]
    out: PathBuf,
}

pub fn keygen(args: KeygenArgs) -> Result<ExitCode> {
    say!("{}", create_key(&args.file)?.public());
    Ok(ExitCode::SUCCESS)
}

pub fn roster(args: RosterArgs) -> Result<ExitCode> {
    let players = args.players.iter().enumerate();
    let entries = players.map(|(seat, text)| text.parse().with_context(|| format!("seat {seat}")));
    let entries: Vec<Entry> = entries.collect::<Result<_>>()?;
    let RosterFile { roster, addresses } = roster_of(args.race, &entries)?;
    let now = UNIX_EPOCH.elapsed()?.as_secs();
    let mut roster = roster.with_build(args.build);
    if let Some(deadline) = args.start_by.or(args.start_within.map(|it| now + u64::from(it))) {
        roster = roster.with_start_by(deadline);
    }
    // Without its roster, the last race's result proves nothing.
    keep_earlier(&args.out, |_| true).with_context(|| args.out.display().to_string())?;
    RosterFile { roster, addresses }.write(&args.out)?;
    Ok(ExitCode::SUCCESS)
}

/// The roster of a race with this name, or else a random one.
pub fn roster_of(race: Option<String>, entries: &[Entry]) -> Result<RosterFile> {
    let race = race.unwrap_or_else(|| format!("race-{}", fresh_life()));
    let keys = Vec::from_iter(entries.iter().map(|it| it.key));
    let life = |(seat, entry): (usize, &Entry)| {
        entry.life.with_context(|| format!("seat {seat} has no life. {HOW_TO_ANNOUNCE}"))
    };
    let lives = entries.iter().enumerate().map(life).collect::<Result<Vec<_>>>()?;
    let roster = Roster::new(race, &keys, &lives)?;
    Ok(RosterFile { roster, addresses: entries.iter().map(|it| it.address).collect() })
}
