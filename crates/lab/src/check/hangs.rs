//! A game that hangs keeps its seat until the race has gone on for a window without it.

use skidline_sync::{Change, Frame, Seat, Why};

use super::{Found, removals};
use crate::evidence::{Evidence, Life, SECOND, Spans, Us, frames, us};
use crate::scenario::{FaultKind, Scenario};
use crate::trace::{Entry, Outcome};

/// How much of a window may be missing, since the others' clocks run on for a second into a stall.
const SLACK: Us = SECOND;

pub fn check(race: &Evidence, scenario: &Scenario, seat: Seat, found: &mut Found) {
    let [life] = &race.lives[seat][..] else { return };
    let is_a_hang = |it| !scenario.pauses(it, seat) && it.kind == FaultKind::Hitch;
    if !race.liars.is_empty() || !race.faults_naming(seat).all(|it| is_a_hang(it.fault)) {
        return;
    }
    let removal = race.rulings.about(seat).find(|it| it.kind == Change::Remove);
    let removal = removal.filter(|it| it.why == Some(Why::Left) || is_always_heard(race, seat));
    let left = life.end.filter(|(_, end)| end.outcome == Outcome::Left);
    let removed = removal.map(|it| removals::reported(race, it));
    let Some(lost) = removed.or(left.map(|(t, _)| race.clocks.at(life, t))) else { return };
    let Some(settled) = settled_as_it_hung(race, life) else { return };
    // Inputs are signed through the wait at the finish too.
    let missed = frames(race.timeliness.signed.at(lost) - settled);
    if missed + SLACK < us(race.config.window()) {
        let seconds = missed as f64 / 1e6;
        let what = format_args!(
            "lost its seat, though the race had gone on for only {seconds:.1} s without its game"
        );
        found.add(seat, settled.max(Frame(0)), what);
    }
}

/// Whether nothing but its game can have the seat timed out.
fn is_always_heard(race: &Evidence, seat: Seat) -> bool {
    let time = &race.timeliness;
    time.is_wired(seat) && time.faults.iter().all(|(_, it)| it.kind == FaultKind::Hitch)
}

/// The last frame that the game had settled when it first hung for longer than the window.
fn settled_as_it_hung(race: &Evidence, life: &Life) -> Option<Frame> {
    let time = &race.timeliness;
    let own = time.faults.iter().filter(|(_, it)| it.seats.contains(life.seat));
    let hangs = Spans::from_iter(own.map(|(on, _)| on.clone()));
    let hang = hangs.iter().find(|it| it.end - it.start > us(race.config.window()))?;
    let before = life.lines.iter().filter(|it| race.clocks.at(life, it.t) <= hang.start);
    let settled = before.filter_map(|line| match line.entry {
        Entry::Settle { frame, .. } => Some(frame),
        _ => None,
    });
    Some(settled.max().unwrap_or(Frame::START))
}
