//! Promise 4: a peer that is back in time loads a certified snapshot and races on. One that is not
//! is removed, told so, and ranked last.

use std::ops::Range;

use skidline_sync::{Certified, Frame, Seat, Why};

use super::{Found, certificates, hangs, places, removals};
use crate::evidence::{
    Evidence, Moment, RULING, SECOND, Spans, TWO_SECONDS, Timeliness, Us, frames, us,
};
use crate::scenario::{FaultKind, Scenario};
use crate::trace::Entry;

const LONG_FETCH: Us = 10 * SECOND;

pub fn check(race: &Evidence, found: &mut Found) {
    loads(race, found);
    let Some(scenario) = race.scenario else { return };
    removals::ranked_last(race, scenario, found);
    removals::have_grounds(race, found);
    for seat in race.seats - race.liars {
        match race.rulings.removals().find(|removal| removal.seat == seat) {
            Some(removal) => removals::removed_are_told(race, removal, found),
            None => {
                removals::gone_are_removed(race, scenario, seat, found);
                places::check(race, scenario, seat, found);
            }
        }
        hangs::check(race, scenario, seat, found);
        races_again(race, scenario, seat, found);
        back_after_transfer(race, scenario, seat, found);
        fetches_once(race, seat, found);
    }
}

fn load(entry: &Entry) -> Option<&Certified> {
    if let Entry::Load { snapshot, .. } = entry { Some(snapshot) } else { None }
}

fn loads(race: &Evidence, found: &mut Found) {
    let mut starting_state = None;
    for life in race.all_lives() {
        for (snapshot, removed) in certificates::held_by(life, load) {
            let Certified { frame, hash, .. } = *snapshot;
            if let Some(flaw) = certificates::flaw(race, snapshot, removed) {
                found.add(life.seat, frame, format_args!("loaded a snapshot, but {flaw}"));
            } else if frame == Frame::START && *starting_state.get_or_insert(hash) != hash {
                found.add(life.seat, frame, "loaded a starting state that differs from another's");
            }
        }
    }
}

/// However long a fetch takes, the inputs since its snapshot are still to be had, so it is not made again.
fn fetches_once(race: &Evidence, seat: Seat, found: &mut Found) {
    let Some(life) = race.lives[seat].last().filter(|_| race.liars.is_empty()) else { return };
    let calm_from = race.timeliness.faults.iter().map(|(on, _)| on.end).max();
    let loads = life.before_first_input().lines.iter();
    let loads = loads.filter_map(|it| Some((race.clocks.at(life, it.t), load(&it.entry)?.frame)));
    if let [.., (first, _), (second, frame)] = Vec::from_iter(loads)[..]
        && calm_from < Some(first - LONG_FETCH)
        && second - first > LONG_FETCH
    {
        found.add(
            seat,
            frame,
            "had to fetch another snapshot, as the last came too late to be of use",
        );
    }
}

/// No seat sits out for longer than its trouble lasts, and the time to rejoin.
fn races_again(race: &Evidence, scenario: &Scenario, seat: Seat, found: &mut Found) {
    let time = &race.timeliness;
    let usual = RULING + removals::loading_time(scenario);
    // Marks take back a process that has its term, so liars who deny the log a quorum can't keep that out.
    let has_term = race.lives[seat].len() == 1
        && race.rulings.about(seat).all(|it| it.why != Some(Why::NoShow));
    let is_backed = |it: &Moment| has_term && it.majority.contains(seat);
    let is_calm =
        |it: &Moment| (it.calm.contains(seat) || is_backed(it)) && !it.upset.contains(seat);
    let is_timely = |it: &Moment| it.timely.contains(seat) || is_backed(it);
    let (calm, mostly_calm) = (time.when(is_calm), time.spells(is_calm));
    for gap in race.history.gaps(seat) {
        let last = gap.end.min(race.recorded()) - 1;
        let out = time.shown.time_of(gap.start)..time.shown.time_of(last);
        // A busy machine holds a process briefly every few seconds. That may slow a return, but not prevent it.
        let has_waited = |allowed| {
            has_waited(time, is_timely, &calm, &out, allowed)
                .or_else(|| has_waited(time, is_timely, &mostly_calm, &out, 2 * allowed))
        };
        kept_out_though_heard(race, seat, &out, found);
        let Some(due) = has_waited(usual) else { continue };
        // A long queue slows each round trip of a fetch, and heavy physics the replay of what was missed.
        // Neither may cost the rest of its race to a seat that was back within its window.
        let missed = due - gap.start;
        let is_promised = gap.end > race.history.reach().min(race.recorded() - 1)
            && frames(missed) <= us(race.config.window()) + usual + SECOND;
        let slow =
            2 * us(scenario.queue(seat)) + 4 * Us::from(missed) * us(scenario.step_cost(seat));
        let allowed = if is_promised { usual } else { usual + slow };
        // One that was lost in a standstill is too late to come back, though nobody may remove it.
        // Its window runs from when it went, though a standstill may have kept that frame from the screens.
        let went = out.start.min(time.signed.time_of(gap.start));
        let is_owed = |due: &Frame| {
            removals::lost_in_a_standstill(race, seat).is_none_or(|at| time.shown.at(at) > *due)
                && !was_timed_out(race, seat, went..time.shown.time_of(*due), &gap)
        };
        if let Some(due) = has_waited(allowed).filter(is_owed) {
            let seconds = allowed as f64 / 1e6;
            let what = format_args!("is still out, {seconds:.1} s after it could have raced again");
            found.add(seat, due, what);
        }
    }
}

/// Whether its window ran out `during` that time, and a removal that ends the `gap` says so, however much later.
fn was_timed_out(race: &Evidence, seat: Seat, during: Range<Us>, gap: &Range<Frame>) -> bool {
    let absences = race.timeliness.when(|it| it.missed.contains(seat));
    race.rulings.about(seat).any(|it| it.why == Some(Why::TimedOut) && gap.contains(&it.frame))
        && absences.within(during).longest() > us(race.config.window())
}

/// No return is owed to a seat that is not calm, or is still loading. Its player sits out all the same.
fn kept_out_though_heard(race: &Evidence, seat: Seat, out: &Range<Us>, found: &mut Found) {
    let time = &race.timeliness;
    let heard = time.when(|it| !it.timely.is_empty() && (it.members - it.missed).contains(seat));
    let is_long =
        |it: &Range<Us>| frames(time.shown.at(it.end) - time.shown.at(it.start)) > 2 * RULING;
    let Some(spell) = heard.within(out.clone()).iter().find(is_long) else { return };
    let what = "was out for over 10 s in which a quorum heard it";
    found.add_as(Some("R7"), seat, time.shown.at(spell.start), what);
}

/// The frame by which the race had run for `allowed` with the seat timely, within one stretch of `calm`.
fn has_waited(
    time: &Timeliness,
    is_timely: impl Fn(&Moment) -> bool,
    calm: &Spans,
    out: &Range<Us>,
    allowed: Us,
) -> Option<Frame> {
    let (mut waited, mut raced) = (0, 0);
    time.moments.iter().find_map(|moment| {
        let during = moment.during.start.max(out.start)..moment.during.end.min(out.end);
        if !calm.cover(moment.during.clone()) {
            (waited, raced) = (0, 0);
        } else if is_timely(moment) && !during.is_empty() {
            waited += during.end - during.start;
            raced += time.shown.at(during.end) - time.shown.at(during.start);
        }
        (waited.min(frames(raced)) > allowed).then(|| time.shown.at(during.end))
    })
}

/// A seat whose queue was full, in a race that nothing else befell, has nothing to load and is back sooner.
fn back_after_transfer(race: &Evidence, scenario: &Scenario, seat: Seat, found: &mut Found) {
    let time = &race.timeliness;
    let [(ref on, only)] = time.faults[..] else { return };
    let queue = us(scenario.queue(seat));
    let due =
        time.shown.at(on.end) + (queue as u64).div_ceil(frames(1) as u64 + 1) as i32 + TWO_SECONDS;
    let drained = on.end + queue..time.shown.time_of(due);
    if (only.kind, only.seats) == (FaultKind::Transfer, seat.into())
        && due < race.history.reach()
        && time.is_wired(seat)
        && time.when(|it| it.calm.contains(seat)).cover(drained)
        && race.rulings.out_during(seat, due, due)
    {
        found.add(seat, due, "is still out, two seconds after its queue has drained");
    }
}
