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

/// Makes `folder` a record of the race with this roster, unless it is one of another race.
pub fn enter(roster: &Path, folder: &Path) -> Result<RosterFile> {
    let (file, kept) = (RosterFile::read(roster)?, folder.join(ROSTER_FILE));
    // One that can't be read was being written when the power went.
    let other = RosterFile::read(&kept).is_ok_and(|kept| kept.roster.race() != file.roster.race());
    ensure!(!other, "{} holds a race of another plan", folder.display());
    fs::create_dir_all(folder).map_err(FileError::about("folder", folder))?;
    file.write(&kept)?;
    Ok(file)
}

pub fn copy(from: &Path, to: &Path) -> Result<()> {
    // Reading it whole first is safe even if the two are one file.
    let bytes = fs::read(from).map_err(FileError::about("file", from))?;
    Ok(write_durably(to, &bytes).map_err(FileError::about("file", to))?)
}
