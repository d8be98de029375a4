//! Replays: the signed inputs of a race, from which anyone can run it again.
//!
//! A session's [`writer::ReplayWriter`] writes the file, [`Replay`] reads it, and [`Replayed`] is what is left
//! once nothing in it has to be taken on trust.

pub mod check;
mod merged;
mod old;
mod recording;
mod unfinished;
pub mod writer;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use skidline_frozen::{self as frozen, Version};

use crate::base::game::saved;
use crate::protocol::extras;
use crate::protocol::log::Log;
use crate::protocol::proof::Proof;
use crate::protocol::roll::Rules;
use crate::protocol::ruling::Ruling;
use crate::protocol::run::Claim;
use crate::protocol::signing::encode;
use crate::protocol::version::{Reader, UnreadableVersion};
use crate::{Config, Game, Hash, PROTOCOL_VERSION, Setting};
pub use check::{InvalidReplay, Replayed};
pub use recording::Recording;
pub use unfinished::{Rulings, Unfinished};

/// What every peer must have the same. The start ruling carries its hash.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conditions {
    protocol: u32,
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
            protocol: PROTOCOL_VERSION,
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
        // Whoever has every key can sign settings that no session takes.
        (120..=600).contains(&self.checkpoint_interval)
            && self.protocol == log.protocol()
            && matches!(log.ruling(0), Some(Ruling::Start { setup, .. }) if extras::allowing(*setup, 0) == self.hash())
    }

    /// The game of these rules and its starting state, unless `make` gives none or another.
    pub fn game<G: Game>(&self, make: impl FnOnce(&str) -> Option<G>) -> Option<(G, G::State)> {
        let mut game = make(&self.rules)?;
        let state = game.start();
        (Hash::of(&saved(&game, &state)) == self.state).then_some((game, state))
    }

    pub fn roll_rules(&self) -> Rules {
        let rules = Rules::new(self.checkpoint_interval, self.rejoin_window_ms);
        Rules { protocol: self.protocol, ..rules }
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

    /// Stands for the hash of a peer of another version, which says nothing to this one. No input delay is so long.
    pub fn of_another_protocol() -> Hash {
        crate::Bytes([u8::MAX; _])
    }

    /// The first thing that differs between the conditions with these hashes.
    pub fn difference(one: Hash, other: Hash) -> Option<Setting> {
        let [ours, theirs] = [one, other].map(|it| extras::allowing(it, 0).0);
        let at = (0..ours.len()).find(|&at| ours[at] != theirs[at]);
        Some(match at.or((one != other).then_some(ours.len()))? {
            _ if other == Conditions::of_another_protocol() => Setting::Protocol,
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
enum Line<H = Header, C = Claim> {
    Race(H),
    Claim(C),
    /// Only the next process reads it.
    Proof(Box<Proof>),
}

/// The lines of a file, with the headers and claims of its version.
#[derive(Clone, Debug)]
struct Lines<H = Header, C = Claim> {
    headers: Vec<H>,
    claims: Vec<C>,
    proofs: Vec<Proof>,
}

impl<H, C> Default for Lines<H, C> {
    fn default() -> Self {
        Lines { headers: Vec::new(), claims: Vec::new(), proofs: Vec::new() }
    }
}

impl<H: DeserializeOwned, C: DeserializeOwned> Lines<H, C> {
    fn parse(file: &[u8]) -> Result<Self, Problem> {
        let (mut lines, mut torn, mut has_gap) = (Lines::default(), None, false);
        for (text, line) in file.split(|&byte| byte == b'\n').zip(1..) {
            let malformed = |problem: String| Problem::Line(line, problem);
            // A power cut can leave zeros in place of any blocks that were not synced. Those lines are a gap.
            let zeros = text.iter().position(|&byte| byte == 0);
            has_gap |= zeros.is_some();
            match (serde_json::from_slice(&text[..zeros.unwrap_or(text.len())]), torn.take()) {
                (_, earlier) if text.is_empty() => torn = earlier,
                (Err(error), earlier) if error.is_eof() && zeros.is_some() => torn = earlier,
                (Ok(Line::Race(header)), _) => lines.headers.push(header),
                (Err(error), _) if error.is_eof() => {
                    torn = Some(malformed("it is cut short".into()))
                }
                (Err(error), _) => return Err(malformed(error.to_string())),
                (Ok(_), Some(torn)) => return Err(torn),
                (Ok(_), _) if lines.headers.is_empty() && !has_gap => {
                    return Err(malformed("it does not say which race it is of".into()));
                }
                (Ok(Line::Claim(claim)), None) => lines.claims.push(claim),
                (Ok(Line::Proof(proof)), None) => lines.proofs.push(*proof),
            }
        }
        Ok(lines)
    }
}

/// A replay file, read but not yet believed: see [`Replayed::check`].
#[derive(Clone, Debug, Default)]
pub struct Replay {
    /// A file is of one version, so one of these is empty, unless it has lost the line that says which.
    live: Lines,
    old: Lines<frozen::replay::Header, frozen::run::Claim>,
}

/// A file that is not a replay at all, or is one of a version that this library can't read.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub struct MalformedReplay(Problem);

#[derive(Debug, thiserror::Error)]
enum Problem {
    #[error("not a replay: line {0}: {1}")]
    Line(usize, String),
    #[error(transparent)]
    Version(#[from] UnreadableVersion),
}

impl MalformedReplay {
    /// Its version, if that is why it was not read. Such a file is neither forged nor to be written over.
    pub fn unreadable(&self) -> Option<UnreadableVersion> {
        if let Problem::Version(version) = self.0 { Some(version) } else { None }
    }
}

impl Replay {
    /// Reads what `Node::take_replay` gave, to one process or to
    /// several in turn, in any [readable](crate::READABLE_PROTOCOLS) version. The last line of each may be torn.
    pub fn parse(file: &[u8]) -> Result<Replay, MalformedReplay> {
        let read = |reader| match reader {
            Some(Reader::Live(_)) => Ok(Replay { live: Lines::parse(file)?, ..Replay::default() }),
            Some(Reader::Frozen(_)) => Ok(Replay { old: Lines::parse(file)?, ..Replay::default() }),
            // The result that it is held against will say. Its claims are checked as any are.
            None => match (Lines::parse(file), Lines::parse(file)) {
                (Err(problem), Err(_)) => Err(problem),
                (live, old) => {
                    Ok(Replay { live: live.unwrap_or_default(), old: old.unwrap_or_default() })
                }
            },
        };
        reader(file).map_err(Problem::Version).and_then(read).map_err(MalformedReplay)
    }

    /// What its writer may have been the only one to hold, unchecked: its last claims, and then both halves of each proof.
    #[doc(hidden)]
    pub fn last_claims(&self, most: usize) -> Vec<Claim> {
        let Lines { claims, proofs, .. } = &self.live;
        let halves = proofs.iter().flat_map(|Proof::Inputs(one, other)| [one, other]);
        claims[claims.len().saturating_sub(most)..].iter().chain(halves).cloned().collect()
    }

    /// Whether both begin in the same race, so that one may be appended to the other.
    pub fn is_same_race(&self, other: &Replay) -> bool {
        !(self.live.headers.is_empty() && self.old.headers.is_empty())
            && self.live.headers.first() == other.live.headers.first()
            && self.old.headers.first() == other.old.headers.first()
    }
}

/// The reader for the version that the file's first header names. None if zeros may have taken its only one.
fn reader(file: &[u8]) -> Result<Option<Reader>, UnreadableVersion> {
    let lines = file.split(|&byte| byte == b'\n');
    let mut lines = lines.filter_map(|line| serde_json::from_slice::<Value>(line).ok());
    let header = match file.contains(&0) {
        true => lines.find(|it| it.get("race").is_some()),
        false => Some(lines.next().unwrap_or_default()),
    };
    let Some(header) = header else { return Ok(None) };
    let protocol = header.pointer("/race/conditions/protocol");
    match Reader::of(protocol.and_then(|it| u32::deserialize(it).ok()))? {
        Reader::Frozen(Version::V3)
            if lines
                .find(|it| it.get("claim").is_some())
                .is_some_and(|it| frozen::replay::is_older(&it)) =>
        {
            Err(UnreadableVersion { protocol: None })
        }
        reader => Ok(Some(reader)),
    }
}
