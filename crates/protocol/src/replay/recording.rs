//! A race as one file, which is what `cat roster.json result.json *.replay` makes.

use serde::Deserialize;
use serde_json::{Deserializer, Value};

use crate::{RaceResult, Roster};

/// A replay file, and the roster and result that may stand before it. None of it is checked yet.
#[derive(Debug)]
pub struct Recording<'a> {
    /// The first roster in it.
    pub roster: Option<Roster>,
    /// The first result.
    pub result: Option<RaceResult>,
    /// The rest, for [`Replay::parse`](crate::Replay::parse).
    pub inputs: &'a [u8],
}

impl Recording<'_> {
    /// Takes `file` apart.
    pub fn split(file: &[u8]) -> Recording<'_> {
        let mut parts = Recording { roster: None, result: None, inputs: file };
        let mut values = Deserializer::from_slice(file).into_iter();
        while let Some(Ok::<Value, _>(value)) = values.next() {
            match (Roster::deserialize(&value), RaceResult::deserialize(&value)) {
                (Ok(roster), _) => parts.roster = parts.roster.or(Some(roster)),
                (_, Ok(result)) => parts.result = parts.result.or(Some(result)),
                _ => break,
            }
            parts.inputs = &file[values.byte_offset()..];
        }
        parts
    }
}
