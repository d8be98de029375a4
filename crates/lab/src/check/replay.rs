//! Promise 5 again: the signed inputs that the honest seats saved lead to the result.

use skidline_sync::{InvalidReplay, RaceResult, Replay, Seat};

use super::Found;
use crate::evidence::Evidence;
use crate::game::Maker;
use crate::record::Record;
use crate::trace::{Entry, Outcome};

pub fn check(race: &Evidence, record: &Record, game: Maker, found: &mut Found) {
    // A quorum of liars and unsound seats can sign a state that no inputs lead to.
    let Some(replays) = record.replays.as_ref().filter(|_| !race.outvoted) else { return };
    let Some((holder, _)) = race.verified().next() else { return };
    let Some(Ok(result)) = record.results[holder].as_deref().map(RaceResult::from_json) else {
        return;
    };
    let saved = (race.seats - race.liars).filter(|seat| !replays[seat].is_empty());
    let whole = saved.iter().find(|&seat| saw_it_all(race, seat));
    let parse = |seat: Seat| Replay::parse(&replays[seat]).ok();
    let confirm = |files: Vec<Replay>| (game.replay)(&record.roster, &result, &files);
    // One file is enough, and is spared the other side of a fork that came to light too late.
    if whole.is_some_and(|seat| confirm(Vec::from_iter(parse(seat))).is_ok()) {
        return;
    }
    use InvalidReplay::{Empty, Forked, Missing, OtherGame};
    match confirm(saved.iter().filter_map(parse).collect()) {
        Ok(()) | Err(OtherGame) => {}
        Err(Empty | Missing { .. }) if whole.is_none() => {}
        Err(Forked { seat, .. }) if whole.is_none() && race.liars.contains(seat) => {}
        Err(problem) => {
            found.add(whole, None, format_args!("the replays do not confirm the result: {problem}"))
        }
    }
}

/// Whether one process settled the whole race, with nothing done to it that the scenario doesn't say.
fn saw_it_all(race: &Evidence, seat: Seat) -> bool {
    let [life] = &race.lives[seat][..] else { return false };
    race.scenario.is_some()
        && life.end.is_some_and(|(_, end)| end.outcome == Outcome::Finished)
        && life.last_settled() == race.last_frame()
        && !life.entries().any(|entry| matches!(entry, Entry::Load { .. }))
}
