//! Which version of the protocol a saved file is of, and whether this library can read it.
//!
//! From version 4 on, every file names its version in what is signed: a result in its statement, a record of
//! abandonment in its text, and a replay in its conditions. That only chooses the reader. What holds a race to one
//! version is that every signature is bound to it, and so the start ruling, from which all else follows.

pub(crate) mod old;

use std::fmt;
use std::ops::RangeInclusive;

use serde::Deserialize;
use skidline_frozen::Version;

use crate::{PROTOCOL_VERSION, Roster};

/// The versions of the protocol whose results, records and replays this library can check.
pub const READABLE_PROTOCOLS: RangeInclusive<u32> = Version::V3 as u32..=PROTOCOL_VERSION;

/// A file of a version that this library can't check. It may well be sound, so keep it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub struct UnreadableVersion {
    /// The version that it names. Those before 3 had no number.
    pub protocol: Option<u32>,
}

impl fmt::Display for UnreadableVersion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (first, last) = READABLE_PROTOCOLS.into_inner();
        match self.protocol {
            Some(version) => write!(f, "it is of version {version} of the protocol"),
            None => write!(f, "it is of a version of the protocol before {first}"),
        }?;
        write!(f, ", and this program reads versions {first} to {last}")
    }
}

/// A file and a roster that name two versions of the protocol, and so are of two races.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("it is of version {file} of the protocol, and the roster's race is of version {roster}")]
pub struct OtherProtocol {
    /// The file's.
    pub file: u32,
    /// The roster's.
    pub roster: u32,
}

impl OtherProtocol {
    pub(crate) fn check(file: u32, roster: &Roster) -> Result<(), OtherProtocol> {
        let other = roster.protocol().filter(|&it| it != file);
        other.map_or(Ok(()), |roster| Err(OtherProtocol { file, roster }))
    }
}

/// Which code reads a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reader {
    Frozen(Version),
    /// This version stores the same types as the present one. Its signatures and a few rules go by its number.
    Live(u32),
}

impl Reader {
    /// For a file that names this version, or none.
    pub fn of(protocol: Option<u32>) -> Result<Reader, UnreadableVersion> {
        match protocol {
            None | Some(3) => Ok(Reader::Frozen(Version::V3)),
            Some(4) => Ok(Reader::Frozen(Version::V4)),
            Some(version @ 5..=PROTOCOL_VERSION) => Ok(Reader::Live(version)),
            protocol => Err(UnreadableVersion { protocol }),
        }
    }

    /// For a file with this signed text. One that is garbled is left for its signature to refuse.
    pub fn of_text(text: &str) -> Result<Reader, UnreadableVersion> {
        #[derive(Deserialize)]
        struct Text {
            protocol: Option<u32>,
        }
        let named = serde_json::from_str(text).map(|it: Text| it.protocol);
        Reader::of(named.unwrap_or(Some(PROTOCOL_VERSION)))
    }

    /// The version by which evidence in live types is checked, beside this signed text.
    pub fn live_version(text: &str) -> u32 {
        if let Ok(Reader::Live(version)) = Reader::of_text(text) {
            version
        } else {
            PROTOCOL_VERSION
        }
    }
}

/// Why a result or a record was not read.
#[derive(Debug, thiserror::Error)]
pub enum Unread {
    #[error(transparent)]
    Json(#[from] serde_json::Error),
    #[error(transparent)]
    Version(#[from] UnreadableVersion),
}

impl Unread {
    pub fn version(&self) -> Option<UnreadableVersion> {
        if let Unread::Version(version) = *self { Some(version) } else { None }
    }

    /// A file of another version is not said to be no `what`.
    pub fn describe(&self, what: &str) -> String {
        match self {
            Unread::Json(error) => format!("not {what}: {error}"),
            Unread::Version(version) => version.to_string(),
        }
    }
}
