//! Where rivals have moved to in this race, for the next process. Without it, one that is back on a new address
//! knows only the roster's. Nothing waits for it, and an address that is wrong or old costs only some probes.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use skidline_sync::{PerSeat, Roster, Seat};

use crate::DataFolder;
use crate::chore::Chore;
use crate::data_folder::Owner;
use crate::durable::write_durably;
use crate::lookup::read_plain_file;

type Addresses = BTreeMap<Seat, SocketAddr>;

/// How long a disk that has refused the book is left alone.
const RETRY: Duration = Duration::from_secs(1);

pub(crate) struct AddressBook {
    /// It has the race's tag in its name, so no other file is in its way.
    path: PathBuf,
    reading: Option<Chore<Addresses>>,
    writing: Option<Chore<()>>,
    /// From an earlier process, for seats that this one has yet to hear.
    recalled: Addresses,
    is_heard: PerSeat<bool>,
    /// What the transport last said of each seat. Its first word is the roster's, and no news.
    known: PerSeat<Option<Option<SocketAddr>>>,
    /// All that this process has seen, and when the disk is next to be given it.
    moves: Addresses,
    due: Option<Instant>,
}

impl AddressBook {
    pub fn new(folder: &DataFolder, roster: &Roster) -> AddressBook {
        let path = folder.path().join(format!("addresses-{}", Owner::of(roster).tag));
        let file = path.clone();
        let reading = Some(Chore::begin(move || Ok(read(&file))));
        let (writing, recalled, is_heard, known, moves, due) = Default::default();
        AddressBook { path, reading, writing, recalled, is_heard, known, moves, due }
    }

    pub fn handle_heard(&mut self, seat: Seat) {
        self.is_heard[seat] = true;
    }

    /// Takes the address at which the transport has `seat`, and gives another to try.
    pub fn locate(&mut self, seat: Seat, known: Option<SocketAddr>) -> Option<SocketAddr> {
        let before = self.known[seat].replace(known);
        if let Some(moved) = known.filter(|_| before.is_some_and(|it| it != known)) {
            self.moves.insert(seat, moved);
            self.due = Some(Instant::now());
        }
        self.recalled.get(&seat).copied().filter(|&it| !self.is_heard[seat] && Some(it) != known)
    }

    /// Takes in what the disk has answered, and gives it any news.
    pub fn poll(&mut self) {
        if let Some(answer) = self.reading.as_ref().and_then(|it| it.wait(Duration::ZERO)) {
            (self.reading, self.recalled) = (None, answer.unwrap_or_default());
        }
        if let Some(answer) = self.writing.as_ref().and_then(|it| it.wait(Duration::ZERO)) {
            self.writing = None;
            self.due = self.due.or(answer.is_err().then(|| Instant::now() + RETRY));
        }
        if self.writing.is_none() && self.due.take_if(|it| *it <= Instant::now()).is_some() {
            let (path, news) = (self.path.clone(), self.moves.clone());
            self.writing = Some(Chore::begin(move || {
                let moved = Addresses::from_iter(read(&path).into_iter().chain(news));
                write_durably(&path, &serde_json::to_vec(&moved)?)
            }));
        }
    }
}

fn read(path: &Path) -> Addresses {
    let json = read_plain_file(path).ok().flatten().unwrap_or_default();
    serde_json::from_slice(&json).unwrap_or_default()
}

#[cfg(test)]
mod tests;
