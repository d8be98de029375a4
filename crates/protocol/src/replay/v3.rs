//! The replays of version 3, run again by its rules. Frozen, as [`crate::protocol::v3`] is.

mod budget;
mod cells;
mod roll;

use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::{InvalidReplay, Replayed};
use crate::base::game::saved;
use crate::protocol::v3::encode;
use crate::protocol::v3::log::Log;
use crate::protocol::v3::run::Claim;
use crate::{Details, Frame, Game, Hash, Outcome, Seat, Seats, Statement};
use cells::Cells;
use roll::Roll;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Conditions {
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

pub type Lines = super::Lines<Header, Claim>;

/// Whether a line of a file that names no version is older still. Its marks then have no extra delay.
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
            && (120..=600).contains(&it.checkpoint_interval)
    }
}

/// Runs the race of `log` again, whose result has proved `statement`.
pub fn check<G: Game>(
    log: &Log,
    statement: Statement,
    files: &[&Lines],
    make_game: impl FnOnce(&str) -> Option<G>,
) -> Result<Replayed<G>, InvalidReplay> {
    if let Some(file) = files.iter().position(|it| it.headers.iter().any(|it| !it.began(log))) {
        return Err(InvalidReplay::OtherRace { file });
    }
    let header = files.iter().find_map(|it| it.headers.first());
    let conditions = &header.ok_or(InvalidReplay::Empty)?.conditions;
    let last = match statement.outcome {
        Outcome::Finished { frame, .. } => Some(frame),
        Outcome::Void { .. } => None,
    };
    let seats = statement.lives.len();
    let mut roll = Roll::new(Seats::first(seats), log.starters, conditions);
    let inputs = Cells::merge(files, log)?.play(&mut roll, log, last)?;

    let mut game = make_game(&conditions.rules).ok_or(InvalidReplay::OtherGame)?;
    let mut state = game.start();
    if Hash::of(&saved(&game, &state)) != conditions.state {
        return Err(InvalidReplay::OtherGame);
    }
    let mut changes = log.changes.clone();
    changes.sort_by_key(|&(frame, ..)| frame);
    let last = Frame(inputs.len() as i32 - 1);
    let is_void = matches!(statement.outcome, Outcome::Void { .. });
    let unconfirmed_removals = statement.removed.iter().copied().filter(|_| is_void).collect();
    let mut race = Replayed {
        game,
        statement,
        last,
        changes,
        fork: None,
        unconfirmed_removals,
        seats,
        inputs,
    };
    race.run(&mut state);
    confirm_end(&race, &state, log, &roll)?;
    Ok(race)
}

fn confirm_end<G: Game>(
    Replayed { game, statement, last, .. }: &Replayed<G>,
    state: &G::State,
    log: &Log,
    roll: &Roll,
) -> Result<(), InvalidReplay> {
    let Outcome::Finished { frame, hash, ranking } = &statement.outcome else { return Ok(()) };
    let other = |what| InvalidReplay::OtherEnd { frame: *last, what };
    let by_game = game.ranking(state).filter(|_| frame == last).ok_or(other("last frame"))?;
    let (details, finished_at) = (game.details(state), |seat| game.finished_at(state, seat));
    let (by_game, tied) = final_ranking((&by_game, &details), (log, roll), finished_at);
    let details = Details { tied, ..details };
    if Hash::of(&saved(game, state)) != *hash {
        Err(other("state"))
    } else if by_game != *ranking || details.places(ranking) != statement.places {
        Err(other("ranking"))
    } else if details.teams != statement.teams {
        Err(other("list of teams"))
    } else if details.payload != statement.payload {
        Err(other("payload"))
    } else {
        Ok(())
    }
}

/// The game's ranking with leavers and then removed seats last, unless they had finished, and who still draws.
fn final_ranking(
    (by_game, details): (&[Seat], &Details),
    (log, roll): (&Log, &Roll),
    finished_at: impl Fn(Seat) -> Option<Frame>,
) -> (Vec<Seat>, Seats) {
    let unfinished = |seat, gone| finished_at(seat).is_none_or(|at| at >= gone);
    let gave_up = |seat| roll.left(seat).is_some_and(|it| unfinished(seat, it));
    let is_last = |&(gone, seat)| (gave_up(seat) || unfinished(seat, gone)).then_some(seat);
    let last = Vec::from_iter(log.removals.iter().filter_map(is_last));
    let mut ranking = Vec::from_iter(by_game.iter().copied().filter(|seat| !last.contains(seat)));
    ranking.sort_by_key(|&seat| gave_up(seat));
    let places = details.places(by_game);
    let place = |seat: Seat| places.get(seat.index()).filter(|_| !gave_up(seat));
    let draws =
        ranking.windows(2).filter(|it| place(it[1]).is_some() && place(it[0]) == place(it[1]));
    let tied = draws.map(|pair| pair[1]).collect();
    ranking.extend(last.iter().rev());
    (ranking, tied)
}
