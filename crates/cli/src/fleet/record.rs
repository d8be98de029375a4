//! A race's folder in a record, which `run` fills for one seat and `gather` for all.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use skidline_lab::record::{ROSTER_FILE, race_name};
use skidline_net::{FileError, RosterFile, write_durably};

/// Where a host's record has the entry that its peer in `race` announced.
pub fn entry_path(record: &Path, race: u16) -> PathBuf {
    record.join(race_name(race.into())).join("entry.txt")
}

/// Whether `folder` is a record of this race already. It is an error if it is one of another.
pub fn is_record_of(race: Option<&RosterFile>, folder: &Path) -> Result<bool> {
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
        file.write(&folder.join(ROSTER_FILE))?;
    }
    Ok(file)
}

pub fn copy(from: &Path, to: &Path) -> Result<()> {
    // Reading it whole first is safe even if the two are one file.
    let bytes = fs::read(from).map_err(FileError::about("file", from))?;
    Ok(write_durably(to, &bytes).map_err(FileError::about("file", to))?)
}
