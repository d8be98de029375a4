//! `skidline verify`: a result, checked against the roster and put in words. Or two, held against each other.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Result;
use skidline_net::{FileError, RosterFile};
use skidline_sync::{Outcome, RaceResult, Roster, Seat, Standings, Statement};
use skidline_terminal::{say, warn};

#[derive(clap::Args)]
pub struct VerifyArgs {
    /// The result file.
    result: PathBuf,
    /// Another result of the same race. If the two conflict, the keys that provably signed for both are named.
    other: Option<PathBuf>,
    /// The roster of the race.
    #[arg(long)]
    roster: PathBuf,
}

pub fn verify(args: VerifyArgs) -> Result<ExitCode> {
    let roster = RosterFile::read(&args.roster)?.roster;
    let result = read_result(&args.result)?;
    if let Some(path) = &args.other {
        return compare([(&args.result, result), (path, read_result(path)?)], &roster);
    }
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

fn compare(files: [(&Path, RaceResult); 2], roster: &Roster) -> Result<ExitCode> {
    for (path, result) in &files {
        match result.verify(roster) {
            Ok(statement) => say!("{} says: {}", path.display(), describe(&statement)),
            Err(problem) => {
                warn!("invalid: {}: {problem}", path.display());
                return Ok(ExitCode::FAILURE);
            }
        }
    }
    let Some(conflict) = files[0].1.conflict(&files[1].1, roster)? else {
        say!("valid: the two agree");
        return Ok(ExitCode::SUCCESS);
    };
    say!("conflict: each is signed by a quorum, and their statements differ");
    let liars = conflict.voted_twice | conflict.endorsed_twice;
    for (seat, key) in liars.iter().filter_map(|seat| Some((seat, roster.key(seat)?))) {
        let lie = match [conflict.voted_twice, conflict.endorsed_twice].map(|it| it.contains(seat))
        {
            [true, true] => "voted for both in one round, and endorsed both",
            [true, false] => "voted for both in one round",
            [false, _] => "endorsed both",
        };
        say!("seat {seat}, key {key}: one process {lie}");
    }
    if liars.is_empty() {
        say!("no key is named: whoever signed for both may have restarted in between");
    }
    Ok(ExitCode::FAILURE)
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
