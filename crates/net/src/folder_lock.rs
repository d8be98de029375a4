//! Keeps two processes from sharing a folder that holds a key.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::Path;

const LOCK: &str = "lock";

/// A hold on a folder, until it is dropped or the process ends. It has no heartbeat: ask a [`SeatLock`](crate::SeatLock) whether its holder is frozen.
#[derive(Debug)]
pub struct FolderLock(File);

impl FolderLock {
    /// Makes `folder`, and locks it. `None` if another has it.
    pub fn take(folder: &Path) -> io::Result<Option<FolderLock>> {
        let try_lock = |file: File| match file.try_lock() {
            Ok(()) => Ok(Some(FolderLock(file))),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error),
        };
        // A disk that is frozen or read-only can still lock one that is there. NFS locks only what is open for writing.
        let path = folder.join(LOCK);
        File::open(&path).and_then(try_lock).or_else(|_| {
            fs::create_dir_all(folder)?;
            try_lock(File::create(&path)?)
        })
    }

    /// That of a folder which another process has. It holds nothing before [`take_when_free`](FolderLock::take_when_free).
    pub fn of_another(folder: &Path) -> io::Result<FolderLock> {
        File::open(folder.join(LOCK)).map(FolderLock)
    }

    /// Takes over from a frozen process as soon as that ends. It does not wait.
    pub fn take_when_free(&self) {
        let take = |it: File| std::thread::Builder::new().spawn(move || it.lock());
        let _the_seat_has_its_own_lock = self.0.try_clone().and_then(take);
    }
}

#[cfg(test)]
mod tests;
