//! `skidline verify`: a result, checked against the roster and put in words. Or two, held against each other.
//!
//! A record of abandonment is checked only if it is asked for, so that no script takes one for a result.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Result;
use skidline_net::{FileError, RosterFile};
use skidline_sync::{
    Abandoned, Abandonment, LateProof, Outcome, PROTOCOL_VERSION, RaceResult, Roster, Seat,
    Standings, Statement,
};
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
    /// The file is a record of abandonment. Without this, such a record is refused: it is no result.
    #[arg(long, conflicts_with = "other")]
    abandonment: bool,
    /// The file is a proof of cheating that came after the finish, such as proof.json in a data folder.
    #[arg(long, conflicts_with_all = ["other", "abandonment"])]
    proof: bool,
}

pub fn verify(args: VerifyArgs) -> Result<ExitCode> {
    let roster = RosterFile::read(&args.roster)?.roster;
    if args.abandonment {
        return verify_abandonment(&read_abandonment(&args.result)?, &roster);
    }
    if args.proof {
        return verify_proof(&read_proof(&args.result)?, &roster);
    }
    if read_proof(&args.result).is_ok() {
        let path = args.result.display();
        warn!("invalid: {path} is a proof of cheating, not a result. Check it with --proof");
        return Ok(ExitCode::FAILURE);
    }
    let is_record = |path: &&PathBuf| read_result(path).is_err() && read_abandonment(path).is_ok();
    if let Some(path) = [&args.result].into_iter().chain(&args.other).find(is_record) {
        let path = path.display();
        warn!(
            "invalid: {path} is a record of abandonment, not a result. Check it with --abandonment"
        );
        return Ok(ExitCode::FAILURE);
    }
    let result = read_result(&args.result)?;
    if let Some(path) = &args.other {
        return compare([(&args.result, result), (path, read_result(path)?)], &roster);
    }
    match result.verify(&roster) {
        Ok(statement) => {
            note_version(result.protocol());
            say!("valid: {}; signed by {}", describe(&statement), list(result.signers()));
            say!("charged: {}", charges(&statement));
            if let Outcome::Void { .. } = statement.outcome {
                say!("standings: {}", standings(statement.standings.as_ref()));
            }
            if !statement.order.is_empty() {
                let placed = statement.placings().into_iter().map(|(it, at)| format!("{at}. {it}"));
                say!("all racers: {}", Vec::from_iter(placed).join(", "));
            }
            if !statement.teams.is_empty() {
                say!("teams, in seat order: {}", list(&statement.teams));
            }
            if !statement.payload.is_empty() {
                say!(
                    "payload: {}",
                    String::from_iter(statement.payload.iter().map(|it| format!("{it:02x}")))
                );
            }
            say!("id: {}", result.id());
            // Leavers can shrink a race to one key. Each removed seat's place rests on the quorum that removed it.
            let (signers, seats) = (result.signers().len(), roster.seats().len());
            let members = seats - statement.removed.len();
            say!(
                "rests on: {signers} of {seats} keys, with {members} still in the race at the end"
            );
            Ok(ExitCode::SUCCESS)
        }
        Err(problem) => {
            warn!("invalid: {problem}");
            Ok(ExitCode::FAILURE)
        }
    }
}

/// An earlier version's rules were weaker, so whoever relies on the file should know.
pub fn note_version(protocol: u32) {
    if protocol != PROTOCOL_VERSION {
        warn!(
            "note: the race was of version {protocol} of the protocol, and is checked by its rules"
        );
    }
}

fn verify_abandonment(record: &Abandonment, roster: &Roster) -> Result<ExitCode> {
    let proved = match record.verify(roster) {
        Ok(proved) => proved,
        Err(problem) => {
            warn!("invalid: {problem}");
            return Ok(ExitCode::FAILURE);
        }
    };
    note_version(record.protocol());
    let Abandoned { starters, removed, ruled, cheater, account, .. } = &proved;
    say!(
        "abandoned: seat {} signed this. It is no result, and any result overrides it",
        account.seat
    );
    match starters.is_empty() {
        true => say!("proved: nothing, not even that the race began"),
        false => say!(
            "proved: begun by {}; standings: {}",
            list(*starters),
            standings(proved.standings.as_ref())
        ),
    }
    if !removed.is_empty() {
        say!("proved: removed {}", list(removed));
    }
    if let Some(Outcome::Finished { frame, ranking, .. }) = ruled {
        say!(
            "proved: a quorum voted for a finish at frame {frame}, with the ranking {}",
            list(ranking)
        );
    }
    cheater.inspect(|seat| say!("proved: seat {seat} equivocated"));
    let how = if account.left { "left" } else { "gave up waiting" };
    let company =
        if account.in_touch.is_empty() { "nobody".into() } else { list(account.in_touch) };
    say!("its word: it {how} at frame {}, in touch with {company}", account.frame);
    if account.dropped_out {
        say!("its word: it had been stopped, or had crashed");
    }
    for seat in roster.seats().without(account.seat) {
        match account.silent_ms[seat.index()] {
            Some(ms) => say!("its word: it last heard seat {seat} {:.1} s before", ms as f64 / 1e3),
            None => say!("its word: it never heard seat {seat}"),
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn verify_proof(proof: &LateProof, roster: &Roster) -> Result<ExitCode> {
    let cheaters = match proof.verify(roster).inspect(|_| note_version(proof.protocol())) {
        Ok(cheaters) => cheaters,
        Err(problem) => {
            warn!("invalid: {problem}");
            return Ok(ExitCode::FAILURE);
        }
    };
    for (seat, key) in cheaters.iter().filter_map(|seat| Some((seat, roster.key(seat)?))) {
        say!("proved: seat {seat}, key {key}, equivocated. That changes no result");
    }
    Ok(ExitCode::SUCCESS)
}

fn read_proof(path: &Path) -> Result<LateProof> {
    let json = skidline_net::read_text(path).map_err(FileError::about("proof", path))?;
    Ok(LateProof::from_json(&json).map_err(FileError::about("proof", path))?)
}

fn read_abandonment(path: &Path) -> Result<Abandonment> {
    let json = skidline_net::read_text(path).map_err(FileError::about("record", path))?;
    Ok(Abandonment::from_json(&json).map_err(FileError::about("record", path))?)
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
    let json = skidline_net::read_text(path).map_err(FileError::about("result", path))?;
    Ok(RaceResult::from_json(&json).map_err(FileError::about("result", path))?)
}

/// A result in one line.
pub fn describe(statement: &Statement) -> String {
    let mut text = match &statement.outcome {
        Outcome::Finished { frame, ranking, .. } => {
            format!("finished at frame {frame}; ranking {}", with_draws(ranking, &statement.places))
        }
        Outcome::Void { cheater } => format!("void; seat {cheater} equivocated"),
    };
    if !statement.removed.is_empty() {
        text += &format!("; removed {}", list(statement.removed.iter().copied()));
    }
    text
}

/// The seats in order, with `=` between those that drew.
fn with_draws(ranking: &[Seat], places: &[u8]) -> String {
    let place = |seat: &Seat| places.get(seat.index());
    let draws = ranking.chunk_by(|a, b| place(a).is_some() && place(a) == place(b));
    list(draws.map(|level| list(level).replace(' ', "=")))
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

fn standings(standings: Option<&Standings>) -> String {
    match standings {
        Some(Standings { frame, ranking, .. }) if !ranking.is_empty() => {
            format!("{}, as certified at frame {frame}", list(ranking.iter().copied()))
        }
        _ => "none were certified".into(),
    }
}

fn list(seats: impl IntoIterator<Item = impl ToString>) -> String {
    seats.into_iter().map(|seat| seat.to_string()).collect::<Vec<_>>().join(" ")
}
