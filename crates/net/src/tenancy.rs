//! One process's writes to a data folder that other processes, of any race, may be using too.
//!
//! The race that came last has the folder, and `race.json` says so. It moves the files of the one before to
//! `earlier-N/`, and a process of that race which is still alive goes on there. Nobody needs anybody else, since
//! any process may be stopped for good at any moment. Instead there are three rules.
//!
//! - A file is replaced only by a newer copy of itself, from the same seat. Anything else is moved to a new `earlier-N/`.
//! - A writer makes its partial file, and then checks that the folder is still its own. Whoever moves
//!   `race.json` then removes the partial files. So a late rename fails, and is tried again.
//!   A partial file that is a whole paper is copied first, since its writer may be dead.
//! - A mover opens a [`Door`], and then checks that the file is still one to move. A [`takeover`]
//!   shuts the doors. So a late move fails too.

mod door;
mod takeover;

use std::ffi::OsStr;
use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use skidline_sync::{
    Abandonment, Divergence, Footage, Frame, LateProof, RaceResult, Replay, Roster, Rulings,
};

use crate::data_folder::{Owner, is_receipt};
use crate::durable::{
    own_partial, sync_folder, sync_found, sync_name, write_durably, write_synced,
};
use crate::lookup::{is_plain_file, is_there, list_folder, read_plain_file};
use crate::{DataFolder, RaceFile, decode_text};
use door::Door;

/// How often a write begins again because the folder changed hands under it.
const TRIES: u32 = 8;
/// How long its second try waits for another writer. Each later one waits about twice as long.
const TURN: Duration = Duration::from_millis(250);

/// All of its methods wait for the disk. A clone is the same tenancy.
#[derive(Clone)]
pub(crate) struct Tenancy {
    folder: DataFolder,
    roster: Roster,
    /// Whether this process has had the folder. If so, any other owner came later.
    has_had_it: Arc<Mutex<bool>>,
}

/// What to do about a file that is in the place of a new one.
enum Found {
    Replace,
    /// It is as good as the new one.
    Keep,
    MoveAside,
}

impl Tenancy {
    pub fn new(folder: DataFolder, roster: &Roster) -> Tenancy {
        Tenancy { folder, roster: roster.clone(), has_had_it: Arc::default() }
    }

    /// Where this race's files are just now. The first call that succeeds takes the folder.
    pub fn home(&self) -> io::Result<DataFolder> {
        let mut has_had_it = self.has_had_it.lock().unwrap_or_else(PoisonError::into_inner);
        let own = Owner::of(&self.roster);
        self.folder.make()?;
        let mut owner = self.folder.owner()?;
        if owner.as_ref() != Some(&own)
            && (!*has_had_it || owner.is_none() && self.earlier()?.is_none())
        {
            owner = Some(takeover::take(&self.folder, owner, &self.roster)?);
        }
        *has_had_it = true;
        if owner == Some(own) {
            return Ok(self.folder.clone());
        }
        self.earlier()?.map_or_else(|| claim(make_earlier(&self.folder)?, &self.roster), Ok)
    }

    /// Where a later race has moved this one.
    fn earlier(&self) -> io::Result<Option<DataFolder>> {
        let own = Some(Owner::of(&self.roster));
        // If its label can't be read, a new folder is better than none.
        Ok(self.folder.with_earlier()?.into_iter().find(|it| it.owner().is_ok_and(|it| it == own)))
    }

    pub fn save_result(&self, result: &RaceResult) -> io::Result<()> {
        self.store(DataFolder::result_path, result.to_json().as_bytes(), |found| {
            match RaceResult::from_json(found) {
                Ok(it) if it.statement == result.statement && it.verify(&self.roster).is_ok() => {
                    Found::Keep
                }
                _ => Found::MoveAside,
            }
        })
    }

    /// Stores `record`, unless its seat has one there that reaches as far. A process that
    /// restarts into a race with no quorum may be handed the same evidence, but did not see who went.
    pub fn save_abandonment(&self, record: &Abandonment) -> io::Result<()> {
        self.save_record(DataFolder::abandonment_path, record)
    }

    pub fn save_holdup(&self, record: &Abandonment) -> io::Result<()> {
        self.save_record(DataFolder::holdup_path, record)
    }

    fn save_record(
        &self,
        path_in: fn(&DataFolder) -> PathBuf,
        record: &Abandonment,
    ) -> io::Result<()> {
        let signed = |it: &Abandonment| {
            it.verify(&self.roster).ok().map(|it| (it.account.seat, it.progress()))
        };
        self.store(path_in, record.to_json().as_bytes(), |found| {
            match (Abandonment::from_json(found).ok().as_ref().and_then(signed), signed(record)) {
                (Some(found), Some(new)) if found.0 == new.0 && found.1 >= new.1 => Found::Keep,
                (Some(found), Some(new)) if found.0 == new.0 => Found::Replace,
                _ => Found::MoveAside,
            }
        })
    }

    /// Stores `proof`, unless the one that is there convicts the same seats. One that convicts others is kept too.
    pub fn save_proof(&self, proof: &LateProof) -> io::Result<()> {
        let cheaters = |it: &LateProof| it.verify(&self.roster).ok();
        self.store(DataFolder::proof_path, proof.to_json().as_bytes(), |found| {
            match (LateProof::from_json(found).ok().as_ref().and_then(cheaters), cheaters(proof)) {
                (Some(found), Some(new)) if (new - found).is_empty() => Found::Keep,
                (Some(found), Some(new)) if (found - new).is_empty() => Found::Replace,
                _ => Found::MoveAside,
            }
        })
    }

    /// Stores `rulings`, unless as many are there. A race has one log, so the longer has all of the shorter.
    pub fn save_rulings(&self, rulings: &Rulings) -> io::Result<()> {
        self.store_rulings(DataFolder::rulings_path, rulings)
    }

    /// For when the result is saved, which has them all. It does no harm if they stay.
    pub fn forget_rulings(&self) {
        let _ = self.at_home(|home, _| fs::remove_file(home.rulings_path()).or(Ok(())));
    }

    fn store_rulings(
        &self,
        path_in: impl Fn(&DataFolder) -> PathBuf,
        rulings: &Rulings,
    ) -> io::Result<()> {
        self.store(path_in, &serde_json::to_vec(rulings)?, |found| {
            match serde_json::from_str::<Rulings>(found) {
                Ok(found) if found.height() >= rulings.height() => Found::Keep,
                Ok(_) => Found::Replace,
                Err(_) => Found::MoveAside,
            }
        })
    }

    pub fn save_divergence(&self, divergence: &Divergence) -> io::Result<()> {
        let save = |whose, state: &[u8]| self.save_diverged(divergence.frame, whose, state);
        save("own", &divergence.own)?;
        divergence.certified.iter().try_for_each(|state| save("certified", state))
    }

    pub fn save_footage(
        &self,
        frame: Frame,
        footage: &Footage,
        rulings: Option<Rulings>,
    ) -> io::Result<()> {
        self.save_diverged(frame, "footage", &footage.to_file())?;
        let path = |home: &DataFolder| home.divergence_path(frame, "rulings");
        rulings.iter().try_for_each(|it| self.store_rulings(path, it))
    }

    fn save_diverged(&self, frame: Frame, kind: &str, bytes: &[u8]) -> io::Result<()> {
        self.store(|home| home.divergence_path(frame, kind), bytes, |_| Found::MoveAside)
    }

    /// Opens the replay that begins with `first_lines`, to go on from any earlier process in the same race.
    pub fn open_replay(&self, first_lines: &[u8]) -> io::Result<File> {
        self.at_home(|home, _| {
            let path = home.replay_path();
            if let Some(found) = read_unless_empty(&path)? {
                let replays = Replay::parse(&found).ok().zip(Replay::parse(first_lines).ok());
                if !replays.is_some_and(|(found, new)| found.is_same_race(&new)) {
                    self.move_aside_from(home, &path)?;
                }
            }
            // An earlier process of this seat may only be paused, and write again. If the file is moved, this follows it.
            let file = File::options().append(true).create(true).open(&path)?;
            self.still_has(home)?;
            sync_folder(home.path()).map(|()| file)
        })
    }

    /// Opens the trace, to go on from any earlier process in the same race.
    pub fn open_trace(&self) -> io::Result<File> {
        self.at_home(|home, _| {
            let file = skidline_trace::open_if_a_trace(&home.trace_path())?;
            self.still_has(home).map(|()| file)
        })
    }

    /// Stores a file so that a power cut leaves all of it or none, and on return all of it.
    fn store(
        &self,
        path_in: impl Fn(&DataFolder) -> PathBuf,
        bytes: &[u8],
        judge: impl Fn(&str) -> Found,
    ) -> io::Result<()> {
        let judge = |found: &[u8]| match found == bytes {
            true => Found::Keep,
            false => judge(&decode_text(found).unwrap_or_default()),
        };
        self.at_home(|home, patience| {
            let path = path_in(home);
            let says_more = |found: &[u8]| match judge(found) {
                Found::Replace => false,
                // Two copies of a result differ only in who has signed.
                Found::Keep => found != bytes && path != home.result_path(),
                Found::MoveAside => true,
            };
            // The usual name is for one writer at a time, and spares the folder a file for each kill.
            let mut options = File::options();
            let turn =
                options.read(true).append(true).create(true).open(home.path().join("lock"))?;
            let partial = match locks_within(&turn, patience) {
                true => path.with_added_extension("partial"),
                false => own_partial(&path),
            };
            self.rescue(&partial, says_more)?;
            write_synced(&partial, bytes)?;
            // Another process of this race may have been stopped just before its rename. It must judge again.
            if is_there(&partial)? {
                let rivals = files(home, is_partial)?.into_iter();
                let name = path.as_os_str().as_encoded_bytes();
                let mut rivals = rivals.filter(|it| {
                    *it != partial && it.as_os_str().as_encoded_bytes().starts_with(name)
                });
                rivals.try_for_each(|it| {
                    self.rescue(&it, says_more)?;
                    unless_gone(fs::remove_file(it))
                })?;
            }
            match read_unless_empty(&path)?.map(|it| judge(&it)) {
                Some(Found::Keep) => {
                    self.still_has(home)?;
                    return unless_gone(fs::remove_file(partial)).and_then(|()| sync_found(&path));
                }
                Some(Found::MoveAside) => self.move_aside_from(home, &path)?,
                Some(Found::Replace) | None => {}
            }
            self.still_has(home)?;
            fs::rename(partial, &path)?;
            sync_name(&path)
        })
    }

    /// Does `work` in this race's home, and again if a newcomer has taken that away.
    /// From then on it is given time to wait for its turn, or two writers could undo each other at every try.
    fn at_home<T>(&self, work: impl Fn(&DataFolder, Duration) -> io::Result<T>) -> io::Result<T> {
        let attempt = |nth: u32| self.home().and_then(|home| work(&home, TURN * ((1 << nth) - 1)));
        let is_final = |it: &io::Result<T>| !it.as_ref().is_err_and(is_gone);
        (0..TRIES - 1).map(attempt).find(is_final).unwrap_or_else(|| attempt(TRIES - 1))
    }

    fn still_has(&self, home: &DataFolder) -> io::Result<()> {
        match home.owner()? == Some(Owner::of(&self.roster)) {
            true => Ok(()),
            false => Err(io::Error::new(io::ErrorKind::NotFound, "another race has the folder")),
        }
    }

    fn move_aside_from(&self, home: &DataFolder, file: &Path) -> io::Result<()> {
        let door = Door::open(&self.folder)?;
        // If not, the file is a newcomer's, and in its place.
        self.still_has(home)?;
        let aside = make_earlier(&door.top)?;
        door.pass(file, &aside)?;
        sync_folder(aside.path())
    }

    /// The same as [`rescue`], to a new `earlier-N/`.
    fn rescue(&self, partial: &Path, is_wanted: impl Fn(&[u8]) -> bool) -> io::Result<()> {
        rescue(&self.folder, partial, || make_earlier(&self.folder), is_wanted)
    }
}

/// Copies a `partial` file that is a whole paper, and `is_wanted`, to `aside`, unless `top` has it somewhere.
fn rescue(
    top: &DataFolder,
    partial: &Path,
    aside: impl FnOnce() -> io::Result<DataFolder>,
    is_wanted: impl Fn(&[u8]) -> bool,
) -> io::Result<()> {
    let Some(kind) = RaceFile::of(partial).filter(|it| it.is_paper()) else { return Ok(()) };
    let is_whole = |it: &[u8]| serde_json::from_slice::<serde::de::IgnoredAny>(it).is_ok();
    let Some(paper) = read_plain_file(partial)?.filter(|it| is_whole(it) && is_wanted(it)) else {
        return Ok(());
    };
    let has_it = |it: &DataFolder| {
        read_plain_file(&it.path_of(kind)).is_ok_and(|it| it.as_ref() == Some(&paper))
    };
    if top.with_earlier()?.iter().any(has_it) {
        return Ok(());
    }
    let aside = aside()?;
    write_durably(&aside.path().join(free_name(&aside, kind.name().as_ref())?), &paper)
}

fn locks_within(file: &File, patience: Duration) -> bool {
    let began = Instant::now();
    loop {
        match file.try_lock() {
            Err(TryLockError::WouldBlock) if began.elapsed() < patience => {
                std::thread::sleep(TURN / 25)
            }
            locked => return locked.is_ok(),
        }
    }
}

fn make_earlier(top: &DataFolder) -> io::Result<DataFolder> {
    let mut number = 0;
    loop {
        number += 1;
        let folder = top.earlier(number);
        match fs::create_dir(folder.path()) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
            made => return made.map(|()| folder),
        }
    }
}

/// The plain files in `folder` that have such a name.
fn files(folder: &DataFolder, has_name: fn(&Path) -> bool) -> io::Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for path in list_folder(folder.path())? {
        if has_name(&path) && is_plain_file(&path)? {
            files.push(path);
        }
    }
    Ok(files)
}

fn is_of_a_race(path: &Path) -> bool {
    match RaceFile::of(path) {
        _ if is_receipt(path) => true,
        Some(RaceFile::Divergence) => !is_partial(path),
        kind => kind.is_some_and(|it| path.ends_with(it.name())),
    }
}

fn is_partial(path: &Path) -> bool {
    RaceFile::of(path).is_some() && path.extension().is_some_and(|it| it == "partial")
}

fn claim(folder: DataFolder, roster: &Roster) -> io::Result<DataFolder> {
    write_durably(&folder.owner_path(), &label(roster)?).map(|()| folder)
}

/// What `race.json` says.
fn label(roster: &Roster) -> io::Result<Vec<u8>> {
    let mut json = serde_json::to_value(roster)?;
    json["tag"] = Owner::of(roster).tag.into();
    Ok(format!("{json}\n").into())
}

/// `name`, or a longer one if its writer has put a later copy in `folder` already.
fn free_name(folder: &DataFolder, name: &OsStr) -> io::Result<PathBuf> {
    let mut name = PathBuf::from(name);
    if is_there(&folder.path().join(&name))? {
        name.add_extension(crate::fresh_life().to_string());
    }
    Ok(name)
}

fn unless_gone(done: io::Result<()>) -> io::Result<()> {
    done.or_else(|error| if is_gone(&error) { Ok(()) } else { Err(error) })
}

fn is_gone(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::NotFound
}

/// A file that can't be read is an error, so that it is not overwritten.
fn read_unless_empty(path: &Path) -> io::Result<Option<Vec<u8>>> {
    Ok(read_plain_file(path)?.filter(|it| !it.is_empty()))
}

#[cfg(all(test, target_os = "linux"))]
pub(crate) mod interleavings;
#[cfg(test)]
mod tests;
