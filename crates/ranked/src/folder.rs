//! What a player keeps of a league: one key for good, the league's pinned key, and a folder for each race.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, io};

use skidline_league_client::{Call, Paper, PaperKind, Signed, save_call, save_call_again};
use skidline_net::{
    DataFolder, FileError, FolderLock, RosterFile, SeatLock, if_there, is_there, list_folder,
    read_key, read_or_create_key, read_text, unless_stuck, write_durably,
};
use skidline_sync::{Bytes, PublicKey, Roster, SecretKey};

use crate::event::Tell;
use crate::{Error, Event};

/// An empty file: the race has ended for this seat, with a result or without.
const OVER: &str = "over";
const KEY: &str = "player.key";
const CALL: &str = "call.json";
/// A race that was called longer ago than this, and its own length, can't be running.
const SLACK: Duration = Duration::from_secs(120);
/// The rivals wait only for [`LOBBY_WAIT`](Call::LOBBY_WAIT), and the race has its own folder to look at. A slower write goes on behind.
const BEFORE_THE_START: Duration = Duration::from_secs(1);
/// How long the disk has for the key, without which there is nothing to be done.
const OPENING: Duration = Duration::from_secs(30);
/// How long to wait for the disk when no rival is waiting, and for the lock of a member that has just been killed or dropped.
pub const PATIENCE: Duration = Duration::from_secs(4);
const RETRY: Duration = Duration::from_millis(20);

pub struct Folder {
    /// That of the league's races.
    path: PathBuf,
    pub key: SecretKey,
    pub league: PublicKey,
    /// The folder of each race that earlier processes were called to, oldest first.
    pub races: Vec<PathBuf>,
    pub tell: Tell,
    lock: FolderLock,
}

/// The last call that an earlier process had.
pub struct Latest {
    pub signed: Signed,
    /// Whether its race may still be running, with this seat in it.
    pub may_be_on: bool,
}

impl Folder {
    /// The league's key is the one `given`, or else that of last time, or else what `ask` says. If that gives up, so does this.
    pub fn open(
        data: &Path,
        url: &str,
        given: Option<PublicKey>,
        ask: impl FnOnce() -> Result<Option<PublicKey>, Error>,
        tell: Tell,
    ) -> Result<Option<Folder>, Error> {
        let pin =
            data.join(format!("pin-{}", Bytes::<8>::of(url.trim_end_matches('/').as_bytes())));
        let (began, mut may_be_frozen) = (Instant::now(), true);
        let lock = loop {
            if let Some(lock) = opening(data, FolderLock::take)? {
                break lock;
            } else if std::mem::take(&mut may_be_frozen)
                && let Some(folder) = Folder::of_a_frozen_racer(data, &pin, given, &tell)
            {
                return Ok(Some(folder));
            } else if began.elapsed() >= PATIENCE {
                return Err(Error::InUse);
            }
            std::thread::sleep(RETRY);
        };
        let key = opening(data, |it| Ok(read_or_create_key(&it.join(KEY))))??;
        let pinned = read_pin(&pin);
        let is_pinned = |league| matches!(pinned, Ok(Some(it)) if it == league);
        let league = match (given, &pinned) {
            (Some(league), _) | (None, &Ok(Some(league))) => league,
            (None, Err(why)) => Err(FileError::about("the league's pinned key", &pin)(why))?,
            (None, Ok(None)) => {
                let Some(league) = ask()? else { return Ok(None) };
                tell(Event::Note(format!("From now on this league must have the key {league}")));
                league
            }
        };
        // A full disk must keep nobody from rejoining, or from handing in what is saved.
        let write = move || write_durably(&pin, format!("{league}\n").as_bytes());
        if !is_pinned(league)
            && let Err(error) = unless_stuck(PATIENCE, write)
        {
            tell(Event::Warning(format!("the league's key is not saved: {error}")));
        }
        Ok(Some(Folder::read(data, key, league, lock, tell)?))
    }

    /// The folder that it was opened in, which all leagues share.
    pub fn data(&self) -> &Path {
        self.path.parent().unwrap_or(&self.path)
    }

    fn read(
        data: &Path,
        key: SecretKey,
        league: PublicKey,
        lock: FolderLock,
        tell: Tell,
    ) -> Result<Folder, FileError> {
        let path = data.join(format!("league-{league:?}"));
        let mut races = opening(&path, list_folder)?;
        races.retain(|it| it.file_name().and_then(|it| it.to_str()).is_some_and(is_a_races_name));
        Ok(Folder { path, key, league, races, tell, lock })
    }

    /// The system keeps the folder locked for it, so only its seat's lock can tell.
    fn of_a_frozen_racer(
        data: &Path,
        pin: &Path,
        given: Option<PublicKey>,
        tell: &Tell,
    ) -> Option<Folder> {
        let league = given.or_else(|| read_pin(pin).ok()?)?;
        let key = opening(data, |it| Ok(read_key(&it.join(KEY)))).ok()?.ok()?;
        let lock = opening(data, FolderLock::of_another).ok()?;
        let folder = Folder::read(data, key, league, lock, tell.clone()).ok()?;
        let Call { roster, .. } =
            folder.latest().filter(|it| it.may_be_on)?.signed.open(&league)?;
        let is_frozen = SeatLock::is_frozen(&roster, roster.seat_of(&folder.key.public())?);
        is_frozen.then_some(folder).inspect(|it| it.lock.take_when_free())
    }

    pub fn of(&self, race: &str) -> io::Result<PathBuf> {
        match is_a_races_name(race) {
            true => Ok(self.path.join(race)),
            false => Err(io::Error::other("the league gives its race an odd name")),
        }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn latest(&self) -> Option<Latest> {
        let (races, league, tell) = (self.races.clone(), self.league, self.tell.clone());
        let give_up = move |path: &Path, error| {
            let path = path.display();
            tell(Event::Warning(format!("you can't rejoin any race in {path}: {error}")));
            None
        };
        let instead = give_up.clone();
        let look =
            move |race: &PathBuf| called(race, &league).unwrap_or_else(|it| instead(race, it));
        // Nobody is called while it is in a race, so only the latest matters. The names say which that is
        // by the league's clock, and the files by this machine's. Either may have gone back.
        let latest = unless_stuck(OPENING, move || {
            let mut by_name = races.iter().rev().find_map(look);
            let saved = |race: &&PathBuf| race.join(CALL).metadata().ok()?.modified().ok();
            let by_time = || called(races.iter().max_by_key(saved)?, &league).ok()?;
            Ok(by_name.take_if(|it| it.may_be_on).or_else(by_time).or(by_name))
        });
        latest.unwrap_or_else(|it| give_up(&self.path, it))
    }

    /// Whether this player has a result of `race`, saved or not. `None` if the disk does not say.
    pub fn has_result(&self, race: &str) -> Option<bool> {
        let data = DataFolder::new(self.of(race).ok()?);
        if Paper::unsaved(&data, race).iter().any(|it| it.kind() == PaperKind::Result) {
            return Some(true);
        }
        unless_stuck(BEFORE_THE_START, move || is_there(&data.result_path())).ok()
    }

    /// A disk that fails costs only a warning: the others are waiting.
    pub fn keep(&self, call: &Signed, roster: &Roster) -> io::Result<()> {
        let (folder, call) = (self.of(roster.race())?, call.clone());
        let roster = RosterFile { roster: roster.clone(), addresses: Vec::new() };
        let write = move || {
            let made = fs::create_dir_all(&folder);
            let written = roster.write(&folder.join("roster.json"));
            // Whatever became of that, since it is then kept even if the disk refuses it.
            let saved = save_call(&DataFolder::new(folder), &call);
            made?;
            written.map_err(io::Error::other)?;
            saved.map_err(io::Error::other)
        };
        if let Err(error) = unless_stuck(BEFORE_THE_START, write) {
            self.warn(format!(
                "the roster is not saved, so you can't rejoin after a crash: {error}"
            ));
        }
        Ok(())
    }

    /// The race has ended for this seat.
    pub fn close(&self, race: &str) {
        // The outbox may be waiting for a league that hangs.
        if let Err(error) = save_call_again(&DataFolder::new(self.path.join(race)), race) {
            self.warn(format!("the league's call {error}"));
        }
        let path = self.path.join(race).join(OVER);
        if let Err(error) = unless_stuck(PATIENCE, move || fs::write(path, "")) {
            self.warn(format!("the note that this race is over is not saved: {error}"));
        }
    }

    fn warn(&self, text: String) {
        (self.tell)(Event::Warning(text));
    }
}

/// Work without which the folder is of no use.
fn opening<T: Send + 'static>(
    folder: &Path,
    work: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
) -> Result<T, FileError> {
    let its = folder.to_owned();
    unless_stuck(OPENING, move || work(&its)).map_err(FileError::about("data folder", folder))
}

fn read_pin(pin: &Path) -> io::Result<Option<PublicKey>> {
    let pin = pin.to_owned();
    let text = unless_stuck(OPENING, move || if_there(&pin, read_text(&pin)))?;
    text.map(|it| it.trim().parse().map_err(io::Error::other)).transpose()
}

fn is_a_races_name(name: &str) -> bool {
    name.chars().all(|it| it.is_ascii_alphanumeric())
}

/// The call to the race that this folder is named for.
fn called(race: &Path, league: &PublicKey) -> io::Result<Option<Latest>> {
    let (path, name) = (race.join(CALL), race.file_name().unwrap_or_default().to_string_lossy());
    let Some(json) = if_there(&path, fs::read(&path))? else { return Ok(None) };
    let signed: Signed = serde_json::from_slice(&json)?;
    let call = signed.open::<Call>(league).filter(|it| name.starts_with(it.roster.race()));
    let Some(call) = call else { return Ok(None) };
    let age = path.metadata()?.modified()?.elapsed().unwrap_or_default();
    // To rejoin a race that is over costs only time.
    let is_over = is_there(&race.join(OVER)).unwrap_or(false);
    let may_be_on = !is_over && age < 2 * Duration::from_secs(call.seconds.into()) + SLACK;
    Ok(Some(Latest { signed, may_be_on }))
}

#[cfg(all(test, unix))]
mod tests;
