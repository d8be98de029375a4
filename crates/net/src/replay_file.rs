//! The replay file in a peer's data folder.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;

use skidline_sync::Replay;

/// Keeps its first error for later, because a full disk is no reason to drop out of a race.
pub(crate) struct ReplayFile {
    path: PathBuf,
    file: Option<File>,
    error: Option<io::Error>,
}

impl ReplayFile {
    pub fn new(path: PathBuf) -> ReplayFile {
        ReplayFile { path, file: None, error: None }
    }

    pub fn append(&mut self, lines: &[u8]) {
        if !lines.is_empty() && self.error.is_none() {
            self.error = self.open(lines).and_then(|file| file.write_all(lines)).err();
        }
    }

    pub fn sync(&mut self) {
        self.error = self.error.take().or(self.file.as_ref().and_then(|it| it.sync_data().err()));
    }

    pub fn check(&mut self) -> io::Result<()> {
        self.error.take().map_or(Ok(()), Err)
    }

    /// Goes on from an earlier process in the same race, and replaces anything else.
    fn open(&mut self, first_lines: &[u8]) -> io::Result<&mut File> {
        let file = match self.file.take() {
            Some(file) => file,
            None => {
                let earlier = Replay::parse(&fs::read(&self.path).unwrap_or_default());
                match (earlier, Replay::parse(first_lines)) {
                    (Ok(earlier), Ok(new)) if earlier.is_same_race(&new) => {
                        File::options().append(true).open(&self.path)?
                    }
                    _ => File::create(&self.path)?,
                }
            }
        };
        Ok(self.file.insert(file))
    }
}

#[cfg(test)]
mod tests;
