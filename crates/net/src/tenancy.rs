//! One process's writes to a data folder that other processes, of any race, may be using too.
//!
//! The race that came last has the folder, and `race.json` says so. It moves the files of the one before to
//! `earlier-N/`, and a process of that race which is still alive goes on there. Nobody waits for anybody, since
//! any process may be stopped for good at any moment. Instead there are two rules.
//!
//! - A file is replaced only by a newer copy of itself. Anything else is moved to a new `earlier-N/`.
//! - A writer makes its partial file, and then checks that the folder is still its own. Whoever changes
//!   `race.json` then removes the partial files. So a late rename fails, and is tried again.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};

use skidline_sync::{Abandonment, Divergence, LateProof, RaceResult, Replay, Roster, Rulings};

use crate::data_folder::{
    ABANDONMENT, DIVERGED, Owner, PROOF, REPLAY, RESULT, RULINGS, read_plain_file,
};
use crate::durable::{
    own_partial, sync_folder, sync_found, sync_name, write_durably, write_synced,
};
use crate::{DataFolder, decode_text};

/// How often a write begins again because the folder changed hands under it.
const TRIES: usize = 8;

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
        let is_own = |it: &DataFolder| it.owner().is_ok_and(|it| it.as_ref() == Some(&own));
        let earlier = || self.folder.with_earlier().find(is_own);
        if owner.as_ref() != Some(&own) && (!*has_had_it || owner.is_none() && earlier().is_none())
        {
            self.clear()?;
            // If it has an owner again, that came while this process was stopped, and so later.
            owner = self.folder.owner()?;
            if owner.is_none() {
                claim(self.folder.clone(), &self.roster)?;
                self.remove_partials()?;
                owner = Some(own.clone());
            }
        }
        *has_had_it = true;
        match owner.as_ref() == Some(&own) {
            true => Ok(self.folder.clone()),
            false => earlier().map_or_else(|| claim(self.make_earlier()?, &self.roster), Ok),
        }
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

    /// Stores `record`, unless one of this race is there that reaches as far. A process that
    /// restarts into a race with no quorum may be handed the same evidence, but did not see who went.
    pub fn save_abandonment(&self, record: &Abandonment) -> io::Result<()> {
        let progress = |it: &Abandonment| it.verify(&self.roster).ok().map(|it| it.progress());
        self.store(DataFolder::abandonment_path, record.to_json().as_bytes(), |found| {
            match Abandonment::from_json(found).ok().as_ref().and_then(progress) {
                None => Found::MoveAside,
                found if found >= progress(record) => Found::Keep,
                Some(_) => Found::Replace,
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

    pub fn save_rulings(&self, rulings: &Rulings) -> io::Result<()> {
        self.store(DataFolder::rulings_path, &serde_json::to_vec(rulings)?, |_| Found::Replace)
    }

    pub fn save_divergence(&self, divergence: &Divergence) -> io::Result<()> {
        let save = |whose, state: &[u8]| {
            let path = |home: &DataFolder| home.divergence_path(divergence.frame, whose);
            self.store(path, state, |_| Found::Replace)
        };
        save("own", &divergence.own)?;
        divergence.certified.iter().try_for_each(|state| save("certified", state))
    }

    /// Opens the replay that begins with `first_lines`, to go on from any earlier process in the same race.
    pub fn open_replay(&self, first_lines: &[u8]) -> io::Result<File> {
        self.at_home(|home| {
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

    /// Stores a file so that a power cut leaves all of it or none, and on return all of it.
    fn store(
        &self,
        path_in: impl Fn(&DataFolder) -> PathBuf,
        bytes: &[u8],
        judge: impl Fn(&str) -> Found,
    ) -> io::Result<()> {
        self.at_home(|home| {
            let path = path_in(home);
            // The usual name is for one writer at a time, and spares the folder a file for each kill.
            let mut options = File::options();
            let turn =
                options.read(true).append(true).create(true).open(home.path().join("lock"))?;
            let partial = match turn.try_lock() {
                Ok(()) => path.with_added_extension("partial"),
                Err(_) => own_partial(&path),
            };
            write_synced(&partial, bytes)?;
            // Another process of this race may have been stopped just before its rename. It must judge again.
            if partial.exists() {
                let rivals = files(home, is_partial)?.into_iter();
                let mut rivals =
                    rivals.filter(|it| *it != partial && it.file_prefix() == path.file_prefix());
                rivals.try_for_each(|it| unless_gone(fs::remove_file(it)))?;
            }
            match read_unless_empty(&path)?.map(|it| judge(&decode_text(&it).unwrap_or_default())) {
                Some(Found::Keep) => {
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
    fn at_home<T>(&self, work: impl Fn(&DataFolder) -> io::Result<T>) -> io::Result<T> {
        let attempt = || self.home().and_then(|home| work(&home));
        let is_final = |it: &io::Result<T>| !it.as_ref().is_err_and(is_gone);
        (1..TRIES).map(|_| attempt()).find(is_final).unwrap_or_else(attempt)
    }

    fn still_has(&self, home: &DataFolder) -> io::Result<()> {
        match home.owner()? == Some(Owner::of(&self.roster)) {
            true => Ok(()),
            false => Err(io::Error::new(io::ErrorKind::NotFound, "another race has the folder")),
        }
    }

    fn move_aside_from(&self, home: &DataFolder, file: &Path) -> io::Result<()> {
        // If not, the file is a newcomer's, and in its place.
        self.still_has(home)?;
        let aside = self.make_earlier()?;
        move_to(&aside, file)?;
        sync_folder(aside.path())
    }

    /// Moves whatever race is in the folder to a new `earlier-N/`.
    fn clear(&self) -> io::Result<()> {
        if !self.folder.owner_path().is_file() && files(&self.folder, is_of_a_race)?.is_empty() {
            return Ok(());
        }
        let aside = self.make_earlier()?;
        move_to(&aside, &self.folder.owner_path())?;
        self.remove_partials()?;
        for file in files(&self.folder, is_of_a_race)? {
            // This process has been stopped, and the files are a later one's.
            if self.folder.owner_path().is_file() {
                break;
            }
            move_to(&aside, &file)?;
        }
        sync_folder(aside.path())
    }

    fn remove_partials(&self) -> io::Result<()> {
        files(&self.folder, is_partial)?.iter().try_for_each(|it| unless_gone(fs::remove_file(it)))
    }

    fn make_earlier(&self) -> io::Result<DataFolder> {
        let mut number = 0;
        loop {
            number += 1;
            let folder = self.folder.earlier(number);
            match fs::create_dir(folder.path()) {
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
                made => return made.map(|()| folder),
            }
        }
    }
}

/// The plain files in `folder` that have such a name.
fn files(folder: &DataFolder, has_name: fn(&str) -> bool) -> io::Result<Vec<PathBuf>> {
    let entries = fs::read_dir(folder.path())?.collect::<io::Result<Vec<_>>>()?;
    let named = entries.iter().filter(|it| it.file_name().to_str().is_some_and(has_name));
    Ok(named.map(fs::DirEntry::path).filter(|it| it.is_file()).collect())
}

fn is_of_a_race(name: &str) -> bool {
    // A league's receipt goes with the paper that it is for.
    [RESULT, ABANDONMENT, PROOF, REPLAY, RULINGS].contains(&name)
        || name.ends_with(".receipt.json")
        || name.starts_with(DIVERGED) && !is_partial(name)
}

fn is_partial(name: &str) -> bool {
    name.ends_with(".partial")
        && [RESULT, ABANDONMENT, PROOF, RULINGS, DIVERGED].iter().any(|it| name.starts_with(it))
}

fn claim(folder: DataFolder, roster: &Roster) -> io::Result<DataFolder> {
    let mut json = serde_json::to_value(roster)?;
    json["tag"] = Owner::of(roster).tag.into();
    write_durably(&folder.owner_path(), format!("{json}\n").as_bytes()).map(|()| folder)
}

/// Moves `file`, unless someone else has, or its writer has put a later one in `folder` already.
fn move_to(folder: &DataFolder, file: &Path) -> io::Result<()> {
    let mut to = folder.path().join(file.file_name().unwrap_or_default());
    if to.exists() {
        to.add_extension(crate::fresh_life().to_string());
    }
    unless_gone(fs::rename(file, to))
}

fn unless_gone(done: io::Result<()>) -> io::Result<()> {
    done.or_else(|error| if is_gone(&error) { Ok(()) } else { Err(error) })
}

fn is_gone(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::NotFound
}

/// A file that can't be read is an error, so that it is not overwritten.
fn read_unless_empty(path: &Path) -> io::Result<Option<Vec<u8>>> {
    match read_plain_file(path) {
        Err(error) if is_gone(&error) => Ok(None),
        read => Ok(Some(read?).filter(|it| !it.is_empty())),
    }
}

#[cfg(test)]
mod tests;
