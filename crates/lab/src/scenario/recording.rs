//! Recorded links, in Mahimahi's format.

use std::path::Path;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::record::BadFile;

/// A file in which each line is a millisecond at which [`Recording::BYTES`] may leave a queue.
///
/// Parsing a scenario gives only the name, so a race can be checked without the file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Recording {
    file: String,
    #[serde(skip)]
    chances_ms: Option<Arc<[u32]>>,
}

impl Recording {
    /// What one line lets through.
    pub const BYTES: u64 = 1504;

    pub(crate) fn made_up(file: String, chances_ms: Arc<[u32]>) -> Recording {
        Recording { file, chances_ms: Some(chances_ms) }
    }

    /// Saves it for the scenarios in `folder`.
    pub fn write(&self, folder: &Path) -> Result<(), BadFile> {
        let path = folder.join(&self.file);
        let text: String = self.chances_ms().iter().map(|ms| format!("{ms}\n")).collect();
        skidline_net::write_output(&path, text.as_bytes(), |_| false)
            .map_err(|error| BadFile::new(&path, error))
    }

    /// Its lines, in order. The last is above 0, and is the time after which they repeat.
    pub(crate) fn chances_ms(&self) -> Arc<[u32]> {
        self.chances_ms.clone().expect("a scenario with a recorded link is run from `load`")
    }

    pub(super) fn read(&mut self, folder: &Path) -> Result<(), String> {
        let path = folder.join(&self.file);
        let text = skidline_net::read_text(&path).map_err(|error| error.to_string());
        let chances = text.and_then(|text| parse(&text));
        self.chances_ms = Some(chances.map_err(|why| format!("{}: {why}", path.display()))?);
        Ok(())
    }
}

fn parse(text: &str) -> Result<Arc<[u32]>, String> {
    let lines = text.lines().map(str::trim).zip(1..).filter(|(line, _)| !line.is_empty());
    let millisecond = |(line, number): (&str, usize)| {
        line.parse().map_err(|_| format!("line {number} is not a number of milliseconds"))
    };
    let chances = lines.map(millisecond).collect::<Result<Arc<[u32]>, _>>()?;
    if !chances.is_sorted() {
        Err("its times go back".into())
    } else if chances.last().is_none_or(|&last| last == 0) {
        Err("it lasts no time".into())
    } else {
        Ok(chances)
    }
}
