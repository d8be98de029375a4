//! Who may have given up in a long standstill. *Nobody is ranked last for giving up* is kept by those who stay.

use std::time::Duration;

use super::{Facts, intake, signing};
use crate::base::sorted;
use crate::finish::patience::Answer;
use crate::network::link::Link;
use crate::protocol::packet::Report;
use crate::protocol::roll::SeatState;
use crate::protocol::roll::history::Made;
use crate::tuning::CATCH_UP;
use crate::{Change, Config, Frame, PerSeat, Seat, Seats};

/// Whether another peer may be about to give up. That one's settings are not known here.
pub fn is_long_standstill(facts: &Facts) -> bool {
    facts.finish.lookback().longest_wait() + CATCH_UP >= Config::LEAST_PATIENCE
}

/// Whether the seat has not raced since such a standstill. Nobody signs two intervals into one.
pub fn may_have_given_up(facts: &Facts, seat: Seat) -> bool {
    let (history, lookback) = (facts.history(), facts.finish.lookback());
    let (counted, _) = history.roll().last_counted(seat);
    let is_recent = |at| counted - at < 2 * history.rules().interval;
    (lookback.stood_still_at(seat).is_some_and(is_recent) || lookback.doubted().contains(seat))
        && !facts.signing_a_leave().contains(seat)
        && !has_outlived_its_window(facts, seat)
}

/// Whether no vote may put the seat last for being away. One that has patience left is away for another reason.
pub fn is_excused(facts: &Facts, seat: Seat) -> bool {
    may_have_given_up(facts, seat) && !facts.finish.lookback().has_patience_left(seat)
}

/// Whether the process that began the race is still in it, and has seen the roll remove it. So that was not for giving up.
fn has_outlived_its_window(facts: &Facts, seat: Seat) -> bool {
    let is_removal = |(_, it): &&Made| (it.seat, it.change) == (seat, Change::Remove);
    let has_seen = || {
        let &(removed, _) = facts.history().decisions().iter().rfind(is_removal)?;
        let (link, first) = (facts.network.links().get(seat)?, facts.lineup().term(seat, 0)?);
        let is_first = facts.lineup().starters().contains(seat) && link.is_life(first.life);
        Some(is_first && !link.has_ended() && link.report()?.decided()? >= removed)
    };
    !facts.history().roll().members().contains(seat) && has_seen() == Some(true)
}

/// Those of them whose inputs show nothing just now. Frames in which this peer has no part may all be from before the
/// standstill, however slowly they come, so only a seat that it hears itself is known to have outlived that.
pub fn known_only_by_old_frames(facts: &Facts) -> Seats {
    let alive = facts.network.connected() - facts.network.links().seats(Link::has_ended);
    let unheard = facts.lineup().members().without(facts.me) - alive;
    unheard.filter(|seat| !facts.is_active() && may_have_given_up(facts, seat))
}

/// The members that may have given up, and are not heard or are too late to come back.
pub fn missed_since_a_standstill(facts: &Facts) -> Seats {
    let excused = facts.lineup().members().filter(|seat| may_have_given_up(facts, seat));
    let is_there = |seat| {
        facts.history().roll().members().contains(seat)
            && !signing::observation(facts).unheard.contains(seat)
    };
    excused.filter(|seat| !is_there(seat))
}

/// Whether no kart of a member that may have given up stands still at `frame`. A league goes by the standings of a record or a void.
///
/// To be heard is not enough: a peer that wakes first reads what was sent long ago. One that is in the dark takes it that anyone may have.
pub fn is_fair(facts: &Facts, frame: Frame) -> bool {
    let roll = facts.history().roll();
    let not_driving = facts.lineup().members().filter(|seat| roll.last_counted(seat).0 < frame);
    not_driving.iter().all(|seat| !may_have_given_up(facts, seat) && !is_in_the_dark(facts))
}

/// How much of its patience this peer reports having used up, in whole seconds. One, as in any countdown, is left out.
pub fn spent(facts: &Facts) -> u8 {
    let seconds = facts.finish.fruitless().max(facts.finish.out_of_touch()).as_secs();
    if seconds > 1 { seconds.min(u8::MAX.into()) as u8 } else { 0 }
}

/// How far this process has signed, and what each other has [`spent`] since the last of those inputs that it has decided.
pub fn answers(facts: &Facts) -> Option<(Frame, PerSeat<Option<Answer>>)> {
    let term = facts.inputs.own()?.term;
    let answer = |seat| {
        let (word, _) = intake::reported_word(facts, seat)?.word;
        let roll = facts.history().at(word.min(facts.attendance.accord().shared(seat)?))?;
        let SeatState::Active { term: its, since } = roll.state(facts.me) else { return None };
        let (frame, _) = roll.last_counted(facts.me);
        let spent =
            facts.network.links().get(seat).filter(|it| !it.has_ended())?.report()?.legacy.spent;
        let spent = Duration::from_secs(u64::from(spent.max(1)) + 1);
        (its == term && frame >= since).then_some(Answer { frame, spent })
    };
    Some((facts.streams().get(facts.me, term)?.held(), PerSeat::from_fn(answer)))
}

/// What this peer reports for that, in seconds. A standstill is soon out of the look-back, but stays long while a seat is missed.
pub fn waited(facts: &Facts) -> u8 {
    let is_missed = !missed_since_a_standstill(facts).is_empty() || is_in_the_dark(facts);
    let least = if is_missed { Config::LEAST_PATIENCE } else { Duration::ZERO };
    facts.finish.lookback().excess().max(least).as_secs().min(u8::MAX.into()) as u8
}

/// For a process that came after the start: the wait that more members report than can be liars, and who has raced.
///
/// With too few reports to outvote liars both ways it errs toward a long wait, which can only withhold a vote.
pub fn legacy(facts: &Facts) -> Option<(Duration, Seats)> {
    let lineup = facts.lineup();
    let waits = sorted(facts.network.fresh_reports().map(|its| its.legacy.waited));
    let believed = waits.len().saturating_sub(lineup.liars()).max(lineup.liars() + 1);
    let waited = waits.into_iter().take(believed).max().unwrap_or(0);
    let company = lineup.members().filter(|seat| lineup.latest(seat).is_some());
    (!facts.is_first_life()).then_some((Duration::from_secs(waited.into()), company))
}

/// Whether this is a new process that has heard of a long standstill, and has yet to take it over.
///
/// It does not forget, and tells other new processes: those who told it may restart before it catches up.
pub fn is_in_the_dark(facts: &Facts) -> bool {
    let is_long = |its: &Report| {
        let waited = facts.finish.lookback().calm() + Duration::from_secs(its.legacy.waited.into());
        waited + CATCH_UP >= Config::LEAST_PATIENCE
    };
    !facts.is_first_life()
        && !facts.consensus.is_caught_up()
        && (facts.finish.lookback().has_heard_of_one()
            || facts.network.links().iter().filter_map(Link::report).any(is_long))
}
