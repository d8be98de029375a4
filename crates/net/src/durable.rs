//! Files that a kill or a power cut leaves whole, or as they were.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

/// Stores `bytes` at `path`, whose folder must exist. A kill, a power cut or a full disk leaves the old
/// file or the new one, and once this returns it is the new one. Several processes may do it at once.
///
/// It waits for the disk, so keep it off the threads of a race: see [`unless_stuck`](crate::unless_stuck).
pub fn write_durably(path: &Path, bytes: &[u8]) -> io::Result<()> {
    // A link is followed, and `/dev/stdout` is written to, not replaced.
    let path = path.canonicalize().unwrap_or_else(|_| path.into());
    if path.metadata().is_ok_and(|it| !it.is_file()) {
        return fs::write(path, bytes);
    }
    let partial = own_partial(&path);
    write_by_way_of(&partial, &path, bytes).inspect_err(|_| drop(fs::remove_file(partial)))
}

/// A name beside `path` that no other writer has.
pub(crate) fn own_partial(path: &Path) -> PathBuf {
    path.with_added_extension(format!("{}.partial", crate::fresh_life()))
}

/// As [`write_durably`], with a `partial` file that nobody else is writing.
pub(crate) fn write_by_way_of(partial: &Path, path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file = File::create(partial)?;
    file.write_all(bytes)?;
    file.sync_all()?;
    drop(file);
    fs::rename(partial, path)?;
    sync_name(path)
}

/// Makes the name of the file at `path` outlast a power cut.
pub(crate) fn sync_name(path: &Path) -> io::Result<()> {
    if cfg!(windows) {
        // A folder can't be synced there. Flushing the file flushes NTFS's journal, which has its name.
        return File::options().append(true).open(path)?.sync_all();
    }
    sync_folder(path.parent().filter(|it| *it != Path::new("")).unwrap_or(Path::new(".")))
}

/// Makes the names in `folder` outlast a power cut, where the system can.
pub(crate) fn sync_folder(folder: &Path) -> io::Result<()> {
    if cfg!(unix) {
        File::open(folder)?.sync_all()?;
        // Any folder above may be as new as this one. One that can't be synced is not ours.
        for above in folder.canonicalize()?.ancestors().skip(1) {
            let _ = File::open(above).and_then(|folder| folder.sync_all());
        }
    }
    Ok(())
}
