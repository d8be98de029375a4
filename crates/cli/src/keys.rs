//! `keygen`, `roster` and `verify`: the commands about keys and what they sign.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use skidline_net::{FileError, RosterFile, create_key, fresh_life};
use skidline_sync::{Outcome, PublicKey, RaceResult, Roster, Seat, Statement};
use skidline_terminal::{say, warn};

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

#[derive(clap::Args)]
pub struct VerifyArgs {
    /// The result file.
    result: PathBuf,
    /// The roster of the race.
    #[arg(long)]
    roster: PathBuf,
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

pub fn verify(args: VerifyArgs) -> Result<ExitCode> {
    let roster = RosterFile::read(&args.roster)?.roster;
    let result = read_result(&args.result)?;
    match result.verify(&roster) {
        Ok(statement) => {
            say!("valid: {}; signed by {}", describe(&statement), list(result.signers()));
            Ok(ExitCode::SUCCESS)
        }
        Err(problem) => {
            warn!("invalid: {problem}");
            Ok(ExitCode::FAILURE)
        }
    }
}

pub fn read_result(path: &Path) -> Result<RaceResult> {
    let json = std::fs::read_to_string(path).map_err(FileError::about("result", path))?;
    Ok(RaceResult::from_json(&json).map_err(FileError::about("result", path))?)
}

/// A result in one line.
pub fn describe(statement: &Statement) -> String {
    let mut text = match &statement.outcome {
        Outcome::Finished { frame, ranking, .. } => {
            format!("finished at frame {frame}; ranking {}", list(ranking.iter().copied()))
        }
        Outcome::Void { cheater } => format!("void; seat {cheater} equivocated"),
    };
    if !statement.removed.is_empty() {
        text += &format!("; removed {}", list(statement.removed.iter().copied()));
    }
    text
}

fn list(seats: impl IntoIterator<Item = Seat>) -> String {
    seats.into_iter().map(|seat| seat.to_string()).collect::<Vec<_>>().join(" ")
}
