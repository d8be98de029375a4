//! Promise 5 again: the signed inputs that the honest seats saved lead to the result.

use skidline_sync::{InvalidReplay, RaceResult, Replay, Seat};

use super::Found;
use crate::evidence::{Crossings, Evidence};
use crate::game::Maker;
use crate::record::Record;
use crate::trace::{Entry, Outcome};

/// When each kart crossed the line, or what the replays have against the result. `None` if they can't tell.
pub type Rerun = Option<Result<Crossings, InvalidReplay>>;

pub fn rerun(race: &Evidence, record: &Record, game: Maker) -> Rerun {
    let (replays, (holder, _)) = (record.replays.as_ref()?, race.verified().next()?);
    let result = RaceResult::from_json(record.results[holder].as_deref()?).ok()?;
    let saved = (race.seats - race.liars).filter(|seat| !replays[seat].is_empty());
    let whole = saved.iter().find(|&seat| saw_it_all(race, seat));
    let parse = |seat: Seat| Replay::parse(&replays[seat]).ok();
    let confirm = |files: Vec<Replay>| (game.replay)(&record.roster, &result, &files);
    // One file is enough, and is spared the other side of a fork that came to light too late.
    if let Some(Ok(crossed)) = whole.map(|seat| confirm(Vec::from_iter(parse(seat)))) {
        return Some(Ok(crossed));
    }
    use InvalidReplay::{Empty, Forked, Missing};
    match confirm(saved.iter().filter_map(parse).collect()) {
        Err(Empty | Missing { .. }) if whole.is_none() => None,
        Err(Forked { seat, .. }) if whole.is_none() && race.liars.contains(seat) => None,
        told => Some(told),
    }
}

pub fn check(race: &Evidence, rerun: &Rerun, found: &mut Found) {
    let Some(Err(problem)) = rerun else { return };
    let bug = match problem {
        InvalidReplay::OtherGame => Some("C1"),
        // A quorum of liars and unsound seats can sign a state that no inputs lead to. That explains no false place in a true state.
        InvalidReplay::OtherEnd { what: "state" | "last frame", .. } if race.outvoted => {
            Some("W24")
        }
        _ => None,
    };
    found.add_as(bug, None, None, format_args!("the replays do not confirm the result: {problem}"));
}

/// Whether one process settled the whole race, with nothing done to it that the scenario doesn't say.
fn saw_it_all(race: &Evidence, seat: Seat) -> bool {
    let [life] = &race.lives[seat][..] else { return false };
    race.scenario.is_some()
        && life.end.is_some_and(|(_, end)| end.outcome == Outcome::Finished)
        && life.last_settled() == race.last_frame()
        && !life.entries().any(|entry| matches!(entry, Entry::Load { .. }))
}
