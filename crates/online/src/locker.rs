//! A player's folder for one race: the key, the card, the roster and the result.
//!
//! A process holds a lock on its folder, and the system lets go of it in a crash. So `join` finds
//! the seat that was lost, while two players on one machine never share a key.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use skidline_net::{FileError, RosterFile, create_key, read_key};
use skidline_sync::SecretKey;

use crate::card::Card;
use crate::ticket::Secret;

const CARD: &str = "card";

#[derive(Clone, Copy, PartialEq)]
pub enum Role {
    Host,
    Guest,
    Bot,
}

pub struct Locker {
    pub folder: PathBuf,
    pub key: SecretKey,
    _lock: File,
}

impl Locker {
    /// Takes the first folder of this race that suits `role` and that no process has.
    pub fn open(data: &Path, secret: &Secret, role: Role) -> Result<Locker> {
        let race = data.join(secret.race());
        let numbered = |kind: &'static str| {
            (1..).map(move |n| format!("{kind}-{n}")).map(|name| race.join(name))
        };
        let host = Some(race.join("host"));
        let candidates: Box<dyn Iterator<Item = PathBuf>> = match role {
            Role::Host => Box::new(host.into_iter()),
            Role::Bot => Box::new(numbered("bot")),
            Role::Guest => {
                let earlier = numbered("guest").take_while(|folder| folder.exists());
                let seated = earlier.chain(host).filter(|folder| folder.join(CARD).exists());
                Box::new(seated.chain(numbered("guest")))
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

    /// The card, if an earlier process got as far as the start.
    pub fn card(&self) -> Result<Option<Card>> {
        let path = self.folder.join(CARD);
        let read = || anyhow::Ok(postcard::from_bytes(&fs::read(&path)?)?);
        path.exists().then(read).transpose().with_context(|| path.display().to_string())
    }

    /// Stores the card, whole or not at all, and its roster for `skidline verify`.
    pub fn keep(&self, card: &Card) -> Result<()> {
        RosterFile { roster: card.roster()?, addresses: Vec::new() }
            .write(&self.folder.join("roster.json"))?;
        let write = || {
            let mut file = tempfile::NamedTempFile::new_in(&self.folder)?;
            file.write_all(&postcard::to_stdvec(card)?)?;
            file.as_file().sync_all()?;
            file.persist(self.folder.join(CARD))?;
            // Windows can't sync a folder.
            if cfg!(unix) {
                File::open(&self.folder)?.sync_all()?;
            }
            anyhow::Ok(())
        };
        write().with_context(|| format!("can't keep the card in {}", self.folder.display()))
    }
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
