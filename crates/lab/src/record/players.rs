//! The record of a game's own race, from the data folders of as many of its players as are at hand.

use std::convert::Infallible;
use std::path::{Path, PathBuf};

use skidline_net::{DataFolder, is_there, list_folder};
use skidline_sync::{PerSeat, Roster};

use super::{BadFile, Record, json_line, read_abandonment, read_file, read_result, read_text};
use crate::trace::{self, Settings};

/// `folder` if it is a player's, or else those in it that are.
pub fn data_folders(folder: &Path) -> Result<Vec<PathBuf>, BadFile> {
    let is_one = |path: &Path| {
        let owner = DataFolder::new(path).owner_path();
        is_there(&owner).map_err(|error| BadFile::new(&owner, error))
    };
    if is_one(folder)? {
        return Ok(vec![folder.into()]);
    }
    let mut found = Vec::new();
    for path in list_folder(folder).map_err(|error| BadFile::new(folder, error))? {
        found.extend(is_one(&path)?.then_some(path));
    }
    Ok(found)
}

/// `None` if there are no `folders`.
pub fn read(folders: &[PathBuf]) -> Result<Option<Record>, BadFile> {
    let mut record = None;
    for folder in folders {
        let data = DataFolder::new(folder);
        let roster = read_text(&data.owner_path(), |text| serde_json::from_str::<Roster>(&text))?;
        let Some(roster) = roster else { continue };
        let record = record.get_or_insert_with(|| Record::new(roster.clone(), None));
        if json_line(&record.roster) != json_line(&roster) {
            let problem = format!(
                "is of another race than {}: a player's older races are in earlier-N/",
                folders[0].display()
            );
            return Err(BadFile::new(folder, problem));
        }
        let lines = read_file(&data.trace_path(), |it| trace::parse(&it))?.unwrap_or_default();
        let Some(Settings { seat, .. }) = Settings::of(&lines) else {
            return Err(BadFile::new(folder, "has no trace: race with `DataFolder::with_trace`"));
        };
        if !roster.seats().contains(seat) || !record.traces[seat].is_empty() {
            let problem = format!("is of seat {seat}, which another folder has or the race lacks");
            return Err(BadFile::new(folder, problem));
        }
        record.traces[seat] = lines;
        record.results[seat] = read_result(&data.result_path())?;
        record.proofs[seat] = read_text(&data.proof_path(), Ok::<_, Infallible>)?;
        record.abandonments.get_or_insert_with(PerSeat::default)[seat] =
            read_abandonment(&data.abandonment_path())?;
        record.replays.get_or_insert_with(PerSeat::default)[seat] =
            read_file(&data.replay_path(), Ok::<_, Infallible>)?.unwrap_or_default();
    }
    Ok(record)
}
