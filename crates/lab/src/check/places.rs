//! A seat that was out at the finish keeps its place only if its player was there after it.
//!
//! It goes by what befell the seat, and not by what anybody heard or signed.

use skidline_sync::Seat;

use super::{Found, removals};
use crate::evidence::{Evidence, FOREVER, SECOND, Spans, Us};
use crate::scenario::{FaultKind, Scenario};

/// In frames: the inputs of a seat that has been out for this long are no longer merely late.
const OUT: i32 = 60;
/// A game that ran this soon before the last frame may not yet have been missed by its own node.
const UNNOTICED: Us = SECOND;

/// For a seat that no ruling removes.
pub fn check(race: &Evidence, scenario: &Scenario, seat: Seat, found: &mut Found) {
    let (time, Some(last)) = (&race.timeliness, race.last_frame()) else { return };
    let Some(gap) = race.history.gaps(seat).into_iter().find(|it| it.contains(&last)) else {
        return;
    };
    let may_have_crossed = match race.crossed {
        Some(crossed) => crossed[seat].is_some_and(|at| at < gap.start),
        None => gap.start >= removals::nobody_finished_before(scenario, last),
    };
    let line = match race.crossed {
        Some(crossed) => crossed[seat],
        None => Some(removals::nobody_finished_before(scenario, last)),
    };
    let earned = line.map_or(FOREVER, |at| time.shown.time_of(at));
    let awaited = time.shown.time_of(last) - UNNOTICED..time.decided;
    if gap.start + OUT <= last && !may_have_crossed && away(race, seat, earned).cover(awaited) {
        let what = "went out before the line and was not back by the result, yet keeps its place";
        found.add(seat, gap.start, what);
    }
}

/// When the seat had no game that ran, or no player. Only a new process brings back one who quit.
///
/// One who quits once its kart has crossed the line has `earned` its place, and its process signs for it.
fn away(race: &Evidence, seat: Seat, earned: Us) -> Spans {
    use FaultKind::{Absent, Hitch, Kill, Pause, Quit};
    let own = || race.timeliness.faults.iter().filter(|(_, it)| it.seats.contains(seat));
    let restarts = || own().filter(|(_, it)| it.kind == Kill).map(|(on, _)| on.end);
    Spans::from_iter(own().filter_map(|(on, fault)| match fault.kind {
        Absent | Hitch | Kill | Pause => Some(on.clone()),
        Quit if on.start >= earned => None,
        Quit => Some(on.start..restarts().filter(|&at| at > on.start).min().unwrap_or(FOREVER)),
        _ => None,
    }))
}
