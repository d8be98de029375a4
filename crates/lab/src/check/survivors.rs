//! A result is also owed whenever the traces themselves show a quorum that gave up while in touch.
//!
//! This covers what a scenario alone leaves in doubt, such as seats that restarted and were readmitted.

use skidline_sync::{Change, Seat, Seats};

use super::owed::Owed;
use crate::evidence::{Befell, Evidence, Life, quorum};
use crate::scenario::FaultKind;
use crate::trace::Outcome;

/// How long, in microseconds, they must have been left in peace before the first of them gave up.
const PEACE: u64 = 20_000_000;

/// A quorum of honest, admitted processes that ended `no_quorum` with nothing keeping them apart.
pub fn gave_up_in_touch(race: &Evidence, owed: &Owed) -> Option<Seats> {
    // From a process's first input, which shows that it was admitted, to its end, unless it was killed.
    let span = |seat: Seat| {
        let life = race.lives[seat].last()?;
        let (ended, _) = life.end.filter(|(_, end)| end.outcome == Outcome::NoQuorum)?;
        let (admitted, ..) = life.inputs().next()?;
        let in_doubt = race.faults().any(|Befell { fault, began, .. }| {
            let kills = fault.kind == FaultKind::Kill && fault.seats.contains(seat);
            let alive = |t| (admitted..ended).contains(&t);
            began.is_some_and(|line| !race.same_clock(line, life) || kills && alive(line.t))
        });
        (!in_doubt).then_some(admitted..ended)
    };
    let sound = owed.fit - race.rulings.removed() - race.unsound;
    sound.iter().filter_map(span).find_map(|first| {
        let (from, until) = (first.end.checked_sub(PEACE)?, first.end);
        let on = |befell: &Befell| {
            befell.began.is_some_and(|line| line.t < until)
                && befell
                    .ended
                    .is_none_or(|line| line.t + befell.fault.span().as_micros() as u64 > from)
        };
        let faults: Vec<_> = race.faults().filter(on).map(|befell| befell.fault).collect();
        let hindered = faults.iter().filter(|f| {
            matches!(
                f.kind,
                FaultKind::Pause | FaultKind::Hitch | FaultKind::Delay | FaultKind::Transfer
            )
        });
        let present =
            sound.filter(|seat| span(seat).is_some_and(|it| it.start <= from && it.end >= until));
        let present = present - hindered.flat_map(|fault| fault.seats).collect();
        let linked = |a, b| faults.iter().all(|fault| !fault.cuts(a, b) && !fault.cuts(b, a));
        let reaches = |a, b| present.iter().any(|relay| linked(a, relay) && linked(relay, b));
        let in_touch = present.filter(|a| present.iter().all(|b| reaches(a, b)));
        // Those who could have told them of a removal may all have left.
        let told =
            in_touch.iter().filter_map(|seat| race.lives[seat].last()).flat_map(Life::rulings);
        let removed = told.filter(|it| it.kind == Change::Remove).map(|it| it.seat).collect();
        (in_touch.len() >= quorum(race.seats - removed)).then_some(in_touch)
    })
}
