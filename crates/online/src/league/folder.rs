//! What a player keeps of a league: one key for good, the league's pinned key, and a folder for each race.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use skidline_league_client::{Signed, save_call};
use skidline_net::{DataFolder, RosterFile, create_key, read_key, unless_stuck, write_durably};
use skidline_sync::{Bytes, PublicKey, Roster, SecretKey};
use skidline_terminal::{say, warn};

use crate::locker::{OVER, lock, on_disk};

const CALL: &str = "call.json";
/// A race that was called longer ago than this, and its own length, can't be running.
const SLACK: Duration = Duration::from_secs(120);
/// The rivals wait only for [`LOBBY_WAIT`](super::LOBBY_WAIT), and the race has its own folder to look at. A slower write goes on behind.
const BEFORE_THE_START: Duration = Duration::from_secs(1);

pub struct Folder {
    /// That of the league's races.
    path: PathBuf,
    pub key: SecretKey,
    pub league: PublicKey,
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
        let lock = lock(data).with_context(|| format!("data folder {}", data.display()))?;
        let lock =
            lock.context("another process is in a league with this key: give another --data")?;
        let key = data.join("player.key");
        let key = if key.exists() { read_key(&key) } else { create_key(&key) }?;
        let pin =
            data.join(format!("pin-{}", Bytes::<8>::of(url.trim_end_matches('/').as_bytes())));
        let pinned = skidline_net::read_text(&pin).ok().map(|it| it.trim().parse::<PublicKey>());
        let is_pinned = |league| matches!(pinned, Some(Ok(it)) if it == league);
        let league = match (given, &pinned) {
            (Some(league), _) | (None, &Some(Ok(league))) => league,
            (None, Some(Err(why))) => bail!("{}: {why}", pin.display()),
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
        Ok(Folder { path: data.join(format!("league-{league:?}")), key, league, _lock: lock })
    }

    pub fn of(&self, race: &str) -> Result<PathBuf> {
        ensure!(
            race.chars().all(|it| it.is_ascii_alphanumeric()),
            "the league gives its race an odd name"
        );
        Ok(self.path.join(race))
    }

    /// Each race that this player has been called to, oldest first.
    pub fn races(&self) -> Vec<PathBuf> {
        let mut races = Vec::from_iter(
            fs::read_dir(&self.path).into_iter().flatten().flatten().map(|it| it.path()),
        );
        races.sort();
        races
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
    pub fn keep(&self, call: &Signed, roster: &Roster) -> Result<()> {
        let (folder, call) = (self.of(roster.race())?, call.clone());
        let roster = RosterFile { roster: roster.clone(), addresses: Vec::new() };
        let write = move || {
            fs::create_dir_all(&folder)?;
            roster.write(&folder.join("roster.json"))?;
            anyhow::Ok(save_call(&DataFolder::new(folder), &call)?)
        };
        let write = || write().map_err(|error| std::io::Error::other(format!("{error:#}")));
        if let Err(error) = unless_stuck(BEFORE_THE_START, write) {
            warn!("warning: the roster is not saved, so you can't rejoin after a crash: {error}");
        }
        Ok(())
    }

    /// The race has ended for this seat.
    pub fn close(&self, race: &str) {
        let path = self.path.join(race).join(OVER);
        if let Err(error) = on_disk(move || Ok(fs::write(path, "")?)) {
            warn!("warning: the note that this race is over is not saved: {error}");
        }
    }
}

#[cfg(all(test, unix))]
mod tests;
