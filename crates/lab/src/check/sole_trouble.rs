//! Races in which only one seat has any trouble. They are held to closer limits than the rest.

use std::ops::Range;

use skidline_sync::{Frame, Seat};

use crate::evidence::{Evidence, SECOND, Us};
use crate::scenario::{ConfigSpec, Fault};
use crate::trace::Entry;

/// With fewer, a seat can't be sure that it is its own line which is late.
const LEAST_SEATS: usize = 5;
/// The time that a race takes to measure its links.
const MEASURED: Us = 2 * SECOND;

/// The only fault of a [plain](is_plain) race. It names one seat, whose line is wired.
pub struct SoleTrouble<'a> {
    pub seat: Seat,
    pub fault: &'a Fault,
    pub on: Range<Us>,
}

impl<'a> SoleTrouble<'a> {
    pub fn of(race: &Evidence<'a>) -> Option<SoleTrouble<'a>> {
        let time = &race.timeliness;
        let [(ref on, fault)] = time.faults[..] else { return None };
        let [seat] = Vec::from_iter(fault.seats)[..] else { return None };
        let was_calm = time.when(|it| it.calm.contains(seat)).cover(0..on.start);
        (on.start >= MEASURED && was_calm && time.is_wired(seat) && is_plain(race, seat))
            .then(|| SoleTrouble { seat, fault, on: on.clone() })
    }
}

/// Whether the race has the default settings and light physics, no process was held, and all but `seat` were wired and calm.
pub fn is_plain(race: &Evidence, seat: Seat) -> bool {
    let (time, others) = (&race.timeliness, race.seats.without(seat));
    let is_light = |seat| race.scenario.is_some_and(|it| it.step_cost(seat).as_millis() < 2);
    let calm = time.when(|it| (others - it.calm).is_empty());
    race.seats.len() >= LEAST_SEATS
        && race.config == ConfigSpec { pace: race.config.pace, ..ConfigSpec::default() }
        && race.config.pace != Some(skidline_sync::Pace::Half)
        && race.scenario.is_some_and(|it| it.network.jitter_ms <= 25.0)
        && race.seats.iter().all(is_light)
        && others.iter().all(|it| time.is_wired(it))
        && calm.cover(0..time.shown.time_of(Frame::NEVER) - SECOND)
        && !race.all_lives().flat_map(|it| it.entries()).any(|it| matches!(it, Entry::Held { .. }))
}
