//! What the folders of a race hold. A lab's has every seat's files, each with `seat-N.` before its name.

use std::fs;
use std::path::{Path, PathBuf};

use skidline_sync::{Footage, Frame, Replay, Roster, Rulings};

use super::{DesyncError, Witness};
use crate::data_folder::Owner;
use crate::lookup::read_plain_file;
use crate::{DataFolder, FileError, RaceFile, RosterFile, parse_replay, read_text};

pub struct Files {
    pub roster: Roster,
    /// The longest list that any folder has.
    pub rulings: Rulings,
    pub replays: Vec<Replay>,
    pub(super) witnesses: Vec<Witness>,
}

impl Files {
    pub fn read(folders: &[&Path]) -> Result<Files, DesyncError> {
        let first = folders.first().ok_or(DesyncError::NoFolder)?;
        let (rulings, replays, witnesses) = Default::default();
        let mut files = Files { roster: roster_in(first)?, rulings, replays, witnesses };
        for folder in folders {
            if Owner::of(&roster_in(folder)?) != Owner::of(&files.roster) {
                let problem = format!("it is of another race than {}", first.display());
                return Err(FileError::about("folder", folder)(problem).into());
            }
            paths_in(folder)?.iter().try_for_each(|path| files.take(folder, path))?;
        }
        if files.rulings.height() == 0 {
            let problem = "it has no result and no rulings of this version";
            return Err(FileError::about("folder", first)(problem).into());
        }
        Ok(files)
    }

    fn take(&mut self, folder: &Path, path: &Path) -> Result<(), FileError> {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        let read = || {
            let bytes = read_plain_file(path).map_err(FileError::about("file", path))?;
            bytes.ok_or_else(|| FileError::about("file", path)("it is not a plain file"))
        };
        if name.ends_with(".replay") {
            self.replays.push(parse_replay(&read()?).map_err(FileError::about("replay", path))?);
        } else if [RaceFile::Result.name(), RaceFile::Rulings.name(), ".rulings"]
            .iter()
            .any(|it| name.ends_with(it))
        {
            // A result has its rulings under the same name.
            let json = read_text(path).map_err(FileError::about("file", path))?;
            let rulings: Rulings =
                serde_json::from_str(&json).map_err(FileError::about("rulings in", path))?;
            if rulings.height() > self.rulings.height() {
                self.rulings = rulings;
            }
        } else if let Some((seat, rest)) = name.split_once(RaceFile::Divergence.name())
            && let Some((frame, kind)) = rest.split_once('.')
            && let Ok(frame) = frame.parse().map(Frame)
        {
            let owner = match seat.trim_end_matches('.') {
                "" => folder.display().to_string(),
                seat => folder.join(seat).display().to_string(),
            };
            match kind {
                "own" => self.add(&owner, frame, read()?),
                "certified" => self.add("the quorum", frame, read()?),
                "footage" => {
                    let unread = || FileError::about("footage", path)("it is damaged");
                    let footage = Footage::from_file(&read()?).ok_or_else(unread)?;
                    footage.states().for_each(|(at, state)| self.add(&owner, at, state));
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn add(&mut self, name: &str, frame: Frame, state: Vec<u8>) {
        match self.witnesses.iter_mut().find(|it| it.name == name) {
            Some(known) => drop(known.states.insert(frame, state)),
            None => {
                self.witnesses.push(Witness { name: name.into(), states: [(frame, state)].into() })
            }
        }
    }
}

fn roster_in(folder: &Path) -> Result<Roster, FileError> {
    let (own, labs) = (DataFolder::new(folder).owner_path(), folder.join("roster.json"));
    let paths = paths_in(folder)?;
    let has_own = paths.contains(&own);
    if !has_own && !paths.contains(&labs) {
        let problem = "it has no race.json or roster.json: name the folder of one race";
        return Err(FileError::about("folder", folder)(problem));
    }
    Ok(RosterFile::read(if has_own { &own } else { &labs })?.roster)
}

/// What a folder holds, in order, without the `._` file that a zip from macOS has beside each.
pub fn paths_in(folder: &Path) -> Result<Vec<PathBuf>, FileError> {
    let paths = fs::read_dir(folder).and_then(|all| all.map(|it| Ok(it?.path())).collect());
    let mut paths: Vec<PathBuf> = paths.map_err(FileError::about("folder", folder))?;
    paths.retain(|it| !it.file_name().unwrap_or_default().as_encoded_bytes().starts_with(b"._"));
    paths.sort();
    Ok(paths)
}
