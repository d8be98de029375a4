//! Whether this machine's line had spikes in its last races. Nothing waits for it, and a record that is lost,
//! torn or old costs at most a few stalls, or 3 frames of lag for a few races.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use crate::DataFolder;
use crate::chore::Chore;
use crate::lookup::read_plain_file;

/// The file has one of these for each race, oldest first.
const SPIKY: u8 = b'x';
const CALM: u8 = b'.';
/// The races that are kept, and how many of them make a line spiky. One download in the house does not.
const KEPT: usize = 5;
const ENOUGH: usize = 2;

pub(crate) struct LineRecord {
    /// Until this race is noted.
    path: Option<PathBuf>,
    reading: Option<Chore<bool>>,
}

impl LineRecord {
    pub fn new(folder: &DataFolder) -> LineRecord {
        let path = folder.path().join("spikes.txt");
        let file = path.clone();
        LineRecord { path: Some(path), reading: Some(Chore::begin(move || Ok(is_spiky(&file)))) }
    }

    /// Whether the disk has just said that the line is spiky.
    pub fn poll_spiky(&mut self) -> bool {
        let Some(answer) = self.reading.as_ref().and_then(|it| it.wait(Duration::ZERO)) else {
            return false;
        };
        self.reading = None;
        answer.unwrap_or(false)
    }

    /// Notes this race, once, if it could tell.
    pub fn handle_ending(&mut self, had_spike: Option<bool>) {
        if let Some((path, had_spike)) = self.path.take().zip(had_spike) {
            Chore::begin(move || note(&path, had_spike));
        }
    }
}

fn races(path: &Path) -> Vec<u8> {
    let mut races = read_plain_file(path).ok().flatten().unwrap_or_default();
    races.retain(|it| [SPIKY, CALM].contains(it));
    races.split_off(races.len().saturating_sub(KEPT))
}

fn is_spiky(path: &Path) -> bool {
    races(path).iter().filter(|&&it| it == SPIKY).count() >= ENOUGH
}

fn note(path: &Path, had_spike: bool) -> std::io::Result<()> {
    // A power cut can leave zeros, and an editor a line's end. A file with anything else is somebody's own.
    let is_foreign = |it: &u8| ![SPIKY, CALM, 0].contains(it) && !it.is_ascii_whitespace();
    if read_plain_file(path)?.is_some_and(|it| it.iter().any(is_foreign)) {
        return Ok(());
    }
    let mut races = races(path);
    if !had_spike && !races.contains(&SPIKY) {
        return Ok(());
    }
    races.push(if had_spike { SPIKY } else { CALM });
    fs::write(path, races)
}

#[cfg(test)]
mod tests;
