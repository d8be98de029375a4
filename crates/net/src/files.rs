//! What a peer keeps on disk: its key, the roster, and the result.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::fs::{self, File};
use std::io::{self, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use skidline_sync::{
    Bytes, Divergence, Hash, Life, PerSeat, RaceResult, Roster, Seat, SecretKey, Statement,
};

use crate::Route;

/// A file that can't be used, and why, in one line. It never quotes a key.
#[derive(Debug, thiserror::Error)]
#[error("{what} {}: {problem}", path.display())]
pub struct FileError {
    what: &'static str,
    path: PathBuf,
    problem: String,
}

impl FileError {
    /// Makes the error for a problem with the `what` at `path`, in the shape that `map_err` takes.
    pub fn about<E: Display>(what: &'static str, path: &Path) -> impl Fn(E) -> FileError {
        move |problem| FileError { what, path: path.into(), problem: problem.to_string() }
    }
}

fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).expect("the system has no source of randomness");
    bytes
}

/// Draws the life of this process.
pub fn fresh_life() -> Life {
    Bytes(random())
}

/// Draws a key that is kept only in memory. A player who crashes can't rejoin without it.
pub fn fresh_key() -> SecretKey {
    SecretKey::from_seed(random())
}

/// Draws a key and stores its seed, as hex, in a new file that only its owner can read.
pub fn create_key(path: &Path) -> Result<SecretKey, FileError> {
    let key = fresh_key();
    let mut options = File::options();
    #[cfg(unix)]
    std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
    let write = |mut file: File| {
        writeln!(file, "{}", Bytes(key.expose_seed()))?;
        file.sync_all()
    };
    let written = options.write(true).create_new(true).open(path).and_then(write);
    written.map_err(FileError::about("key file", path))?;
    Ok(key)
}

/// Reads a key that [`create_key`] stored.
pub fn read_key(path: &Path) -> Result<SecretKey, FileError> {
    let text = fs::read_to_string(path).map_err(FileError::about("key file", path))?;
    let seed: Bytes<32> = text.trim().parse().map_err(FileError::about("key file", path))?;
    Ok(SecretKey::from_seed(seed.0))
}

/// A roster, and where its seats can be reached at first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RosterFile {
    /// The race and the keys.
    #[serde(flatten)]
    pub roster: Roster,
    /// In seat order, `null` where unknown. Only hints: the keys say who is who.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub addresses: Vec<Option<SocketAddr>>,
}

impl RosterFile {
    /// Reads it from JSON.
    pub fn read(path: &Path) -> Result<RosterFile, FileError> {
        let bytes = fs::read(path).map_err(FileError::about("roster", path))?;
        serde_json::from_slice(&bytes).map_err(FileError::about("roster", path))
    }

    /// Writes it as JSON.
    pub fn write(&self, path: &Path) -> Result<(), FileError> {
        let json = serde_json::to_string_pretty(self).map_err(FileError::about("roster", path))?;
        fs::write(path, json + "\n").map_err(FileError::about("roster", path))
    }

    /// The address of `seat`, if the file has one.
    pub fn address(&self, seat: Seat) -> Option<SocketAddr> {
        self.addresses.get(seat.index()).copied().flatten()
    }

    /// A route to each seat: through its proxy in `pinned` if it has one, or else to its address.
    pub fn routes(&self, pinned: &BTreeMap<Seat, SocketAddr>) -> PerSeat<Route> {
        PerSeat::from_fn(|seat| match (pinned.get(&seat), self.address(seat)) {
            (Some(&proxy), _) => Route::Pinned(proxy),
            (None, Some(address)) => Route::Roaming(address),
            (None, None) => Route::Unknown,
        })
    }
}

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

    /// The result that an earlier process saved, if it verifies. Nothing else on disk is trusted.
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
