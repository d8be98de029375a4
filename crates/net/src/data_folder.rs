//! What a peer keeps on disk about one race.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use skidline_sync::{Divergence, Hash, RaceResult, Roster, Statement};

use crate::FileError;

/// The folder where one peer keeps the result and the replay of one race, and a note that it has begun.
///
/// After a [`Divergence`] it also has `diverged-FRAME.own` and `diverged-FRAME.certified`.
#[derive(Clone, Debug)]
pub struct DataFolder(PathBuf);

impl DataFolder {
    /// Opens the folder, making it if need be.
    pub fn open(path: &Path) -> Result<DataFolder, FileError> {
        fs::create_dir_all(path).map_err(FileError::about("data folder", path))?;
        Ok(DataFolder(path.into()))
    }

    /// Where the result is, or will be.
    pub fn result_path(&self) -> PathBuf {
        self.0.join("result.json")
    }

    /// Where the [replay](skidline_sync::Replay) is, or will be.
    pub fn replay_path(&self) -> PathBuf {
        self.0.join("inputs.replay")
    }

    /// The result that an earlier process saved, if it verifies.
    pub fn saved_result(&self, roster: &Roster) -> Option<Statement> {
        let json = fs::read_to_string(self.result_path()).ok()?;
        RaceResult::from_json(&json).ok()?.verify(roster).ok()
    }

    pub(crate) fn save_divergence(&self, divergence: &Divergence) -> io::Result<()> {
        let path = |whose| self.0.join(format!("diverged-{}.{whose}", divergence.frame));
        fs::write(path("own"), &divergence.own)?;
        divergence.certified.iter().try_for_each(|state| fs::write(path("certified"), state))
    }

    /// Stores the result so that a power cut leaves all of it or none, and on return all of it.
    pub(crate) fn save(&self, result: &RaceResult) -> io::Result<()> {
        let partial = self.0.join("result.json.partial");
        let mut file = File::create(&partial)?;
        file.write_all(result.to_json().as_bytes())?;
        file.sync_all()?;
        fs::rename(partial, self.result_path())?;
        self.sync()
    }

    /// An empty file that says that this race has begun. A folder may be used again for another.
    pub(crate) fn start_note_path(&self, roster: &Roster) -> PathBuf {
        let race = Hash::of(roster.race().as_bytes()).to_string();
        self.0.join(format!("begun-{}", &race[..16]))
    }

    /// Makes the names in the folder outlast a power cut.
    pub(crate) fn sync(&self) -> io::Result<()> {
        if cfg!(unix) {
            File::open(&self.0)?.sync_all()?;
            // Any folder above may be as new as this one. One that can't be synced is not ours.
            for above in self.0.canonicalize()?.ancestors().skip(1) {
                let _ = File::open(above).and_then(|folder| folder.sync_all());
            }
        }
        Ok(())
    }
}
