//! The one list of a race's files.

use std::path::Path;

use crate::decode_text;

/// Each kind of file that a peer leaves of a race. Match it with no wildcard, so that a new kind can't be left out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RaceFile {
    /// The signed [result](skidline_sync::RaceResult).
    Result,
    /// The seat's record of [abandonment](skidline_sync::Abandonment).
    Abandonment,
    /// A [proof](skidline_sync::LateProof) of cheating that came after the finish.
    Proof,
    /// The signed [inputs](skidline_sync::Replay).
    Replay,
    /// The [rulings](skidline_sync::Rulings) that the replay needs, if there is no result.
    Rulings,
    /// A state of a [divergence](skidline_sync::Divergence), its footage, or the rulings that go with that.
    Divergence,
    /// The seat's [record](skidline_sync::Node::holdup_record) of a race that is held up, and may yet go on.
    Holdup,
    /// The [trace](crate::DataFolder::with_trace).
    Trace,
}

impl RaceFile {
    /// Every kind.
    pub const ALL: [RaceFile; 8] = {
        use RaceFile::*;
        [Result, Abandonment, Proof, Replay, Rulings, Divergence, Holdup, Trace]
    };

    /// Its name in a data folder. That of a diverged state goes on with the frame, and whose it is.
    pub fn name(self) -> &'static str {
        match self {
            RaceFile::Result => "result.json",
            RaceFile::Abandonment => "abandonment.json",
            RaceFile::Proof => "proof.json",
            RaceFile::Replay => "inputs.replay",
            RaceFile::Rulings => "rulings.json",
            RaceFile::Divergence => "diverged-",
            RaceFile::Holdup => "held-up.json",
            RaceFile::Trace => "trace.jsonl",
        }
    }

    /// Whether it is for whoever counts results.
    pub fn is_paper(self) -> bool {
        match self {
            RaceFile::Result | RaceFile::Abandonment | RaceFile::Proof => true,
            RaceFile::Replay
            | RaceFile::Rulings
            | RaceFile::Divergence
            | RaceFile::Holdup
            | RaceFile::Trace => false,
        }
    }

    /// The kind of the file at `path`, which may be partial, or a second copy.
    pub fn of(path: &Path) -> Option<RaceFile> {
        let name = path.file_name()?.to_str()?;
        RaceFile::ALL.into_iter().find(|it| name.starts_with(it.name()))
    }
}

/// The race that a result or a record of abandonment, of any version, says it is of.
pub(crate) fn race_named_in(paper: &[u8]) -> Option<String> {
    let file: serde_json::Value = serde_json::from_str(&decode_text(paper).ok()?).ok()?;
    let text = file["statement"].as_str().or(file["abandonment"].as_str())?;
    let text: serde_json::Value = serde_json::from_str(text).ok()?;
    text["race"].as_str().or(text["account"]["race"].as_str()).map(Into::into)
}
