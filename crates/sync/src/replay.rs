//! Replays: the signed inputs of a race, from which anyone can run it again.
//!
//! A session's [`writer::ReplayWriter`] writes the file, [`Replay`] reads it, and [`Replayed`] is what is left
//! once nothing in it has to be taken on trust.

mod check;
mod merged;
pub(crate) mod writer;

use serde::{Deserialize, Serialize};

use crate::protocol::log::Log;
use crate::protocol::roll::Rules;
use crate::protocol::ruling::Ruling;
use crate::protocol::run::Claim;
use crate::protocol::signing::encode;
use crate::{Config, Hash};
pub use check::{InvalidReplay, Replayed};

/// What every peer must have the same. The start ruling carries its hash.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Conditions {
    input_delay: u8,
    max_rollback: u8,
    checkpoint_interval: u16,
    rejoin_window_ms: u64,
    rules: String,
    /// The hash of the starting state.
    state: Hash,
}

impl Conditions {
    pub fn new(config: &Config, rules: String, state: Hash) -> Conditions {
        let Config { input_delay, max_rollback, checkpoint_interval, .. } = *config;
        let rejoin_window_ms = config.rejoin_window.as_millis() as u64;
        Conditions {
            input_delay,
            max_rollback,
            checkpoint_interval,
            rejoin_window_ms,
            rules,
            state,
        }
    }

    pub fn roll_rules(&self) -> Rules {
        Rules::new(self.checkpoint_interval, self.rejoin_window_ms)
    }

    pub fn hash(&self) -> Hash {
        Hash::of(&encode(self))
    }
}

/// What each process writes first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Header {
    /// The hash of the start ruling, which no two races share.
    start: Hash,
    conditions: Conditions,
}

impl Header {
    /// The header for the race of `log`, if that began with these conditions.
    fn of(log: &Log, conditions: &Conditions) -> Option<Header> {
        let start = log.ruling(0)?;
        matches!(start, Ruling::Start { setup, .. } if *setup == conditions.hash())
            .then(|| Header { start: Hash::of(&encode(start)), conditions: conditions.clone() })
    }
}

/// One line of the file.
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Line {
    Race(Header),
    Claim(Claim),
}

/// A replay file, read but not yet believed: see [`Replayed::check`].
#[derive(Clone, Debug, Default)]
pub struct Replay {
    headers: Vec<Header>,
    claims: Vec<Claim>,
}

/// A file that is not a replay at all.
#[derive(Debug, thiserror::Error)]
#[error("not a replay: line {line}: {problem}")]
pub struct MalformedReplay {
    line: usize,
    problem: String,
}

impl Replay {
    /// Reads what [`Session::take_replay`](crate::Session::take_replay) gave, to one process or to
    /// several in turn. The last line of each may be torn.
    pub fn parse(file: &[u8]) -> Result<Replay, MalformedReplay> {
        let mut replay = Replay::default();
        let mut torn = None;
        for (text, line) in file.split(|&byte| byte == b'\n').zip(1..) {
            let malformed = |problem: String| MalformedReplay { line, problem };
            match (serde_json::from_slice(text), torn.take()) {
                (_, earlier) if text.is_empty() => torn = earlier,
                (Ok(Line::Race(header)), _) => replay.headers.push(header),
                (Err(error), _) if error.is_eof() => {
                    torn = Some(malformed("it is cut short".into()))
                }
                (Err(error), _) => return Err(malformed(error.to_string())),
                (Ok(Line::Claim(_)), Some(torn)) => return Err(torn),
                (Ok(Line::Claim(_)), _) if replay.headers.is_empty() => {
                    return Err(malformed("it does not say which race it is of".into()));
                }
                (Ok(Line::Claim(claim)), None) => replay.claims.push(claim),
            }
        }
        Ok(replay)
    }

    /// Whether both begin in the same race, so that one may be appended to the other.
    pub fn is_same_race(&self, other: &Replay) -> bool {
        self.headers.first() == other.headers.first()
    }
}
