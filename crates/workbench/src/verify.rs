//! `skidline verify`: a result, checked against the roster and put in words.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Result;
use skidline_net::{FileError, RosterFile};
use skidline_sync::{Outcome, RaceResult, Seat, Standings, Statement};
use skidline_terminal::{say, warn};

#[derive(clap::Args)]
pub struct VerifyArgs {
    /// The result file.
    result: PathBuf,
    /// The roster of the race.
    #[arg(long)]
    roster: PathBuf,
}

pub fn verify(args: VerifyArgs) -> Result<ExitCode> {
    let roster = RosterFile::read(&args.roster)?.roster;
    let result = read_result(&args.result)?;
    match result.verify(&roster) {
        Ok(statement) => {
            say!("valid: {}; signed by {}", describe(&statement), list(result.signers()));
            say!("charged: {}", charges(&statement));
            if let Outcome::Void { .. } = statement.outcome {
                say!("standings: {}", standings(&statement));
            }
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

/// How long each seat made a quorum of the others wait.
fn charges(statement: &Statement) -> String {
    let charged = statement.charged.iter().enumerate().filter(|(_, refreshes)| **refreshes > 0);
    let each = Vec::from_iter(charged.map(|(seat, missed)| format!("{missed} to seat {seat}")));
    match each.is_empty() {
        true => "nobody".into(),
        false => format!("refreshes that the others missed, {}", each.join(", ")),
    }
}

fn standings(statement: &Statement) -> String {
    match &statement.standings {
        Some(Standings { frame, ranking, .. }) if !ranking.is_empty() => {
            format!("{}, as certified at frame {frame}", list(ranking.iter().copied()))
        }
        _ => "none were certified".into(),
    }
}

fn list(seats: impl IntoIterator<Item = Seat>) -> String {
    seats.into_iter().map(|seat| seat.to_string()).collect::<Vec<_>>().join(" ")
}
