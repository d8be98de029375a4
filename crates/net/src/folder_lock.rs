//! Keeps two processes from sharing a folder that holds a key.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::Path;

/// Makes `folder`, and locks it until the file is dropped or the process ends. `None` if another has it.
pub fn lock_folder(folder: &Path) -> io::Result<Option<File>> {
    fs::create_dir_all(folder)?;
    // On a read-only disk, one that is there can still be locked.
    let path = folder.join("lock");
    let file = File::create(&path).or_else(|error| File::open(&path).or(Err(error)))?;
    match file.try_lock() {
        Ok(()) => Ok(Some(file)),
        Err(TryLockError::WouldBlock) => Ok(None),
        Err(TryLockError::Error(error)) => Err(error),
    }
}
