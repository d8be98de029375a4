//! A thin or full uplink costs its owner some lag, and the others nothing.

use std::ops::Range;

use skidline_sync::{FRAMES_PER_SECOND, Frame, Seat};

use super::Found;
use super::sole_trouble::{SoleTrouble, is_plain};
use crate::evidence::{Evidence, SECOND, TWO_SECONDS, Us, us};
use crate::scenario::{Direction, FaultKind};

/// The longest queue that a seat is sure to race behind.
const BEARABLE: Us = SECOND / 4;
/// A screen that stands still for this long is frozen. No one lost datagram does that.
const FREEZE: Us = SECOND / 10;

pub fn check(race: &Evidence, found: &mut Found) {
    let (time, Some(scenario)) = (&race.timeliness, race.scenario) else { return };
    let is_upload = |it: &SoleTrouble| {
        (it.fault.kind, it.fault.direction) == (FaultKind::Transfer, Direction::Out)
    };
    if let Some(SoleTrouble { seat, on, .. }) = SoleTrouble::of(race).filter(is_upload) {
        let queue = us(scenario.queue(seat));
        let gaps = race.history.gaps(seat);
        let out: i32 = gaps.iter().map(|it| it.end - it.start).sum();
        if queue <= BEARABLE && out >= TWO_SECONDS {
            let what =
                format_args!("was out for {out} frames behind a queue of {} ms", queue / 1000);
            found.add(seat, gaps[0].start, what);
        }
        let due = time.signed.at(on.end + queue) + FRAMES_PER_SECOND;
        if gaps.iter().any(|it| it.contains(&due)) {
            found.add(seat, due, "is still out, a second after its uplink has drained");
        }
        freezes_no_other(race, seat, on.start + 2 * SECOND..on.end, found);
    }
    let thin = race.seats.filter(|it| !time.is_wired(it));
    if let [seat] = Vec::from_iter(thin)[..]
        && time.faults.is_empty()
        && time.lines.as_ref().is_some_and(|it| it.is_only_thin(seat))
        && is_plain(race, seat)
    {
        freezes_no_other(race, seat, 0..time.shown.time_of(Frame::NEVER), found);
    }
}

/// The outages of a wired link freeze a screen now and then, which half a second and a fiftieth of the time allow for.
fn freezes_no_other(race: &Evidence, owner: Seat, during: Range<Us>, found: &mut Found) {
    for life in race.all_lives().filter(|life| life.seat != owner) {
        let shows = life.shows().map(|(t, _)| race.clocks.at(life, t));
        let shows = Vec::from_iter(shows.filter(|at| during.contains(at)));
        let stills = || shows.windows(2).map(|pair| pair[1] - pair[0]);
        let frozen: Us = stills().filter(|&it| it >= FREEZE).sum();
        if frozen > SECOND / 2 + stills().sum::<Us>() / 50 {
            let what =
                format_args!("was frozen for {} ms by the uplink of seat {owner}", frozen / 1000);
            found.add(life.seat, None, what);
        }
    }
}
