//! A race's folder in a record, which `run` fills for one seat and `gather` for all.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use skidline_lab::record::{ROSTER_FILE, race_name};
use skidline_net::{FileError, RosterFile, keep_earlier, write_durably};
use skidline_sync::{Abandonment, LateProof, RaceResult, Replay, Roster};

/// Where a host's record has the entry that its peer in `race` announced.
pub fn entry_path(record: &Path, race: u16) -> PathBuf {
    record.join(race_name(race.into())).join("entry.txt")
}

/// Whether `folder` is a record of this race already. It is an error if it is one of another.
pub fn is_record_of(race: Option<&RosterFile>, folder: &Path) -> Result<bool> {
    // No disk keeps a peer from its race. One that can't be read is not written over either.
    let Ok(kept) = RosterFile::read(&folder.join(ROSTER_FILE)) else { return Ok(false) };
    let is_same = race.is_some_and(|it| it.roster.race() == kept.roster.race());
    ensure!(is_same, "{} holds a race of another plan", folder.display());
    Ok(true)
}

/// Makes `folder` a record of the race with this roster, unless it is one of another race.
pub fn enter(roster: &Path, folder: &Path) -> Result<RosterFile> {
    let file = RosterFile::read(roster)?;
    if !is_record_of(Some(&file), folder)? {
        fs::create_dir_all(folder).map_err(FileError::about("folder", folder))?;
        let path = folder.join(ROSTER_FILE);
        keep_earlier(&path, |_| true).map_err(FileError::about("roster", &path))?;
        file.write(&path)?;
    }
    Ok(file)
}

pub fn copy(from: &Path, to: &Path) -> Result<()> {
    // Reading it whole first is safe even if the two are one file.
    let bytes = fs::read(from).map_err(FileError::about("file", from))?;
    Ok(replace(to, &bytes)?)
}

/// Stores `bytes` at `path`. Anything else that was there is kept beside it.
pub fn replace(path: &Path, bytes: &[u8]) -> Result<(), FileError> {
    let stored =
        keep_earlier(path, |found| found != bytes).and_then(|()| write_durably(path, bytes));
    stored.map_err(FileError::about("file", path))
}

/// What to make of the file that a record has, and a new one. With `None` the first is kept beside the second.
pub type Merge = fn(&Roster, &[u8], &[u8]) -> Option<Vec<u8>>;

/// Puts a peer's file in the record, which may have the only copy of more: the data folder can be old, or new.
pub fn merge(from: &Path, to: &Path, roster: &Roster, how: Merge) -> Result<()> {
    let mut bytes = fs::read(from).map_err(FileError::about("file", from))?;
    let is_wanted = |found: &[u8]| {
        !bytes.starts_with(found) && how(roster, found, &bytes).map(|it| bytes = it).is_none()
    };
    let kept = keep_earlier(to, is_wanted).and_then(|()| write_durably(to, &bytes));
    Ok(kept.map_err(FileError::about("file", to))?)
}

/// One after the other, as a restarted peer writes them.
pub fn both_replays(_: &Roster, found: &[u8], new: &[u8]) -> Option<Vec<u8>> {
    if found.starts_with(new) || found.ends_with(new) {
        return Some(found.into());
    }
    let is_same = Replay::parse(found).ok()?.is_same_race(&Replay::parse(new).ok()?);
    is_same.then(|| [found, b"\n", new].concat())
}

pub fn further_record(roster: &Roster, found: &[u8], new: &[u8]) -> Option<Vec<u8>> {
    let progress = |json| {
        let record = Abandonment::from_json(&skidline_net::decode_text(json).ok()?).ok()?;
        Some(record.verify(roster).ok()?.progress())
    };
    Some(if progress(found)? >= progress(new)? { found } else { new }.into())
}

/// The one that convicts all whom the other does.
pub fn wider_proof(roster: &Roster, found: &[u8], new: &[u8]) -> Option<Vec<u8>> {
    let cheaters = |json| {
        LateProof::from_json(&skidline_net::decode_text(json).ok()?).ok()?.verify(roster).ok()
    };
    let both = cheaters(found)? | cheaters(new)?;
    [found, new].into_iter().find(|it| cheaters(it) == Some(both)).map(Into::into)
}

/// The one that is there, if they say the same. Only their signers can differ then.
pub fn same_result(roster: &Roster, found: &[u8], new: &[u8]) -> Option<Vec<u8>> {
    let statement = |json| {
        let result = RaceResult::from_json(&skidline_net::decode_text(json).ok()?).ok()?;
        result.verify(roster).is_ok().then_some(result.statement)
    };
    (statement(found)? == statement(new)?).then(|| found.into())
}
