//! Replays: the signed inputs of a race, from which anyone can run it again.
//!
//! A session's [`writer::ReplayWriter`] writes the file, [`Replay`] reads it, and [`Replayed`] is what is left
//! once nothing in it has to be taken on trust.

pub(crate) mod check;
mod merged;
pub(crate) mod writer;

use serde::{Deserialize, Serialize};

use crate::base::game::saved;
use crate::protocol::log::Log;
use crate::protocol::roll::Rules;
use crate::protocol::ruling::Ruling;
use crate::protocol::run::Claim;
use crate::protocol::signing::encode;
use crate::{Config, Game, Hash, Setting};
pub use check::{InvalidReplay, Replayed};

/// What every peer must have the same. The start ruling carries its hash.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conditions {
    input_delay: u8,
    max_rollback: u8,
    checkpoint_interval: u16,
    rejoin_window_ms: u64,
    rules: String,
    /// The hash of the starting state.
    state: Hash,
}

#[allow(missing_docs)]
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

    /// Whether the race of `log` began with these.
    pub fn began(&self, log: &Log) -> bool {
        matches!(log.ruling(0), Some(Ruling::Start { setup, .. }) if *setup == self.hash())
    }

    /// The game of these rules and its starting state, unless `make` gives none or another.
    pub fn game<G: Game>(&self, make: impl FnOnce(&str) -> Option<G>) -> Option<(G, G::State)> {
        let mut game = make(&self.rules)?;
        let state = game.start();
        (Hash::of(&saved(&game, &state)) == self.state).then_some((game, state))
    }

    pub fn roll_rules(&self) -> Rules {
        Rules::new(self.checkpoint_interval, self.rejoin_window_ms)
    }

    /// The hash begins with the settings and a short hash of the rules, so that a peer with other
    /// conditions can tell from it what differs.
    pub fn hash(&self) -> Hash {
        let mut hash = Hash::of(&encode(self));
        hash.0[..2].copy_from_slice(&[self.input_delay, self.max_rollback]);
        hash.0[2..4].copy_from_slice(&self.checkpoint_interval.to_le_bytes());
        hash.0[4..6].copy_from_slice(&self.rejoin_window_ms.to_le_bytes()[..2]);
        hash.0[6..10].copy_from_slice(&Hash::of(self.rules.as_bytes()).0[..4]);
        hash
    }

    /// The first thing that differs between the conditions with these hashes.
    pub fn difference(one: Hash, other: Hash) -> Option<Setting> {
        Some(match (0..one.0.len()).find(|&at| one.0[at] != other.0[at])? {
            0 => Setting::InputDelay,
            1 => Setting::MaxRollback,
            2..4 => Setting::CheckpointInterval,
            4..6 => Setting::RejoinWindow,
            6..10 => Setting::Rules,
            _ => Setting::StartingState,
        })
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
        let start = log.ruling(0).filter(|_| conditions.began(log))?;
        Some(Header { start: Hash::of(&encode(start)), conditions: conditions.clone() })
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
    /// Reads what [`Node::take_replay`](crate::Node::take_replay) gave, to one process or to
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
