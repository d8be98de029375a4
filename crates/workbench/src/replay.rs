//! `skidline replay`: runs a race again from its signed inputs, and confirms its result.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use skidline_lab::record::{ROSTER_FILE, race_folders};
use skidline_net::{
    DataFolder, FileError, RosterFile, is_there, parse_replay, paths_in, read_text,
};
use skidline_sync::{
    Change, Frame, InvalidReplay, Outcome, RaceResult, Recording, Replay, Replayed, Roster, Rulings,
};
use skidline_terminal::{say, warn};

use crate::Playable;
use crate::verify::{describe, note_version, read_result};

#[derive(clap::Args)]
pub struct ReplayArgs {
    /// The folder of a race or of a peer's data, replay files, or a page's race.skid. All that they hold is merged.
    #[arg(required = true, value_name = "DIR | FILE.replay")]
    paths: Vec<PathBuf>,
    /// The roster of the race, which alone is trusted [default: that in a race.skid, roster.json beside the first replay, or a data folder's race.json]
    #[arg(long)]
    roster: Option<PathBuf>,
    /// The result to confirm [default: that in a race.skid, or a valid one beside any replay]
    #[arg(long)]
    result: Option<PathBuf>,
}

/// A race that its replays confirm.
pub struct Confirmed<G> {
    pub race: Replayed<G>,
    pub result: RaceResult,
    pub roster: Roster,
}

pub fn replay<G: Playable>(
    args: ReplayArgs,
    then: impl FnOnce(Confirmed<G>) -> Result<()>,
) -> Result<ExitCode> {
    let paths = args.paths.iter().map(|path| replay_paths(path));
    let paths = paths.collect::<Result<Vec<_>>>()?.concat();
    // First, because the roster is sought beside them.
    let mut within = Within::default();
    let files = paths.iter().map(|path| read_replay(path, &mut within));
    let files = files.collect::<Result<Vec<_>>>()?;
    let folder = folder_of(&paths[0]);
    let (data, mut beside) = (DataFolder::new(folder), folder.join(ROSTER_FILE));
    let is_there = |path: &Path| is_there(path).map_err(FileError::about("file", path));
    if !is_there(&beside)? && RosterFile::read(&data.owner_path()).is_ok() {
        beside = data.owner_path();
    }
    let roster = match (args.roster, within.roster) {
        (None, Some(roster)) => roster,
        (given, _) => RosterFile::read(&given.unwrap_or(beside))?.roster,
    };
    let result = match args.result.map(|it| read_result(&it)).transpose()?.or(within.result) {
        Some(result) => result,
        None => {
            let results = results_beside(&paths)?;
            if results.is_empty() {
                let rulings = rulings_beside(&paths)?;
                ensure!(!rulings.is_empty(), "{} holds no result", folder.display());
                return without_a_result::<G>(&rulings, &roster, &files, &paths);
            }
            first_valid(&results, &roster)?
        }
    };

    let race = match Replayed::check(&roster, &result, &files, G::from_rules) {
        Ok(race) => race,
        Err(problem) => {
            warn!("{}", complaint(&problem, &paths));
            return Ok(ExitCode::FAILURE);
        }
    };
    let (said, frames) = (describe(&race.statement), race.last - Frame::START);
    note_version(result.protocol());
    say!("confirmed: {said}");
    match race.statement.outcome {
        Outcome::Finished { .. } => {
            say!("{frames} frames of signed inputs lead to that frame, state and ranking");
            if let Some((frame, seat)) = race.fork {
                warn!("frame {frame}, seat {seat}: the seat signed two different inputs");
            }
        }
        Outcome::Void { .. } => {
            say!("the first {frames} frames are signed and undisputed");
            if race.statement.standings.as_ref().is_some_and(|it| it.frame > race.last) {
                warn!("its standings and charges are of a later frame, and are not confirmed");
            }
        }
    }
    for seat in race.unconfirmed_removals {
        warn!("the removal of seat {seat} is a quorum's word, and is not confirmed");
    }
    then(Confirmed { race, result, roster })?;
    Ok(ExitCode::SUCCESS)
}

/// The rulings that each replay's writer has saved, if any. A rival's replay may have been copied into the folder.
fn rulings_beside(paths: &[PathBuf]) -> Result<Vec<(usize, Rulings)>> {
    let mut found = Vec::new();
    for (file, replay) in paths.iter().enumerate() {
        let data = DataFolder::new(folder_of(replay));
        let (path, is_own) =
            (data.rulings_path(), data.replay_path().file_name() == replay.file_name());
        if is_own && is_there(&path).map_err(FileError::about("rulings", &path))? {
            let json = read_text(&path).map_err(FileError::about("rulings", &path))?;
            let rulings =
                serde_json::from_str(&json).map_err(FileError::about("rulings", &path))?;
            found.push((file, rulings));
        }
    }
    Ok(found)
}

/// For the folders of players whose race ended with no result. It goes by the one who saw most.
fn without_a_result<G: Playable>(
    rulings: &[(usize, Rulings)],
    roster: &Roster,
    files: &[Replay],
    paths: &[PathBuf],
) -> Result<ExitCode> {
    let height = rulings.iter().map(|it| it.1.height()).max();
    let mut races = Vec::new();
    for (own, rulings) in rulings.iter().filter(|it| Some(it.1.height()) == height) {
        let (mut files, mut paths) = (files.to_vec(), paths.to_vec());
        files.swap(0, *own);
        paths.swap(0, *own);
        match rulings.run(roster, &files, G::from_rules) {
            Ok(race) => races.push(race),
            Err(problem) => {
                warn!("{}", complaint(&problem, &paths));
                return Ok(ExitCode::FAILURE);
            }
        }
    }
    let race = races.into_iter().max_by_key(|it| it.last).context("there are no rulings")?;
    say!(
        "no result: the signed inputs go as far as frame {}, and lead to state {}",
        race.last,
        race.hash
    );
    for (frame, seat, _, why) in race.changes.iter().filter(|it| it.2 == Change::Remove) {
        say!(
            "seat {seat} is removed from frame {frame}: {}",
            serde_json::json!(why).as_str().unwrap_or_default()
        );
    }
    Ok(ExitCode::SUCCESS)
}

fn complaint(problem: &InvalidReplay, paths: &[PathBuf]) -> String {
    match *problem {
        InvalidReplay::Forged { file, .. } | InvalidReplay::OtherRace { file } => {
            format!("rejected: {}: {problem}", paths[file].display())
        }
        InvalidReplay::Missing { .. } => {
            format!("incomplete: {problem}; if this peer was away then, add another's replay")
        }
        _ => format!("rejected: {problem}"),
    }
}

/// The replay files that `path` stands for: at least one.
fn replay_paths(path: &Path) -> Result<Vec<PathBuf>> {
    // If the disk does not say, reading it as a file says why.
    if !path.metadata().is_ok_and(|it| it.is_dir()) {
        return Ok(vec![path.into()]);
    }
    let folder = match race_folders(path).as_deref() {
        Ok([race]) => race.clone(),
        Ok(races) => anyhow::bail!("{} holds {} races: name one", path.display(), races.len()),
        Err(_) => path.into(),
    };
    let paths = files_ending(&folder, ".replay")?;
    ensure!(!paths.is_empty(), "{} holds no .replay file", folder.display());
    Ok(paths)
}

fn folder_of(file: &Path) -> &Path {
    file.parent().filter(|it| *it != Path::new("")).unwrap_or(Path::new("."))
}

fn results_beside(paths: &[PathBuf]) -> Result<Vec<PathBuf>> {
    let mut folders = Vec::from_iter(paths.iter().map(|it| folder_of(it)));
    folders.dedup();
    let results = folders.iter().map(|it| files_ending(it, "result.json"));
    Ok(results.collect::<Result<Vec<_>>>()?.concat())
}

/// The first valid result. If none is valid, the first of all, to be rejected.
fn first_valid(paths: &[PathBuf], roster: &Roster) -> Result<RaceResult> {
    let mut results = paths.iter().filter_map(|path| read_result(path).ok());
    results.find(|result| result.verify(roster).is_ok()).map_or_else(|| read_result(&paths[0]), Ok)
}

fn files_ending(folder: &Path, suffix: &str) -> Result<Vec<PathBuf>> {
    let mut paths = paths_in(folder)?;
    paths.retain(|path| path.to_string_lossy().ends_with(suffix));
    Ok(paths)
}

/// The first roster and result that stand before the inputs of a file, as in one that the page has saved.
#[derive(Default)]
struct Within {
    roster: Option<Roster>,
    result: Option<RaceResult>,
}

fn read_replay(path: &Path, within: &mut Within) -> Result<Replay> {
    let bytes = fs::read(path).map_err(FileError::about("replay", path))?;
    // A folder's files may come from anyone, and must not bring a roster of their own.
    let Recording { roster, result, inputs } = match path.to_string_lossy().ends_with(".replay") {
        true => Recording { roster: None, result: None, inputs: &bytes },
        false => Recording::split(&bytes),
    };
    *within =
        Within { roster: within.roster.take().or(roster), result: within.result.take().or(result) };
    Ok(parse_replay(inputs).map_err(FileError::about("replay", path))?)
}
