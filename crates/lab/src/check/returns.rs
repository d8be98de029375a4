//! A player who comes back races as soon as it has a state, and soon has its usual lag.

use std::ops::Range;

use skidline_sync::{FRAMES_PER_SECOND, Frame, Seat};

use super::Found;
use super::sole_trouble::SoleTrouble;
use crate::evidence::{Evidence, RULING, SECOND, TWO_SECONDS, Us, frames, us};
use crate::scenario::{Direction, FaultKind};
use crate::trace::Entry;

/// In frames: how far a seat's lag wanders on a far network with no fault at all.
const WANDERS: i32 = 4;
/// A peer replays at least this many times as fast as the race ran.
const REPLAY_SPEED: Us = 10;

pub fn check(race: &Evidence, found: &mut Found) {
    has_its_usual_lag(race, found);
    races_after_a_fetch(race, found);
}

/// The return stalls every screen on a far network, so the lag that the others gain by it is allowed too.
fn has_its_usual_lag(race: &Evidence, found: &mut Found) -> Option<()> {
    use FaultKind::{Cut, Kill, Pause, Transfer};
    let SoleTrouble { seat, fault, on } = SoleTrouble::of(race)?;
    let is_upload = (fault.kind, fault.direction) == (Transfer, Direction::Out);
    let [absence] = race.rulings.absences(seat)[..] else { return None };
    let (began, back) = (race.timeliness.shown.at(on.start), absence.until);
    let is_over = (race.timeliness.shown.at(on.end)..race.history.reach()).contains(&back);
    if !is_over || !(is_upload || matches!(fault.kind, Cut | Kill | Pause)) {
        return None;
    }
    let second_from = |first: Frame| first..first + FRAMES_PER_SECOND;
    let rise = |seat| {
        let before = median_lag(race, seat, second_from(began - 3 * FRAMES_PER_SECOND / 2))?;
        Some(median_lag(race, seat, second_from(back + TWO_SECONDS))? - before)
    };
    let (own, others) = (rise(seat)?, race.seats.without(seat).iter().filter_map(rise).max()?);
    (own > others.max(0) + frames(WANDERS) + frames(1) / 2).then(|| {
        let more = own / frames(1);
        let what =
            format_args!("has {more} frames more lag than usual, two seconds after its return");
        found.add(seat, back + TWO_SECONDS, what)
    })
}

fn median_lag(race: &Evidence, seat: Seat, of: Range<Frame>) -> Option<Us> {
    let lags = race.lives[seat].iter().map(|life| life.sorted_lags(|frame| of.contains(&frame)));
    let lags = lags.max_by_key(Vec::len)?;
    lags.get(lags.len() / 2).map(|&lag| lag as Us)
}

/// However long a restarted seat took to fetch its snapshot, it has all that it needs to catch up from there.
fn races_after_a_fetch(race: &Evidence, found: &mut Found) -> Option<()> {
    let time = &race.timeliness;
    let [(ref on, fault)] = time.faults[..] else { return None };
    let [seat] = Vec::from_iter(fault.seats)[..] else { return None };
    let life = race.lives[seat].last().filter(|it| it.restarted)?;
    let load = life.lines.iter().find(|it| matches!(it.entry, Entry::Load { .. }))?;
    let loaded = race.clocks.at(life, load.t);
    let (fetch, step) = (loaded - on.end, us(race.scenario?.step_cost(seat)));
    let due = loaded + 2 * RULING + fetch / REPLAY_SPEED + 4 * step * (fetch / frames(1));
    let frame = time.shown.at(due);
    let is_calm = time.spells(|it| it.calm == race.seats).cover(loaded..due + SECOND);
    (is_calm
        && frame + TWO_SECONDS < race.recorded()
        && race.rulings.out_during(seat, frame, frame))
    .then_some(())
    .filter(|()| life.inputs().all(|(t, ..)| race.clocks.at(life, t) > due))
    .map(|()| found.add(seat, frame, "has loaded a snapshot, and does not catch up from it"))
}
