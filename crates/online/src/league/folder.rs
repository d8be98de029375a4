//! What a player keeps of a league: one key for good, the league's pinned key, and a folder for each race.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use skidline_league_client::{Call, Signed, save_call, save_call_again};
use skidline_net::{
    DataFolder, FileError, RosterFile, SeatLock, if_there, is_there, list_folder, read_key,
    read_or_create_key, read_text, unless_stuck, write_durably,
};
use skidline_sync::{Bytes, PublicKey, Roster, SecretKey};
use skidline_terminal::{say, warn};

use crate::locker::{OVER, lock, lock_file, lock_when_free, on_disk, within};

const CALL: &str = "call.json";
/// A race that was called longer ago than this, and its own length, can't be running.
const SLACK: Duration = Duration::from_secs(120);
/// The rivals wait only for [`LOBBY_WAIT`](super::LOBBY_WAIT), and the race has its own folder to look at. A slower write goes on behind.
const BEFORE_THE_START: Duration = Duration::from_secs(1);
/// How long the disk has for the key, without which there is nothing to be done.
const OPENING: Duration = Duration::from_secs(30);

pub struct Folder {
    /// That of the league's races.
    path: PathBuf,
    pub key: SecretKey,
    pub league: PublicKey,
    /// The folder of each race that earlier processes were called to, oldest first.
    pub races: Vec<PathBuf>,
    _lock: File,
}

impl Folder {
    /// The league's key is the one `given`, or else that of last time, or else what `ask` says.
    pub fn open(
        data: &Path,
        url: &str,
        given: Option<PublicKey>,
        ask: impl FnOnce() -> Result<PublicKey>,
    ) -> Result<Folder> {
        let pin =
            data.join(format!("pin-{}", Bytes::<8>::of(url.trim_end_matches('/').as_bytes())));
        let (its, its_pin) = (data.to_owned(), pin.clone());
        let about_the_folder = || format!("data folder {}", data.display());
        let ((_lock, is_held), key, pinned) = within(OPENING, move || {
            let lock = lock(&its)?;
            let key = its.join("player.key");
            let key = if lock.is_some() { read_or_create_key(&key) } else { read_key(&key) }?;
            let pinned = if_there(&its_pin, read_text(&its_pin)).transpose();
            Ok((
                lock.map_or_else(|| lock_file(&its).map(|it| (it, false)), |it| Ok((it, true)))?,
                key,
                pinned.map(|text| text?.trim().parse::<PublicKey>().map_err(anyhow::Error::msg)),
            ))
        })
        .with_context(about_the_folder)?;
        let is_pinned = |league| matches!(pinned, Some(Ok(it)) if it == league);
        let league = match (given, &pinned) {
            (Some(league), _) | (None, &Some(Ok(league))) => league,
            (None, Some(Err(why))) => {
                bail!("the league's pinned key {} can't be read: {why}", pin.display())
            }
            (None, None) => ask()
                .inspect(|league| say!("From now on this league must have the key {league}"))?,
        };
        // A full disk must keep nobody from rejoining, or from handing in what is saved.
        if !is_pinned(league)
            && let Err(error) =
                on_disk(move || Ok(write_durably(&pin, format!("{league}\n").as_bytes())?))
        {
            warn!("warning: the league's key is not saved: {error}");
        }
        let path = data.join(format!("league-{league:?}"));
        let its = path.clone();
        let races = unless_stuck(OPENING, move || list_folder(&its));
        let mut races = races.map_err(FileError::about("data folder", &path))?;
        races.retain(|it| it.file_name().and_then(|it| it.to_str()).is_some_and(is_a_races_name));
        let folder = Folder { path, key, league, races, _lock };
        ensure!(
            is_held || folder.is_of_a_frozen_racer(),
            "another process is in a league with this key: give another --data"
        );
        if !is_held {
            lock_when_free(&folder._lock);
        }
        Ok(folder)
    }

    fn is_of_a_frozen_racer(&self) -> bool {
        let call = self.unfinished().and_then(|it| it.open::<Call>(&self.league));
        call.is_some_and(|Call { roster, .. }| {
            roster
                .seat_of(&self.key.public())
                .is_some_and(|seat| SeatLock::is_frozen(&roster, seat))
        })
    }

    pub fn of(&self, race: &str) -> Result<PathBuf> {
        ensure!(is_a_races_name(race), "the league gives its race an odd name");
        Ok(self.path.join(race))
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The call to a race that an earlier process was in when it crashed, if that may still be running.
    pub fn unfinished(&self) -> Option<Signed> {
        let (races, league) = (self.races.clone(), self.league);
        let give_up = |path: &Path, error| {
            warn!("warning: you can't rejoin any race in {}: {error}", path.display());
            None
        };
        let look =
            move |race: &PathBuf| called(race, &league).unwrap_or_else(|it| give_up(race, it));
        // Nobody is called while it is in a race, so only the latest matters. The names say which that is
        // by the league's clock, and the files by this machine's. Either may have gone back.
        let latest = unless_stuck(OPENING, move || {
            let by_name = races.iter().rev().find_map(look).filter(|&(_, may_be_on)| may_be_on);
            let saved = |race: &&PathBuf| race.join(CALL).metadata().ok()?.modified().ok();
            Ok(by_name.or_else(|| called(races.iter().max_by_key(saved)?, &league).ok()?))
        });
        let (signed, may_be_on) = latest.unwrap_or_else(|it| give_up(&self.path, it))?;
        may_be_on.then_some(signed)
    }

    /// A disk that fails costs only a warning: the others are waiting.
    pub fn keep(&self, call: &Signed, roster: &Roster) -> Result<()> {
        let (folder, call) = (self.of(roster.race())?, call.clone());
        let roster = RosterFile { roster: roster.clone(), addresses: Vec::new() };
        let write = move || {
            let made = fs::create_dir_all(&folder);
            let written = roster.write(&folder.join("roster.json"));
            // Whatever became of that, since it is then kept even if the disk refuses it.
            let saved = save_call(&DataFolder::new(folder), &call);
            made?;
            written?;
            anyhow::Ok(saved?)
        };
        let write = || write().map_err(|error| std::io::Error::other(format!("{error:#}")));
        if let Err(error) = unless_stuck(BEFORE_THE_START, write) {
            warn!("warning: the roster is not saved, so you can't rejoin after a crash: {error}");
        }
        Ok(())
    }

    /// The race has ended for this seat.
    pub fn close(&self, race: &str) {
        // The outbox may be waiting for a league that hangs.
        if let Err(error) = save_call_again(&DataFolder::new(self.path.join(race)), race) {
            warn!("warning: the league's call {error}");
        }
        let path = self.path.join(race).join(OVER);
        if let Err(error) = on_disk(move || Ok(fs::write(path, "")?)) {
            warn!("warning: the note that this race is over is not saved: {error}");
        }
    }
}

fn is_a_races_name(name: &str) -> bool {
    name.chars().all(|it| it.is_ascii_alphanumeric())
}

/// The call to the race that this folder is named for, and whether that may still be running with this seat in it.
fn called(race: &Path, league: &PublicKey) -> io::Result<Option<(Signed, bool)>> {
    let (path, name) = (race.join(CALL), race.file_name().unwrap_or_default().to_string_lossy());
    let Some(json) = if_there(&path, fs::read(&path))? else { return Ok(None) };
    let signed: Signed = serde_json::from_slice(&json)?;
    let call = signed.open::<Call>(league).filter(|it| name.starts_with(it.roster.race()));
    let Some(call) = call else { return Ok(None) };
    let age = path.metadata()?.modified()?.elapsed().unwrap_or_default();
    // To rejoin a race that is over costs only time.
    let is_over = is_there(&race.join(OVER)).unwrap_or(false);
    Ok(Some((signed, !is_over && age < 2 * Duration::from_secs(call.seconds.into()) + SLACK)))
}

#[cfg(all(test, unix))]
mod tests;
