//! The races that have gone out before the database has them, on this copy's disk. They outlast it and its heir.
//!
//! Each batch is a file, which goes once the database has it. A copy that starts saves any that it finds, whoever wrote them.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::Result;
use skidline_net::fresh_life;
use tokio::task::spawn_blocking;

use crate::database::{Database, json};
use crate::losses;
use crate::tables::Race;

/// The files whose races are saved in one transaction.
const AT_A_TIME: usize = 20;

pub struct Spool(PathBuf);

impl Spool {
    /// It makes its folder only if it `is_written` to.
    pub fn open(data: &Path, is_written: bool) -> io::Result<Spool> {
        let folder = data.join("calls");
        if is_written {
            fs::create_dir_all(&folder)?;
            std::path::absolute(data)?.ancestors().take(2).try_for_each(sync_folder)?;
        }
        Ok(Spool(folder))
    }

    /// Gives their file, which is on the disk. It has no player's address.
    pub async fn write(&self, races: &[&Race]) -> io::Result<PathBuf> {
        let (folder, text) = (self.0.clone(), json(races));
        let write = move || {
            let path = folder.join(format!("{}.json", fresh_life()));
            let mut file = File::create_new(&path)?;
            let written = file.write_all(text.as_bytes()).and_then(|()| file.sync_all());
            written
                .and_then(|()| sync_folder(&folder))
                .inspect_err(|_| _ = fs::remove_file(&path))?;
            Ok(path)
        };
        spawn_blocking(write).await?
    }

    /// If it fails, the next start finds that the database has those races.
    pub fn remove(file: PathBuf) {
        spawn_blocking(|| fs::remove_file(file));
    }

    /// The files that are there now.
    pub fn left(&self) -> io::Result<Vec<PathBuf>> {
        match fs::read_dir(&self.0) {
            // A copy with no `--outage` needs no `--data`.
            Err(_) if !self.0.is_dir() => Ok(Vec::new()),
            files => files?.map(|it| Ok(it?.path())).collect(),
        }
    }

    /// Saves the races of some of the files that were `left`, and takes those off the list.
    pub async fn save_some(left: &mut Vec<PathBuf>, database: &Database) -> Result<()> {
        let rest = left.len().saturating_sub(AT_A_TIME);
        let (mut races, mut whole) = (Vec::new(), Vec::new());
        for file in &left[rest..] {
            let text = match fs::read(file) {
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                text => text?,
            };
            // One that is torn has not gone out. It stays, since a copy that shares the folder may be writing it.
            if let Ok(its) = serde_json::from_slice::<Vec<Race>>(&text) {
                races.extend(its.into_iter().map(|it| Race { lost: Race::MAYBE_LOST, ..it }));
                whole.push(file.clone());
            }
        }
        losses::put_back(database, &races).await?;
        whole.into_iter().for_each(Spool::remove);
        left.truncate(rest);
        Ok(())
    }
}

fn sync_folder(folder: &Path) -> io::Result<()> {
    if cfg!(unix) { File::open(folder)?.sync_all() } else { Ok(()) }
}
