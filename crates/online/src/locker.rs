//! A player's folder for one ticket: the key, and a [`Heat`] for each race.
//!
//! A process holds a lock on its folder, and the system lets go of it in a crash. So `join` finds
//! the seat that was lost, while two players on one machine never share a key.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use skidline_net::{FileError, RosterFile, create_key, read_key};
use skidline_sync::SecretKey;

use crate::card::Card;
use crate::ticket::Secret;

const HOST: &str = "host";
const HEAT: &str = "heat-";
const CARD: &str = "card";
/// An empty file: the race has ended for this seat, with a result or without.
const OVER: &str = "over";

#[derive(Clone, Copy, PartialEq)]
pub enum Role {
    Host,
    Guest,
    Bot,
}

pub struct Locker {
    folder: PathBuf,
    pub key: SecretKey,
    _lock: File,
}

/// One race, and the folder with its card, roster and result.
pub struct Heat {
    pub card: Card,
    pub folder: PathBuf,
}

impl Heat {
    pub fn is_over(&self) -> bool {
        self.folder.join(OVER).exists()
    }

    pub fn close(&self) -> Result<()> {
        Ok(fs::write(self.folder.join(OVER), "")
            .map_err(FileError::about("folder", &self.folder))?)
    }
}

impl Locker {
    /// Takes the first folder of this ticket that suits `role` and that no process has.
    pub fn open(data: &Path, secret: &Secret, role: Role) -> Result<Locker> {
        let race = data.join(secret.name());
        let numbered = |kind: &'static str| {
            (1..).map(move |n| format!("{kind}-{n}")).map(|name| race.join(name))
        };
        let host = Some(race.join(HOST));
        let candidates: Box<dyn Iterator<Item = PathBuf>> = match role {
            Role::Host => Box::new(host.into_iter()),
            Role::Bot => Box::new(numbered("bot").filter(|folder| last_heat(folder).is_none())),
            Role::Guest => {
                let earlier = numbered("guest").take_while(|folder| folder.exists());
                let earlier: Vec<_> = earlier.chain(host).collect();
                let racing = |folder: &PathBuf| {
                    last_heat(folder).is_some_and(|heat| !heat.join(OVER).exists())
                };
                Box::new(earlier.into_iter().filter(racing).chain(numbered("guest")))
            }
        };
        for folder in candidates {
            if let Some(lock) = lock(&folder).map_err(FileError::about("data folder", &folder))? {
                let key = folder.join("key");
                let key = if key.exists() { read_key(&key) } else { create_key(&key) }?;
                return Ok(Locker { folder, key, _lock: lock });
            }
        }
        anyhow::bail!("another process is hosting this race")
    }

    pub fn is_the_hosts(&self) -> bool {
        self.folder.ends_with(HOST)
    }

    /// The last race in which this or an earlier process got as far as the start.
    pub fn last_heat(&self) -> Result<Option<Heat>> {
        let Some(folder) = last_heat(&self.folder) else { return Ok(None) };
        let path = folder.join(CARD);
        let read = || anyhow::Ok(postcard::from_bytes(&fs::read(&path)?)?);
        Ok(Some(Heat { card: read().with_context(|| path.display().to_string())?, folder }))
    }

    /// Stores the next race's card, whole or not at all, and its roster for `skidline verify`.
    pub fn keep(&self, card: Card) -> Result<Heat> {
        let folder = self.folder.join(format!("{HEAT}{}", card.heat));
        ensure!(!folder.join(CARD).exists(), "the host offers a race that has been run");
        let roster = RosterFile { roster: card.roster()?, addresses: Vec::new() };
        let write = || {
            fs::create_dir_all(&folder)?;
            roster.write(&folder.join("roster.json"))?;
            let mut file = tempfile::NamedTempFile::new_in(&folder)?;
            file.write_all(&postcard::to_stdvec(&card)?)?;
            file.as_file().sync_all()?;
            file.persist(folder.join(CARD))?;
            // Windows can't sync a folder.
            if cfg!(unix) {
                [&folder, &self.folder].iter().try_for_each(|it| File::open(it)?.sync_all())?;
            }
            anyhow::Ok(())
        };
        write().with_context(|| format!("can't keep the card in {}", folder.display()))?;
        Ok(Heat { card, folder })
    }
}

/// The folder of the latest race in `locker` that has its card.
fn last_heat(locker: &Path) -> Option<PathBuf> {
    let number =
        |folder: &PathBuf| folder.file_name()?.to_str()?.strip_prefix(HEAT)?.parse::<u32>().ok();
    let folders = fs::read_dir(locker).ok()?.flatten().map(|entry| entry.path());
    folders.filter(|folder| folder.join(CARD).exists()).max_by_key(number)
}

fn lock(folder: &Path) -> io::Result<Option<File>> {
    fs::create_dir_all(folder)?;
    let file = File::create(folder.join("lock"))?;
    match file.try_lock() {
        Ok(()) => Ok(Some(file)),
        Err(TryLockError::WouldBlock) => Ok(None),
        Err(TryLockError::Error(error)) => Err(error),
    }
}
