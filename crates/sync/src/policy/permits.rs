//! Where this peer stands, and so whether it may sign, vote and simulate.

use super::{Facts, signing};
use crate::attendance::line::Answers;
use crate::base::sorted;
use crate::base::time::FRAME;
use crate::protocol::checkpoint::Checkpoint;
use crate::protocol::mark::Term;
use crate::protocol::packet::Report;
use crate::protocol::roll::Roll;
use crate::protocol::run::MIN_RUN;
use crate::tuning::CLOCK_LEAD;
use crate::{Frame, Status};

/// How far the race has come. It is derived, never stored: a load or a ruling can move it back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Lobby,
    Running,
    /// The simulation has settled the last frame.
    Over,
    FailedClosed,
    Ended,
}

/// This peer's part in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Role {
    Active,
    /// It has a state, but its inputs don't count.
    Suspended,
    /// It has no state that is of any use.
    Stateless,
}

fn phase(facts: &Facts) -> Phase {
    match () {
        () if facts.finish.ending().is_some() => Phase::Ended,
        () if !facts.log().started() => Phase::Lobby,
        () if facts.has_failed_closed() => Phase::FailedClosed,
        () if facts.simulation.is_over() => Phase::Over,
        () => Phase::Running,
    }
}

fn role(facts: &Facts) -> Role {
    match () {
        () if facts.recovery.has_lost_state() => Role::Stateless,
        () if facts.is_active() => Role::Active,
        () => Role::Suspended,
    }
}

pub fn status(facts: &Facts) -> Status {
    match (phase(facts), role(facts)) {
        (Phase::Lobby, _) => Status::Lobby,
        (Phase::Running, Role::Active) if facts.pacer.frame() < Frame(0) => Status::Countdown,
        (Phase::Running, Role::Active) => Status::Racing,
        (Phase::Running, Role::Suspended | Role::Stateless) => Status::Rejoining,
        (Phase::Over | Phase::FailedClosed, _) => Status::Finishing,
        (Phase::Ended, _) => Status::Ended,
    }
}

pub fn may_simulate(facts: &Facts) -> bool {
    match (phase(facts), role(facts)) {
        (Phase::FailedClosed | Phase::Ended, _) | (_, Role::Stateless) => false,
        _ => !facts.simulation.is_loading(),
    }
}

/// Whether the game may have a decided frame. It rests on what this peer holds and has signed, and if that
/// never gets out, the others strike this seat and undo the frame. So when their word is overdue, it stalls.
pub fn may_release(facts: &Facts, decided: &Roll) -> bool {
    let line = facts.attendance.line();
    let is_as_usual = || {
        decided.is_firm(facts.me) && !line.waits_for_word()
            || line.answers() < Answers::Overdue && has_got_out(facts, decided)
    };
    decided.played().contains(facts.me) && is_as_usual() || stands(facts, decided)
}

/// Whether so many others have decided the frame that no quorum can strike before it.
fn stands(facts: &Facts, decided: &Roll) -> bool {
    let (frame, history, log) = (decided.frame(), facts.history(), facts.log());
    let heard = facts.lineup().members() & facts.network.reporting(|_, _| true);
    let has_decided = |_, its: &Report| its.height == log.height() && its.decided() >= Some(frame);
    let witnesses = (heard & facts.network.reporting(has_decided)).len();
    let needed = match facts.lineup().members().len() - log.quorum() {
        // One that only watches must keep up to be let back in, however few its links.
        spare if !decided.played().contains(facts.me) => spare.min(heard.len().div_ceil(2)),
        // That one may be the only juror that had this peer's input, and fail before it has signed so.
        1 if frame > history.confirmed() => 2,
        spare => spare,
    };
    // A racer with few links must make do with those. Stuck peers would not have signed so far.
    let has_passed = history.frame() - frame > CLOCK_LEAD + facts.pacer.allowance();
    witnesses >= needed || has_passed && 2 * witnesses > heard.len() || log.outcome().is_some()
}

/// Whether a juror holds this peer's input for a frame, and as far as can be told its verdict on each that is dropped there.
fn has_got_out(facts: &Facts, decided: &Roll) -> bool {
    let (me, frame, history) = (facts.me, decided.frame(), facts.history());
    let Some(own) = facts.inputs.own() else { return true };
    let held = |juror| own.acknowledged[juror].max(signing::signed_for(facts, juror));
    let Some(held) = decided.played().iter().filter_map(held).max() else { return true };
    let mark = facts.streams().cell(me, own.term, held).map(|cell| cell.mark);
    let has_verdict = |seat| mark.is_none_or(|mark| mark.judges(held, seat) >= frame);
    let was_juror = history.at(frame - 1).is_some_and(|it| it.jurors().contains(me));
    let has_verdicts = !was_juror || decided.dropped().without(me).iter().all(has_verdict);
    let hangs_by_one =
        frame > history.confirmed() && history.doubts(&facts.evidence()).iter().count() == 1;
    // The screen guesses so far ahead, and may be a frame ahead of the clock. Until then a wait costs nothing.
    let can_wait = facts.pacer.frame() + 1 - frame < facts.identity.config().max_rollback.into();
    (held >= frame || decided.dropped().contains(me))
        && !hangs_by_one
        && (has_verdicts || !can_wait && !facts.attendance.line().is_doubtful())
        && !(can_wait && facts.attendance.line().answers() == Answers::Slow)
}

/// The term to sign inputs in, if this is a time to sign.
///
/// A suspended seat shows that it is ready by delivering, so it signs only while it keeps up. One
/// that has settled what did not stand goes silent, so as to be suspended and rejoin.
pub fn signing_term(facts: &Facts) -> Option<Term> {
    let (me, term) = (facts.me, facts.inputs.own()?.term);
    let may_sign = match (phase(facts), role(facts)) {
        (Phase::Running | Phase::Over, Role::Active) => true,
        (Phase::Running | Phase::Over, Role::Suspended) => keeps_up(facts) && !is_held_up(facts),
        _ => false,
    };
    (may_sign && facts.streams().followed_term(me) == term).then_some(term)
}

/// A process that has restarted catches up before it votes, unless there is no race left to see.
pub fn may_vote(facts: &Facts) -> bool {
    let informed = match phase(facts) {
        Phase::Lobby | Phase::FailedClosed => true,
        Phase::Running | Phase::Over => facts.consensus.is_caught_up(),
        Phase::Ended => false,
    };
    informed && facts.is_admitted() && facts.lineup().members().contains(facts.me)
}

pub fn may_vote_on_checkpoint(facts: &Facts) -> bool {
    let is_ready = |next: &Checkpoint| facts.may_sign_for(next.frame);
    facts.checkpoints.unvoted().is_some_and(is_ready)
        && facts.is_admitted()
        && !facts.recovery.is_needed()
}

/// Whether its physics is level with its history, and that is no further behind the racing peers
/// than their own can be.
fn keeps_up(facts: &Facts) -> bool {
    let (decided, pacer) = (facts.history().frame(), facts.pacer);
    let unplayed = decided.min(pacer.frame()) - facts.simulation.settled();
    let near = |reported| reported - decided <= CLOCK_LEAD + 2 * pacer.allowance();
    (facts.simulation.is_over() || unplayed <= MIN_RUN)
        && !facts.recovery.is_needed()
        && (facts.reported_frame().is_none_or(near) || facts.consensus.standstill().is_hopeless())
}

/// Whether a queue on this peer's line keeps its inputs from coming in time, in a race that can go
/// on without it. It could pass for ready now and then, only to be charged and sit out for longer.
fn is_held_up(facts: &Facts) -> bool {
    let allowed = FRAME * 2 * (facts.pacer.allowance() - 1) as u32;
    let far = facts.network.links().seats(|link| link.round_trip() > Some(allowed));
    facts.network.is_uplink_full()
        && (far & facts.racing()).len() >= 2
        && facts.racing().len() >= facts.log().quorum()
}

/// Whether a new process has a state, and holds what a quorum of the others held when it came.
/// Its halts then cover all that a quorum may have settled with its last life among them.
pub fn has_caught_up(facts: &Facts) -> bool {
    let (racing, streams) = (facts.racing(), facts.streams());
    let held = streams.held();
    let covers = |its: &Report| {
        // What a seat has signed far ahead of the rest, nobody has settled.
        let frames = sorted(racing.iter().map(|seat| its.held.of(seat)));
        let used = frames.get(frames.len() / 2).map_or(Frame::NEVER, |&it| it + CLOCK_LEAD);
        let same = racing.filter(|seat| its.term(seat) == streams.followed_term(seat));
        same.iter().all(|seat| held[seat] >= its.held.of(seat).min(used))
    };
    let others = facts.lineup().members().without(facts.me);
    let covered = others & facts.network.links().seats(|it| it.first_report().is_some_and(covers));
    let knows = covered.len() >= facts.log().quorum().min(others.len());
    // One liar's report can spoil that quorum. But a race that flows soon leaves those frames behind.
    let standstill = facts.consensus.standstill();
    let is_level = |reported| reported - facts.history().frame() <= 2 * facts.pacer.allowance();
    let has_passed = standstill.is_informed() && facts.reported_frame().is_some_and(is_level);
    facts.log().started()
        && !facts.recovery.has_lost_state()
        && (knows || has_passed || standstill.is_hopeless())
}
