//! Replays, run again by the rules of their version.

mod budget;
mod cells;
mod ending;
mod roll;

use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::base::Added;
use crate::log::{Change, Decision, Details, Log, Outcome};
use crate::result::{self, Evidence, Statement};
use crate::run::{Claim, Proof};
use crate::signing::encode;
use crate::{Frame, Hash, PerSeat, Roster, Seat, Seats, Version};
use cells::{Cells, DEADLINES};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Conditions {
    #[serde(default)]
    protocol: Added<u32>,
    input_delay: u8,
    max_rollback: u8,
    checkpoint_interval: u16,
    rejoin_window_ms: u64,
    rules: String,
    state: Hash,
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Header {
    start: Hash,
    conditions: Conditions,
}

/// The lines of one file.
pub struct File<'a> {
    pub headers: &'a [Header],
    pub claims: &'a [Claim],
}

/// A game and one state of it.
pub trait Race {
    /// Goes back to the starting state.
    fn restart(&mut self);
    fn step(&mut self, frame: Frame, inputs: &PerSeat<Option<u64>>);
    /// The hash of the saved state.
    fn hash(&self) -> Hash;
    fn ranking(&self) -> Option<Vec<Seat>>;
    fn details(&self) -> Details;
    fn standings(&self) -> Vec<Seat>;
    fn finished_at(&self, seat: Seat) -> Option<Frame>;
}

/// What the game is given in each frame from 0.
type Inputs = Vec<PerSeat<Option<u64>>>;

/// A race that came to its signed result again.
pub struct Replayed<R> {
    pub race: R,
    pub inputs: Inputs,
    pub last: Frame,
    /// In order of their frames.
    pub changes: Vec<Decision>,
    pub fork: Option<(Frame, Seat)>,
    pub unconfirmed_removals: Seats,
}

/// A `file` is an index into those given.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Invalid {
    Result(result::Invalid),
    Empty,
    OtherRace { file: usize },
    OtherGame,
    Forged { file: usize, seat: Seat, frame: Frame, through: Frame },
    Missing { seat: Seat, frame: Frame, through: Frame },
    Forked { seat: Seat, frame: Frame },
    OtherEnd { frame: Frame, what: &'static str },
}

/// Whether a line of a file that names no version is from before version 3. Its marks then have no extra delay.
pub fn is_older(line: &Value) -> bool {
    let mark = line.pointer("/claim/run/body/marks/0/value");
    mark.is_some_and(|it| it.get("deadlines").is_some() && it.get("extra_delay").is_none())
}

impl Header {
    fn began(&self, log: &Log) -> bool {
        let it = &self.conditions;
        let mut setup = Hash::of(&encode(it));
        setup.0[..2].copy_from_slice(&[it.input_delay, it.max_rollback]);
        setup.0[2..4].copy_from_slice(&it.checkpoint_interval.to_le_bytes());
        setup.0[4..6].copy_from_slice(&it.rejoin_window_ms.to_le_bytes()[..2]);
        setup.0[6..10].copy_from_slice(&Hash::of(it.rules.as_bytes()).0[..4]);
        // Whoever has every key can sign an interval that no session took, and the roll divides by it.
        (self.start, setup) == (log.start(), log.setup)
            && it.protocol.0 == log.version().named()
            && (120..=600).contains(&it.checkpoint_interval)
    }
}

/// Runs the race of a `result` that has been verified. `make` gives the game of these rules, at its start.
pub fn check<R: Race>(
    roster: &Roster,
    result: &Evidence,
    files: &[File],
    make: impl FnOnce(&str) -> Option<R>,
) -> Result<Replayed<R>, Invalid> {
    let log = result.follow(roster).map_err(Invalid::Result)?;
    let statement = Statement::of(&log).ok_or(Invalid::Result(result::Invalid::NoOutcome))?;
    if let Some(file) = files.iter().position(|it| it.headers.iter().any(|it| !it.began(&log))) {
        return Err(Invalid::OtherRace { file });
    }
    let header = files.iter().find_map(|it| it.headers.first());
    let conditions = &header.ok_or(Invalid::Empty)?.conditions;
    let play = |cells: &Cells, last| cells.play(&log, conditions, last);
    let (cells, is_v3) = (Cells::merge(files, &log)?, result.version == Version::V3);
    let (end, checkpoint) = match log.end {
        Some((&Outcome::Finished { frame, hash, .. }, tally)) => {
            let mut last = tally.last.0.iter().flatten();
            (Some(frame), last.find(|it| (it.frame, it.state) == (frame, hash)))
        }
        _ => (None, None),
    };
    // In version 4, a second input that was signed once the race was over does not discredit the result.
    let fork = cells.fork().filter(|_| !is_v3);
    let counted = fork.and(checkpoint).and_then(|checkpoint| {
        let mut sides = cells.sides(files).filter_map(|side| play(&side, end).ok());
        sides.find(|(_, roll)| roll.digest == checkpoint.inputs)
    });
    let (inputs, roll) = counted.map_or_else(|| play(&cells, end), Ok)?;
    let race = make(&conditions.rules).filter(|it| it.hash() == conditions.state);
    let mut race = race.ok_or(Invalid::OtherGame)?;
    let mut last = Frame(-1);
    while let Some(inputs) = inputs.get((last.0 + 1) as usize).filter(|_| race.ranking().is_none())
    {
        last = last + 1;
        race.step(last, inputs);
    }

    let mut unconfirmed_removals = Seats::NONE;
    if end.is_some() {
        ending::confirm_finish(&race, last, &statement, (&log, &roll))?;
    } else if is_v3 {
        unconfirmed_removals = statement.removed.iter().copied().collect();
    } else {
        if let Some(standings) = statement.standings.as_ref().filter(|it| it.frame <= last) {
            let (_, roll) = play(&cells, Some(standings.frame))?;
            race.restart();
            (0..=standings.frame.0).zip(&inputs).for_each(|(at, it)| race.step(Frame(at), it));
            if let Some(what) = ending::other_standings(&race, standings, &statement, (&log, &roll))
            {
                // The files may have only the other side of the fork, or of a verdict on those frames.
                let forked = result.proof.as_ref().and_then(Proof::frame);
                let forked = forked.filter(|&at| at <= standings.frame + DEADLINES[15]);
                let forked = forked.ok_or(Invalid::OtherEnd { frame: standings.frame, what })?;
                last = (forked.min(standings.frame) - 1).max(Frame(-1));
            }
        } else if statement.standings.is_none() && statement.charged.iter().any(|&it| it > 0) {
            return Err(Invalid::OtherEnd { frame: last, what: "list of charges" });
        }
        if !statement.removed.is_empty() {
            let made = play(&cells, Some(last)).map_or(Vec::new(), |(_, roll)| roll.decisions);
            let is_unmade = |it: &&Decision| it.change == Change::Remove && !made.contains(it);
            unconfirmed_removals =
                log.decisions.iter().filter(is_unmade).map(|it| it.seat).collect();
        }
    }
    let mut changes = log.decisions;
    changes.sort_by_key(|it| it.frame);
    Ok(Replayed { race, inputs, last, changes, fork, unconfirmed_removals })
}
