//! A player's folder for one ticket: the key, and a [`Heat`] for each race.
//!
//! A process holds a lock on its folder, and the system lets go of it in a crash. So `join` finds
//! the seat that was lost, while two players on one machine never share a key.
//! A disk that is stuck, full or read-only costs only that: the player is warned, and races.

use std::cmp::Reverse;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use skidline_lobby::{Card, Secret, label};
use skidline_net::{
    FileError, FolderLock, Launch, RosterFile, SeatLock, fresh_key, is_there, list_folder,
    read_key, read_or_create_key, unless_stuck,
};
use skidline_sync::{Config, SecretKey};
use skidline_terminal::warn;

use crate::hiding::NOTE;

const HOST: &str = "host";
const HEAT: &str = "heat-";
const CARD: &str = "card";
const NAME: &str = "name";
/// An empty file: the race has ended for this seat, with a result or without.
const OVER: &str = "over";
/// How long to wait for the disk. The other players wait twice as long for this one to start.
const PATIENCE: Duration = Duration::from_secs(4);
/// A seat is kept for 10 s, and may have last written its replay 2 s before it died.
const LATELY: Duration = Duration::from_secs(13);
/// Of two seats whose last writes are nearer than this, the first to die was still kept when the second did.
const TOGETHER: Duration = Duration::from_secs(8);
/// A killed process has usually let go of its folder by then.
const DYING: Duration = Duration::from_millis(200);
/// How often a lock is tried.
const RETRY: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, PartialEq)]
pub enum Role {
    Host,
    Guest,
    Bot,
}

pub struct Locker {
    folder: PathBuf,
    pub key: SecretKey,
    /// The last race in which this or an earlier process got as far as the start.
    last: Option<Heat>,
    lock: Option<FolderLock>,
    may_have_hidden: bool,
    /// The guests' folders that other processes had, with no race on, as this one was taken. It keeps them until it has a race of its own.
    passed_over: Vec<PathBuf>,
    /// Its name and that of another lost seat, if nothing says which of the two has come back.
    pub mistakable: Option<[String; 2]>,
}

/// One race, and the folder with its card, roster and result.
#[derive(Clone)]
pub struct Heat {
    pub card: Card,
    pub folder: PathBuf,
    pub is_over: bool,
}

impl Locker {
    /// Takes the first folder of this ticket that suits `role` and that no process has. A guest's `name` goes first.
    pub fn open(data: &Path, secret: &Secret, role: Role, name: Option<String>) -> Locker {
        let race = data.join(secret.name());
        Locker::take(race.clone(), role, name).unwrap_or_else(|error| {
            warn!("warning: your key is not saved, so you can't rejoin after a crash: {error}");
            let key = fresh_key();
            let folder = race.join(key.public().to_string());
            Locker {
                folder,
                key,
                last: None,
                lock: None,
                may_have_hidden: false,
                passed_over: Vec::new(),
                mistakable: None,
            }
        })
    }

    fn take(race: PathBuf, role: Role, name: Option<String>) -> io::Result<Locker> {
        if role == Role::Guest {
            // A new key is of no use to one who has a seat, so this is worth as long as the seat is kept.
            let (its, patience) = (race.clone(), Config::default().rejoin_window);
            let name = name.clone();
            if let Some(locker) = within(patience, move || Locker::of_a_lost_seat(&its, &name))? {
                return Ok(locker);
            }
        }
        on_disk(move || {
            match role {
                Role::Host => Locker::first_free([race.join(HOST)]),
                Role::Guest => {
                    let all = || numbered(&race, "guest").filter(|it| !is_anothers(it, &name));
                    let usual = name.clone().or_else(login);
                    let own = guests(&race).filter(|it| is_named(it, &usual));
                    let seats = racing(&race);
                    Ok(Locker::first_free(own.chain(all()))?.map(|it| {
                        let passed_over = all().take_while(|its| *its != it.folder);
                        let passed_over = passed_over.filter(|its| !seats.contains(its));
                        let found = Locker { passed_over: passed_over.collect(), ..it };
                        if name.is_none() {
                            found.or_another_of(guests(&race).collect())
                        } else {
                            found
                        }
                    }))
                }
                Role::Bot => Locker::first_free(
                    numbered(&race, "bot").filter(|it| !matches!(last_heat(it), Ok(Some(_)))),
                ),
            }?
            .context("another process is hosting this race")
        })
    }

    /// A process that has been killed holds its lock for a moment more. To wait for that costs a newcomer
    /// little, since no lobby is open while a race is on.
    fn of_a_lost_seat(race: &Path, name: &Option<String>) -> Result<Option<Locker>> {
        let (began, mut has_watched) = (Instant::now(), false);
        loop {
            let mut folders = racing(race);
            let has_own = folders.iter().any(|it| is_named(it, name));
            folders.retain(|it| if has_own { is_named(it, name) } else { !is_anothers(it, name) });
            let is_last_try = folders.is_empty() || began.elapsed() > PATIENCE;
            // Until then, a seat that fell silent a window before the latest is no stand-in for that.
            if !is_last_try {
                keep_the_recent(&mut folders);
            }
            let free = Locker::first_free(folders.clone())?;
            if free.is_none()
                && began.elapsed() > DYING
                && !std::mem::replace(&mut has_watched, true)
                && let Some(frozen) = folders.iter().cloned().find_map(Locker::of_a_frozen_process)
            {
                return Ok(Some(frozen));
            }
            match free {
                None if !is_last_try => std::thread::sleep(RETRY),
                Some(found) if name.is_none() => {
                    let since = last_written(&found.folder).and_then(|it| it.checked_sub(TOGETHER));
                    folders.retain(|it| last_written(it) > since);
                    return Ok(Some(found.or_another_of(folders)));
                }
                found => return Ok(found),
            }
        }
    }

    /// For one who gives no name. Of several that are free, only one that was given none either is taken unasked.
    fn or_another_of(self, mut folders: Vec<PathBuf>) -> Locker {
        let name = name_in(&self.folder);
        folders.retain(|it| is_anothers(it, &name));
        folders.sort_by_cached_key(|it| !is_named(it, &login()));
        if is_named(&self.folder, &login()) {
            return self;
        }
        match Locker::first_free(folders) {
            Ok(Some(other)) if is_named(&other.folder, &login()) => other,
            Ok(Some(other)) => {
                Locker { mistakable: name.zip(name_in(&other.folder)).map(Into::into), ..self }
            }
            Ok(None) | Err(_) => self,
        }
    }

    /// The system keeps the folder locked for it, so only its seat's lock can tell.
    fn of_a_frozen_process(folder: PathBuf) -> Option<Locker> {
        let locker = Locker::read(FolderLock::of_another(&folder).ok()?, folder).ok()?;
        let roster = locker.last.as_ref()?.card.roster().ok()?;
        let is_frozen = SeatLock::is_frozen(&roster, roster.seat_of(&locker.key.public())?);
        is_frozen
            .then_some(locker)
            .inspect(|it| it.lock.iter().for_each(FolderLock::take_when_free))
    }

    /// For a guest whom the race has started without. The process that had its key may only have been dying, with no card yet.
    pub fn of_a_dying_process(&self) -> Option<Locker> {
        let (folders, began) = (self.passed_over.clone(), Instant::now());
        let find = move || loop {
            match Locker::first_free(folders.clone())? {
                None if !folders.is_empty() && began.elapsed() < PATIENCE => {
                    std::thread::sleep(RETRY)
                }
                found => return Ok(found),
            }
        };
        within(2 * PATIENCE, find).ok()?
    }

    fn first_free(folders: impl IntoIterator<Item = PathBuf>) -> Result<Option<Locker>> {
        for folder in folders {
            if let Some(lock) =
                FolderLock::take(&folder).map_err(FileError::about("data folder", &folder))?
            {
                return Locker::read(lock, folder).map(Some);
            }
        }
        Ok(None)
    }

    fn read(lock: FolderLock, folder: PathBuf) -> Result<Locker> {
        let key = read_or_create_key(&folder.join("key"))?;
        let last = match last_heat(&folder) {
            // The host has the card, and `keep` looks it up by its name.
            Err(_) if !folder.ends_with(HOST) => None,
            last => last.map_err(FileError::about("data folder", &folder))?,
        };
        let last = last.map(Heat::read).transpose()?;
        let may_have_hidden =
            list_folder(&folder).map_or(true, |it| it.contains(&folder.join(NOTE)));
        let (lock, passed_over) = (Some(lock), Vec::new());
        Ok(Locker { folder, key, last, lock, may_have_hidden, passed_over, mistakable: None })
    }

    /// Call it before the key is bound. It fails if another process races with it, in whichever of the ticket's races.
    pub fn launch(&self) -> Result<Launch> {
        Ok(Launch::begin(self.key.clone(), b"ticket")?)
    }

    /// Its folder, unless the disk failed it.
    pub fn saved_in(&self) -> Option<&Path> {
        self.lock.is_some().then_some(&self.folder)
    }

    /// The name that is `given`, or else the one that this key has had, or else the login. It marks the folder as that player's.
    pub fn name(&self, given: Option<String>) -> Option<String> {
        let Some(folder) = self.saved_in().map(Path::to_owned) else { return given.or_else(login) };
        let name = given.clone();
        let stored = on_disk(move || {
            let (stored, path) = (name_in(&folder), folder.join(NAME));
            if let Some(name) =
                name.or(stored.clone()).or_else(login).filter(|it| Some(it) != stored.as_ref())
            {
                // The old name would make this another player's seat.
                write_whole(&path, name.as_bytes()).inspect_err(|_| _ = fs::remove_file(&path))?;
            }
            Ok(stored)
        });
        given.or(stored.ok().flatten()).or_else(login)
    }

    /// False if its folder had no note of hiding as the key was read. The disk need not be asked again.
    pub fn may_have_hidden(&self) -> bool {
        self.may_have_hidden
    }

    pub fn is_the_hosts(&self) -> bool {
        self.folder.ends_with(HOST)
    }

    pub fn last_heat(&self) -> Option<Heat> {
        self.last.clone()
    }

    /// Takes the card of the next race. It is over already if an earlier process said so, in a folder that could not be listed.
    pub fn keep(&mut self, card: Card) -> Result<Heat> {
        let is_new = self.last.as_ref().is_none_or(|last| last.card.heat < card.heat);
        ensure!(is_new, "the host offers a race that has been run");
        self.passed_over.clear();
        let roster = RosterFile { roster: card.roster()?, addresses: Vec::new() };
        let folder = self.folder.join(format!("{HEAT}{}", card.heat));
        let mut heat = Heat { card, folder, is_over: false };
        let its = heat.clone();
        let keep = move || match is_there(&its.folder.join(OVER))? {
            true => Ok(true),
            false => its.write(&roster).map(|()| false),
        };
        heat.is_over = on_disk(keep).unwrap_or_else(|error| {
            let folder = heat.folder.display();
            warn!(
                "warning: the roster is not saved, so you can't rejoin after a crash: {folder}: {error}"
            );
            false
        });
        Ok(self.last.insert(heat).clone())
    }

    /// The last race has ended for this seat.
    pub fn close(&mut self) {
        let Some(heat) = &mut self.last else { return };
        heat.is_over = true;
        let path = heat.folder.join(OVER);
        if let Err(error) = on_disk(move || Ok(fs::write(path, "")?)) {
            let folder = heat.folder.display();
            warn!("warning: the note that this race is over is not saved: {folder}: {error}");
        }
    }
}

impl Heat {
    fn read(folder: PathBuf) -> Result<Heat> {
        let path = folder.join(CARD);
        let read = || anyhow::Ok(postcard::from_bytes(&fs::read(&path)?)?);
        let card = read().with_context(|| path.display().to_string())?;
        Ok(Heat { card, is_over: is_known_to_be_over(&folder), folder })
    }

    /// Stores the card, whole or not at all, and the roster for `skidline verify`.
    fn write(&self, roster: &RosterFile) -> Result<()> {
        fs::create_dir_all(&self.folder)?;
        roster.write(&self.folder.join("roster.json"))?;
        write_whole(&self.folder.join(CARD), &postcard::to_stdvec(&self.card)?)?;
        // Windows can't sync a folder.
        if cfg!(unix) {
            File::open(self.folder.join("roster.json"))?.sync_all()?;
            self.folder.ancestors().take(2).try_for_each(|it| File::open(it)?.sync_all())?;
        }
        Ok(())
    }
}

/// A crash leaves the old contents or the new.
fn write_whole(path: &Path, bytes: &[u8]) -> Result<()> {
    let mut file = tempfile::NamedTempFile::new_in(path.parent().context("no folder")?)?;
    file.write_all(bytes)?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    Ok(())
}

pub fn on_disk<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> io::Result<T> {
    within(PATIENCE, work)
}

pub fn within<T: Send + 'static>(
    patience: Duration,
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> io::Result<T> {
    unless_stuck(patience, || work().map_err(|error| io::Error::other(format!("{error:#}"))))
}

fn numbered(race: &Path, kind: &str) -> impl Iterator<Item = PathBuf> {
    (1..).map(move |n| race.join(format!("{kind}-{n}")))
}

/// The guests' folders that the disk says are there.
fn guests(race: &Path) -> impl Iterator<Item = PathBuf> {
    numbered(race, "guest").take_while(|folder| is_there(folder).unwrap_or(false))
}

pub fn login() -> Option<String> {
    Some(std::env::var(if cfg!(windows) { "USERNAME" } else { "USER" }).unwrap_or_default())
}

/// The name of this folder's player. One that can't be read costs no seat.
fn name_in(locker: &Path) -> Option<String> {
    fs::read_to_string(locker.join(NAME)).ok().or_else(|| label_in(locker))
}

/// What its last card calls the player, whose name may not have been saved.
fn label_in(locker: &Path) -> Option<String> {
    let card = Heat::read(last_heat(locker).ok()??).ok()?.card;
    let key = read_key(&locker.join("key")).ok()?.public();
    Some(card.players.iter().find(|it| it.key == key)?.label())
}

fn is_named(locker: &Path, name: &Option<String>) -> bool {
    has_name(locker, name) == Some(true)
}

/// A folder with no name may be anybody's.
fn is_anothers(locker: &Path, name: &Option<String>) -> bool {
    has_name(locker, name) == Some(false)
}

fn has_name(locker: &Path, name: &Option<String>) -> Option<bool> {
    let name = name.as_ref()?;
    let saved = fs::read_to_string(locker.join(NAME)).ok().map(|it| it == *name);
    saved.or_else(|| Some(label_in(locker)? == label(name)))
}

/// If the disk does not say, the race is rejoined. That costs only time if it was over.
fn is_known_to_be_over(heat: &Path) -> bool {
    is_there(&heat.join(OVER)).unwrap_or(false)
}

/// The folders of people whose last race is known, and has not ended for them, the latest first.
fn racing(race: &Path) -> Vec<PathBuf> {
    let mut folders = Vec::from_iter(guests(race).chain([race.join(HOST)]));
    folders.retain(|it| matches!(last_heat(it), Ok(Some(heat)) if !is_known_to_be_over(&heat)));
    // A crash leaves no note, so a seat that died long ago looks as if it were racing too.
    folders.sort_by_cached_key(|folder| Reverse(last_written(folder)));
    folders
}

/// Keeps those that were written to at most [`LATELY`] before the first.
fn keep_the_recent(folders: &mut Vec<PathBuf>) {
    let since = folders.first().and_then(|it| last_written(it)?.checked_sub(LATELY));
    folders.retain(|it| last_written(it) >= since);
}

/// The folder of the latest race in `locker` that has its card.
fn last_heat(locker: &Path) -> io::Result<Option<PathBuf>> {
    let number =
        |folder: &PathBuf| folder.file_name()?.to_str()?.strip_prefix(HEAT)?.parse::<u32>().ok();
    let mut heats = list_folder(locker)?;
    heats.retain(|it| number(it).is_some());
    heats.sort_by_key(number);
    while let Some(heat) = heats.pop() {
        if is_there(&heat.join(CARD))? {
            return Ok(Some(heat));
        }
    }
    Ok(None)
}

/// When the latest race in `locker` last wrote a file, as it does to its replay for as long as it runs.
fn last_written(locker: &Path) -> Option<SystemTime> {
    let files = list_folder(&last_heat(locker).ok()??).ok()?;
    files.iter().filter_map(|file| file.metadata().ok()?.modified().ok()).max()
}

#[cfg(test)]
mod tests;
