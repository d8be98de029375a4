//! `roster.json`: who is in a race, and where to look for them.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::Path;

use serde::{Deserialize, Serialize};
use skidline_sync::{PerSeat, Roster, Seat};

use crate::{FileError, Route, read_text, write_durably};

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
        let text = read_text(path).map_err(FileError::about("roster", path))?;
        serde_json::from_str(&text).map_err(FileError::about("roster", path))
    }

    /// Writes it as JSON, all at once: a peer may be waiting for the file.
    pub fn write(&self, path: &Path) -> Result<(), FileError> {
        let json = serde_json::to_string_pretty(self).map_err(FileError::about("roster", path))?;
        write_durably(path, (json + "\n").as_bytes()).map_err(FileError::about("roster", path))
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
