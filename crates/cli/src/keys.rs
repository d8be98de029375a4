//! `skidline keygen` and `skidline roster`: what a race by hand needs first.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;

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
    RosterFile { roster: Roster::new(race, &keys)?, addresses }.write(&args.out)?;
    Ok(ExitCode::SUCCESS)
}

fn player(text: &str) -> Result<(PublicKey, Option<SocketAddr>)> {
    let (key, address) = text.split_once('@').map_or((text, None), |(key, at)| (key, Some(at)));
    let key = key.parse().map_err(anyhow::Error::msg).context("public key")?;
    Ok((key, address.map(str::parse).transpose()?))
}
