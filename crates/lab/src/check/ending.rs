//! How a race ends: with a result whenever one is owed, void only for a real lie, and nobody hung.

use std::time::Duration;

use skidline_sync::{Outcome, Seat};

use super::Found;
use super::owed::Owed;
use super::survivors::gave_up_in_touch;
use crate::evidence::{Befell, Evidence};
use crate::scenario::FaultKind;
use crate::trace::Outcome::{Finished, Left, Removed, Void};

pub fn check(race: &Evidence, owed: &Owed, timely: &Owed, found: &mut Found) {
    match race.statement().map(|statement| &statement.outcome) {
        Some(&Outcome::Void { cheater }) if !race.liars.contains(cheater) => {
            found.add(cheater, None, "is named as the cheater, but never lied");
        }
        None if timely.result => {
            found.add(None, race.history.reach(), "no result, though a quorum stayed in touch");
        }
        None => {
            if let Some(seats) = gave_up_in_touch(race, owed) {
                let what = format_args!("no result, though the quorum {seats:?} ended up in touch");
                found.add(None, race.history.reach(), what);
            }
        }
        Some(_) => {}
    }
    if race.scenario.is_none() && race.all_lives().next().is_none() {
        found.add(None, None, "no seat left a trace");
    }
    for seat in race.seats - race.liars {
        seat_ends(race, timely, seat, found);
    }
}

fn seat_ends(race: &Evidence, owed: &Owed, seat: Seat, found: &mut Found) {
    let last_life = race.lives[seat].last();
    let shown = last_life.and_then(|life| life.shows().last()).map(|(_, frame)| frame);
    let mut faults = race.faults_naming(seat);
    // In a race run by hand, anyone may have been killed or told to quit.
    let by_hand = race.scenario.is_none();
    let Some((_, end)) = last_life.and_then(|life| life.end) else {
        let stopped = faults.any(|befell| match befell.fault.kind {
            FaultKind::Absent => true,
            FaultKind::Kill | FaultKind::Pause => befell.ended.is_none(),
            FaultKind::Hitch => {
                befell.ended.is_none()
                    && race.scenario.is_some_and(|it| it.pauses(befell.fault, seat))
            }
            _ => false,
        });
        if !stopped && !by_hand {
            found.add(seat, shown, "never ended: it hung or crashed");
        }
        return;
    };
    let has_result = matches!(end.outcome, Finished | Void);
    if end.outcome == Removed && !race.rulings.removed().contains(seat) {
        found.add(seat, shown, "ended removed, but no ruling removes it");
    } else if end.outcome == Left && !by_hand && !is_made_to_leave(race, seat) {
        found.add(seat, shown, "ended left, but was never told to quit");
    } else if owed.result && owed.well_connected.contains(seat) && !has_result {
        let what = format_args!("ended {}, though steady and well connected", end.outcome);
        found.add(seat, shown, what);
    }
}

/// A game that hangs for longer than the window leaves, as if it had been told to quit. Hitches
/// that overlap are one hang.
fn is_made_to_leave(race: &Evidence, seat: Seat) -> bool {
    let of_kind = |kind| race.faults_naming(seat).filter(move |it| it.fault.kind == kind);
    let hung = of_kind(FaultKind::Hitch).any(|first| {
        let after = |it: &Befell| Some(Duration::from_micros(it.began?.t - first.began?.t));
        let joined = of_kind(FaultKind::Hitch).filter(|it| first.covers(it));
        let mut spans = joined.map(|it| Some(after(&it)? + it.lasted()?)).chain([first.lasted()]);
        spans.any(|span| span.is_none_or(|span| span > race.config.window()))
    });
    hung || of_kind(FaultKind::Quit).next().is_some()
}
