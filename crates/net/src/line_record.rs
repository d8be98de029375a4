//! The record of one [`LineFlaw`] of this machine's line, in a file. Nothing waits for it.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use skidline_sync::LineFlaw;

use crate::DataFolder;
use crate::chore::Chore;
use crate::lookup::read_plain_file;

pub(crate) struct LineRecord {
    pub flaw: LineFlaw,
    /// Until this race is noted.
    path: Option<PathBuf>,
    reading: Option<Chore<bool>>,
}

impl LineRecord {
    pub fn new(folder: &DataFolder, flaw: LineFlaw) -> LineRecord {
        let path = folder.line_records().join(flaw.name()).with_extension("txt");
        let file = path.clone();
        let reading = Some(Chore::begin(move || Ok(is_expected(&file, flaw))));
        LineRecord { flaw, path: Some(path), reading }
    }

    /// Whether the disk has just said to expect the flaw.
    pub fn poll_expected(&mut self) -> bool {
        let Some(answer) = self.reading.as_ref().and_then(|it| it.wait(Duration::ZERO)) else {
            return false;
        };
        self.reading = None;
        answer.unwrap_or(false)
    }

    /// Notes this race, once, if it could tell.
    pub fn handle_ending(&mut self, had: Option<bool>) {
        if let Some((path, had)) = self.path.take().zip(had) {
            let flaw = self.flaw;
            Chore::begin(move || note(&path, flaw, had));
        }
    }
}

fn is_expected(path: &Path, flaw: LineFlaw) -> bool {
    flaw.is_expected(&read_plain_file(path).ok().flatten().unwrap_or_default())
}

fn note(path: &Path, flaw: LineFlaw, had: bool) -> std::io::Result<()> {
    let record = read_plain_file(path)?.unwrap_or_default();
    flaw.noted(&record, had).map_or(Ok(()), |record| fs::write(path, record))
}

#[cfg(test)]
mod tests;
