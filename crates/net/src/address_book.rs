//! Where rivals have moved to in this race, for the next process. Without it, one that is back on a new address
//! knows only the roster's. Nothing waits for it, and an address that is wrong or old costs only some probes.

use std::collections::BTreeMap;
use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use skidline_sync::{PerSeat, Roster, Seat};

use crate::DataFolder;
use crate::chore::Chore;
use crate::data_folder::Owner;
use crate::lookup::read_plain_file;

type Addresses = BTreeMap<Seat, SocketAddr>;

#[derive(Serialize, Deserialize)]
struct Book {
    /// As in `race.json`.
    tag: String,
    moved: Addresses,
}

pub(crate) struct AddressBook {
    path: PathBuf,
    tag: String,
    reading: Option<Chore<Addresses>>,
    writing: Option<Chore<()>>,
    /// From an earlier process, for seats that this one has yet to hear.
    recalled: Addresses,
    is_heard: PerSeat<bool>,
    known: PerSeat<Option<SocketAddr>>,
    unwritten: Addresses,
}

impl AddressBook {
    pub fn new(folder: &DataFolder, roster: &Roster) -> AddressBook {
        let (path, tag) = (folder.path().join("addresses.json"), Owner::of(roster).tag);
        let (file, own) = (path.clone(), tag.clone());
        let reading = Some(Chore::begin(move || Ok(read(&file, &own))));
        let (writing, recalled, is_heard, known, unwritten) = Default::default();
        AddressBook { path, tag, reading, writing, recalled, is_heard, known, unwritten }
    }

    pub fn handle_heard(&mut self, seat: Seat) {
        self.is_heard[seat] = true;
    }

    /// Takes the address at which the transport has `seat`, and gives another to try.
    pub fn locate(&mut self, seat: Seat, known: Option<SocketAddr>) -> Option<SocketAddr> {
        let before = std::mem::replace(&mut self.known[seat], known);
        if let Some(moved) = known.filter(|&it| before.is_some_and(|before| before != it)) {
            self.unwritten.insert(seat, moved);
        }
        self.recalled.get(&seat).copied().filter(|&it| !self.is_heard[seat] && Some(it) != known)
    }

    /// Takes in what the disk has answered, and gives it any news.
    pub fn poll(&mut self) {
        if let Some(answer) = self.reading.as_ref().and_then(|it| it.wait(Duration::ZERO)) {
            (self.reading, self.recalled) = (None, answer.unwrap_or_default());
        }
        self.writing.take_if(|it| it.wait(Duration::ZERO).is_some());
        if self.writing.is_none() && !self.unwritten.is_empty() {
            let (path, tag) = (self.path.clone(), self.tag.clone());
            let news = std::mem::take(&mut self.unwritten);
            self.writing = Some(Chore::begin(move || {
                let moved = read(&path, &tag).into_iter().chain(news).collect();
                fs::write(path, serde_json::to_vec(&Book { tag, moved })?)
            }));
        }
    }
}

fn read(path: &Path, tag: &str) -> Addresses {
    let json = read_plain_file(path).ok().flatten().unwrap_or_default();
    let book = serde_json::from_slice::<Book>(&json).ok();
    book.filter(|it| it.tag == tag).map(|it| it.moved).unwrap_or_default()
}
