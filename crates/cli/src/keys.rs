//! `skidline keygen` and `skidline roster`: what a race by hand needs first.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result};
use skidline_net::{RosterFile, create_key, fresh_life};
use skidline_sync::{PublicKey, Roster};
use skidline_terminal::say;

#[derive(clap::Args)]
pub struct KeygenArgs {
    /// The file to make for the secret key. The public key is printed.
    file: PathBuf,
}

#[derive(clap::Args)]
pub struct RosterArgs {
    /// The players in seat order: each a public key, or KEY@IP:PORT.
    #[arg(required = true, value_name = "KEY[@ADDRESS]")]
    players: Vec<String>,
    /// The name of the race, never to be used twice with the same keys [default: random]
    #[arg(long)]
    race: Option<String>,
    /// The second of Unix time after which no peer helps to start the race.
    #[arg(long, value_name = "UNIX_SECONDS")]
    start_by: Option<u64>,
    /// The same, in seconds from now.
    #[arg(long, value_name = "SECONDS", conflicts_with = "start_by")]
    start_within: Option<u32>,
    /// The build of the game that every peer must have.
    #[arg(long, default_value = skidline_kart::BUILD)]
    build: String,
    /// The file to write.
    #[arg(long, default_value = "roster.json")]
    out: PathBuf,
}

pub fn keygen(args: KeygenArgs) -> Result<ExitCode> {
    say!("{}", create_key(&args.file)?.public());
    Ok(ExitCode::SUCCESS)
}

pub fn roster(args: RosterArgs) -> Result<ExitCode> {
    let players = args.players.iter().enumerate();
    let players = players.map(|(seat, text)| player(text).with_context(|| format!("seat {seat}")));
    let (keys, addresses): (Vec<_>, _) = players.collect::<Result<_>>()?;
    let race = args.race.unwrap_or_else(|| format!("race-{}", fresh_life()));
    let now = UNIX_EPOCH.elapsed()?.as_secs();
    let mut roster = Roster::new(race, &keys)?.with_build(args.build);
    if let Some(deadline) = args.start_by.or(args.start_within.map(|it| now + u64::from(it))) {
        roster = roster.with_start_by(deadline);
    }
    RosterFile { roster, addresses }.write(&args.out)?;
    Ok(ExitCode::SUCCESS)
}

fn player(text: &str) -> Result<(PublicKey, Option<SocketAddr>)> {
    let (key, address) = text.split_once('@').map_or((text, None), |(key, at)| (key, Some(at)));
    let key = key.parse().map_err(anyhow::Error::msg).context("public key")?;
    Ok((key, address.map(str::parse).transpose()?))
}
