//! The warning that something is not on the disk.

use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;

/// One of the things that a peer keeps in its [`DataFolder`](crate::DataFolder).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum DataFile {
    /// The signed inputs.
    Replay,
    /// The signed result. The [`Ending`](skidline_sync::Ending) has it all the same.
    Result,
    /// The states of the last [`Divergence`](skidline_sync::Divergence).
    Divergence,
    /// The [`Footage`](skidline_sync::Footage) of the first.
    Footage,
    /// The record of [abandonment](crate::Player::abandonment). The player has it all the same.
    Abandonment,
    /// The [proof](skidline_sync::LateProof) of cheating that came after the finish.
    Proof,
    /// The [record](skidline_sync::Node::holdup_record) of a race that is held up.
    Holdup,
    /// The [trace](crate::DataFolder::with_trace).
    Trace,
}

/// Something that the disk has not taken. Show it to the player. The race goes on regardless.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Unsaved {
    /// What it is.
    pub file: DataFile,
    /// Where it should be.
    pub path: PathBuf,
    /// What went wrong. With `None` the disk has not answered, and may yet.
    pub error: Option<String>,
    /// The file's text, if it is a result, a record or a proof. Let the player keep it in some other way.
    pub paper: Option<Arc<str>>,
}

impl fmt::Display for DataFile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            DataFile::Replay => "the replay",
            DataFile::Result => "the result",
            DataFile::Divergence => "the diverged state",
            DataFile::Footage => "the footage of a divergence",
            DataFile::Abandonment => "the record of abandonment",
            DataFile::Proof => "the proof of cheating",
            DataFile::Trace => "the trace",
            DataFile::Holdup => "the record of the holdup",
        })
    }
}

impl fmt::Display for Unsaved {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let why = self.error.as_deref().unwrap_or("the disk has not answered");
        write!(f, "{} is not saved: {}: {why}", self.file, self.path.display())
    }
}
