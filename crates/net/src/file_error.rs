//! The error for any file.

use std::fmt::Display;
use std::path::{Path, PathBuf};

/// A file that can't be used, and why, in one line. It never quotes a key.
#[derive(Debug, thiserror::Error)]
#[error("{what} {}: {problem}", path.display())]
pub struct FileError {
    what: &'static str,
    path: PathBuf,
    problem: String,
}

impl FileError {
    /// Makes the error for a problem with the `what` at `path`, in the shape that `map_err` takes.
    pub fn about<E: Display>(what: &'static str, path: &Path) -> impl Fn(E) -> FileError {
        move |problem| FileError { what, path: path.into(), problem: problem.to_string() }
    }
}
