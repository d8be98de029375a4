//! Asking the disk what is there. Each answer is found, absent, or an error: "could not read" is never "not there".

use std::path::{Path, PathBuf};
use std::{fs, io};

/// The `answer` to a call that reads `path`, with `None` if the disk says that there is no such thing.
pub fn if_there<T>(path: &Path, answer: io::Result<T>) -> io::Result<Option<T>> {
    use io::ErrorKind::{NotADirectory, NotFound};
    #[cfg(all(test, target_os = "linux"))]
    crate::tenancy::interleavings::after_a_look();
    match answer {
        // What a link names may be on a disk that is not mounted.
        Err(error) if error.kind() == NotFound && path.is_symlink() => {
            Err(io::Error::other("it is a link to something that is not there"))
        }
        Err(error) if matches!(error.kind(), NotFound | NotADirectory) => Ok(None),
        answer => answer.map(Some),
    }
}

/// Whether anything has this name.
pub fn is_there(path: &Path) -> io::Result<bool> {
    Ok(if_there(path, path.symlink_metadata())?.is_some())
}

/// What is in `folder`, in the order of the names. One that is not there has nothing in it.
pub fn list_folder(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let entries = if_there(folder, fs::read_dir(folder))?.into_iter().flatten();
    let mut paths = entries.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    paths.sort();
    Ok(paths)
}

pub(crate) fn is_plain_file(path: &Path) -> io::Result<bool> {
    Ok(if_there(path, path.metadata())?.is_some_and(|it| it.is_file()))
}

/// A device or a pipe in a file's place may have no end, and holds nothing that was saved.
pub(crate) fn read_plain_file(path: &Path) -> io::Result<Option<Vec<u8>>> {
    if is_plain_file(path)? { if_there(path, fs::read(path)) } else { Ok(None) }
}
