//! What a player keeps of a league: one key for good, the league's pinned key, and a folder for each race.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use skidline_league_client::{Signed, save_call};
use skidline_net::{
    DataFolder, FileError, RosterFile, create_key, lock_folder, read_key, unless_stuck,
    write_durably,
};
use skidline_sync::{Bytes, PublicKey, Roster, SecretKey};

use crate::event::Tell;
use crate::{Error, Event};

/// An empty file: the race has ended for this seat, with a result or without.
const OVER: &str = "over";
const CALL: &str = "call.json";
/// A race that was called longer ago than this, and its own length, can't be running.
const SLACK: Duration = Duration::from_secs(120);
/// The rivals wait only for [`LOBBY_WAIT`](skidline_league_client::Call::LOBBY_WAIT), and the race has its own folder to look at. A slower write goes on behind.
const BEFORE_THE_START: Duration = Duration::from_secs(1);
/// How long to wait for the disk when no rival is waiting, and for the lock of a member that has just been killed or dropped.
const PATIENCE: Duration = Duration::from_secs(4);
const RETRY: Duration = Duration::from_millis(20);

pub struct Folder {
    /// That of the league's races.
    path: PathBuf,
    pub key: SecretKey,
    pub league: PublicKey,
    pub tell: Tell,
    _lock: File,
}

impl Folder {
    /// The league's key is the one `given`, or else that of last time, or else what `ask` says.
    pub fn open(
        data: &Path,
        url: &str,
        given: Option<PublicKey>,
        ask: impl FnOnce() -> Result<PublicKey, Error>,
        tell: Tell,
    ) -> Result<Folder, Error> {
        let began = Instant::now();
        let lock = loop {
            match lock_folder(data).map_err(FileError::about("data folder", data))? {
                Some(lock) => break lock,
                None if began.elapsed() < PATIENCE => std::thread::sleep(RETRY),
                None => return Err(Error::InUse),
            }
        };
        let key = data.join("player.key");
        let key = if key.exists() { read_key(&key) } else { create_key(&key) }?;
        let pin =
            data.join(format!("pin-{}", Bytes::<8>::of(url.trim_end_matches('/').as_bytes())));
        let pinned = skidline_net::read_text(&pin).ok().map(|it| it.trim().parse::<PublicKey>());
        let is_pinned = |league| matches!(pinned, Some(Ok(it)) if it == league);
        let league = match (given, &pinned) {
            (Some(league), _) | (None, &Some(Ok(league))) => league,
            (None, Some(Err(why))) => Err(io::Error::other(format!("{}: {why}", pin.display())))?,
            (None, None) => ask().inspect(|league| {
                tell(Event::Note(format!("From now on this league must have the key {league}")))
            })?,
        };
        // A full disk must keep nobody from rejoining, or from handing in what is saved.
        if !is_pinned(league)
            && let Err(error) = unless_stuck(PATIENCE, move || {
                write_durably(&pin, format!("{league}\n").as_bytes())
            })
        {
            tell(Event::Warning(format!("the league's key is not saved: {error}")));
        }
        Ok(Folder { path: data.join(format!("league-{league:?}")), key, league, tell, _lock: lock })
    }

    pub fn of(&self, race: &str) -> io::Result<PathBuf> {
        match race.chars().all(|it| it.is_ascii_alphanumeric()) {
            true => Ok(self.path.join(race)),
            false => Err(io::Error::other("the league gives its race an odd name")),
        }
    }

    /// Each race that this player has been called to, oldest first.
    pub fn races(&self) -> Vec<PathBuf> {
        let mut races = Vec::from_iter(
            fs::read_dir(&self.path).into_iter().flatten().flatten().map(|it| it.path()),
        );
        races.sort();
        races
    }

    pub fn last_if_it_has_no_result(&self) -> Option<String> {
        let path = self.path.clone();
        let look = move || {
            let last = fs::read_dir(path)?.flatten().map(|it| it.path()).max();
            Ok(last.filter(|it| !DataFolder::new(it).result_path().exists()))
        };
        let name = unless_stuck(BEFORE_THE_START, look).ok()??.file_name()?.to_str()?.to_owned();
        (name.len() <= 40 && name.chars().all(|it| it.is_ascii_hexdigit())).then_some(name)
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The call to a race that an earlier process was in when it crashed, if that may still be running.
    pub fn unfinished(&self) -> Option<Signed> {
        let path = self.races().pop().filter(|it| !it.join(OVER).exists())?.join(CALL);
        let signed: Signed = serde_json::from_slice(&fs::read(&path).ok()?).ok()?;
        let length = Duration::from_secs(
            signed.open::<skidline_league_client::Call>(&self.league)?.seconds.into(),
        );
        let age = path.metadata().ok()?.modified().ok()?.elapsed().unwrap_or_default();
        (age < 2 * length + SLACK).then_some(signed)
    }

    /// A disk that fails costs only a warning: the others are waiting.
    pub fn keep(&self, call: &Signed, roster: &Roster) -> io::Result<()> {
        let (folder, call) = (self.of(roster.race())?, call.clone());
        let roster = RosterFile { roster: roster.clone(), addresses: Vec::new() };
        let write = move || {
            fs::create_dir_all(&folder)?;
            roster.write(&folder.join("roster.json")).map_err(io::Error::other)?;
            save_call(&DataFolder::new(folder), &call).map_err(io::Error::other)
        };
        if let Err(error) = unless_stuck(BEFORE_THE_START, write) {
            (self.tell)(Event::Warning(format!(
                "the roster is not saved, so you can't rejoin after a crash: {error}"
            )));
        }
        Ok(())
    }

    /// The race has ended for this seat.
    pub fn close(&self, race: &str) {
        let path = self.path.join(race).join(OVER);
        if let Err(error) = unless_stuck(PATIENCE, move || fs::write(path, "")) {
            (self.tell)(Event::Warning(format!(
                "the note that this race is over is not saved: {error}"
            )));
        }
    }
}

#[cfg(all(test, unix))]
mod tests;
