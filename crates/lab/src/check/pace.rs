//! No minority, and no rival in a duel, can make a player race faster than its own clock.

use skidline_sync::Seats;

use super::{Found, ending};
use crate::evidence::{Evidence, SECOND, Us, frames};
use crate::scenario::FaultKind;

/// A clock that is this near the truth can carry a race.
const TRUE_PPM: f64 = 5000.0;

/// A race may make up for a stall, but never gets ahead of the time since its launch.
pub fn check(race: &Evidence, found: &mut Found) {
    let Some(scenario) = race.scenario else { return };
    let fast = race.seats.filter(|it| scenario.seat(it).clock_ppm > TRUE_PPM)
        | scenario.named_by(|it| it.kind == FaultKind::Clock)
        | race.liars;
    let is_outvoted = |all: Seats| 2 * (all & fast).len() >= all.len().max(3);
    if race.rulings.memberships().any(is_outvoted) {
        return;
    }
    let launched = ending::launched(race);
    for life in race.all_lives().filter(|it| !fast.contains(it.seat)) {
        let lead =
            |t, frame| -> Us { frames(frame) - (race.clocks.at(life, t) - launched) * 1025 / 1000 };
        if let Some((_, frame)) = life.shows().find(|&(t, frame)| lead(t, frame.0) > SECOND) {
            found.add(life.seat, frame, "was made to race faster than its clock");
        }
    }
}
