//! Promise 5: one result, true to the race, signed by a majority who all agree on it.

use skidline_sync::{Frame, Hash, Outcome, Seat, Seats};

use super::Found;
use crate::evidence::{Evidence, Life, SECOND, Verified};
use crate::trace::{self, Entry};

pub fn check(race: &Evidence, found: &mut Found) {
    for seat in race.seats {
        file_matches_end(race, seat, found);
    }
    let Some((first_seat, first)) = race.verified().next() else { return };
    true_to_the_race(race, first_seat, first, found);
    let mut signers = Seats::NONE;
    for (seat, result) in race.verified() {
        let remaining = race.seats - result.statement.removed.iter().copied().collect();
        if result.text != first.text {
            found.add(seat, None, format_args!("its result differs from seat {first_seat}'s"));
        } else if 2 * (result.signers & remaining).len() <= remaining.len() {
            let what = format_args!("its result's signers {:?} are no majority", result.signers);
            found.add(seat, None, what);
        }
        signers = signers | result.signers;
    }
    let Outcome::Finished { frame, hash, .. } = first.statement.outcome else { return };
    for signer in signers {
        let lives = &race.lives[signer];
        // A killed process takes its last lines with it.
        let died_before = |life: &Life| {
            let written = race.clocks.at(life, life.lines[life.lines.len() - 1].t);
            race.scenario.is_some() && written + SECOND < race.timeliness.signed.time_of(frame)
        };
        let is_whole =
            !lives.is_empty() && lives.iter().all(|it| it.end.is_some() || died_before(it));
        match last_word(race, signer, frame) {
            Some(own) if own != hash => {
                found.add(signer, frame, "signed the result while holding another state");
            }
            None if is_whole => found.add(signer, frame, "signed a state that it never had"),
            _ => {}
        }
    }
}

fn file_matches_end(race: &Evidence, seat: Seat, found: &mut Found) {
    use trace::Outcome::{Finished, NoQuorum, Void};
    let last_life = race.lives[seat].last();
    let ended = last_life.and_then(|life| life.end).map(|(_, end)| end.outcome);
    let held = match &race.results[seat] {
        Some(Err(problem)) => return found.add(seat, None, format_args!("bad result: {problem}")),
        Some(Ok(result)) => Some(trace::Outcome::of(&result.statement)),
        None => None,
    };
    // A restarted process trusts no disk, so it may give up beside its forerunner's result.
    let restarted = last_life.is_some_and(|life| life.restarted);
    let claims = |ended| matches!(ended, Finished | Void) || ended == NoQuorum && !restarted;
    match (ended.filter(|&ended| claims(ended)), held) {
        (Some(ended @ (Finished | Void)), None) => {
            found.add(seat, None, format_args!("ended {ended}, but has no result file"));
        }
        (Some(ended), Some(held)) if ended != held => {
            found.add(seat, None, format_args!("ended {ended}, but its result says {held}"));
        }
        _ => {}
    }
}

fn true_to_the_race(race: &Evidence, seat: Seat, result: &Verified, found: &mut Found) {
    let (said, ruled): (Seats, _) =
        (result.statement.removed.iter().copied().collect(), race.rulings.removed());
    if said != ruled {
        let what = format_args!("its result removes {said:?}, but the rulings remove {ruled:?}");
        found.add(seat, None, what);
    }
    let Outcome::Finished { frame, hash, ranking } = &result.statement.outcome else { return };
    if !race.history.vouches_for(*frame, hash) {
        let what = format_args!("its result's hash {hash:?} is not the state that was settled");
        found.add(seat, *frame, what);
    }
    if ranking.len() != race.seats.len() || race.seats != ranking.iter().copied().collect() {
        found.add(seat, *frame, "its result does not rank each seat once");
    }
}

/// The last state at `at` that the seat settled or loaded.
fn last_word(race: &Evidence, seat: Seat, at: Frame) -> Option<Hash> {
    let entries = race.lives[seat].iter().flat_map(|life| life.entries());
    entries.rev().find_map(|entry| match *entry {
        Entry::Settle { frame, hash, .. } if frame == at => Some(hash),
        Entry::Load { snapshot, .. } if snapshot.frame == at => Some(snapshot.hash),
        _ => None,
    })
}
