//! Files that a kill or a power cut leaves whole, or as they were.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use skidline_sync::RaceResult;

use crate::lookup::{is_there, read_plain_file};

/// Stores `bytes` at `path`, whose folder must exist. A kill, a power cut or a full disk leaves the old
/// file or the new one, and once this returns it is the new one. Several processes may do it at once.
///
/// It waits for the disk, so keep it off the threads of a race: see [`unless_stuck`](crate::unless_stuck).
pub fn write_durably(path: &Path, bytes: &[u8]) -> io::Result<()> {
    write_with(File::options(), path, bytes)
}

fn write_with(options: OpenOptions, path: &Path, bytes: &[u8]) -> io::Result<()> {
    // A pipe or a device is written to, and a link is followed.
    if path.metadata().is_ok_and(|it| !it.is_file()) {
        return fs::write(path, bytes);
    }
    let path = path.canonicalize().unwrap_or_else(|_| path.into());
    let partial = own_partial(&path);
    let written = fill(options, &partial, bytes).and_then(|()| fs::rename(&partial, &path));
    written.inspect_err(|_| drop(fs::remove_file(&partial)))?;
    sync_name(&path)
}

/// Stores a result in a file of the user's choosing, as [`write_durably`] does. If that has another result,
/// or anything else, that is kept beside it as `NAME.earlier-N`.
pub fn save_result(path: &Path, result: &RaceResult) -> io::Result<()> {
    keep_earlier(path, |found| {
        let found = RaceResult::from_json(&crate::decode_text(found).unwrap_or_default());
        !found.is_ok_and(|it| it.statement == result.statement)
    })?;
    write_durably(path, result.to_json().as_bytes())
}

/// Writes what a command has made, and can make again, to a file of the user's choosing. Whatever else is there is
/// [kept](keep_earlier), unless it `is_own`: the same command's earlier output.
pub fn write_output(
    path: &Path,
    bytes: &[u8],
    is_own: impl FnOnce(&[u8]) -> bool,
) -> io::Result<()> {
    keep_earlier(path, |found| found != bytes && !is_own(found))?;
    fs::write(path, bytes)
}

/// Before `path` is replaced, copies what it has to `NAME.earlier-N`, if that `is_wanted` and no such copy has it yet.
pub fn keep_earlier(path: &Path, is_wanted: impl FnOnce(&[u8]) -> bool) -> io::Result<()> {
    let Some(found) = read_plain_file(path)?.filter(|it| !it.is_empty() && is_wanted(it)) else {
        return Ok(());
    };
    for place in (1..).map(|it: u64| path.with_added_extension(format!("earlier-{it}"))) {
        if !is_there(&place)? {
            return write_with(as_private_as(path)?, &place, &found);
        } else if read_plain_file(&place).is_ok_and(|it| it.as_ref() == Some(&found)) {
            break;
        }
    }
    Ok(())
}

/// The file may be a key, which somebody has named by mistake.
fn as_private_as(_path: &Path) -> io::Result<OpenOptions> {
    let options = &mut File::options();
    #[cfg(unix)]
    {
        use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
        options.mode(_path.metadata()?.mode() & 0o666);
    }
    Ok(options.clone())
}

/// A name beside `path` that no other writer has.
pub(crate) fn own_partial(path: &Path) -> PathBuf {
    path.with_added_extension(format!("{}.partial", crate::fresh_life()))
}

pub(crate) fn write_synced(path: &Path, bytes: &[u8]) -> io::Result<()> {
    fill(File::options(), path, bytes)
}

fn fill(mut options: OpenOptions, path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file = options.write(true).create(true).truncate(true).open(path)?;
    file.write_all(bytes)?;
    file.sync_all()
}

/// Makes a file that another process wrote outlast a power cut.
pub(crate) fn sync_found(path: &Path) -> io::Result<()> {
    // Windows syncs the file with its name.
    if cfg!(unix) {
        File::open(path)?.sync_all()?;
    }
    sync_name(path)
}

/// Makes the name of the file at `path` outlast a power cut.
pub(crate) fn sync_name(path: &Path) -> io::Result<()> {
    if cfg!(windows) {
        // A folder can't be synced there. Flushing the file flushes NTFS's journal, which has its name.
        return File::options().write(true).open(path)?.sync_all();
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
