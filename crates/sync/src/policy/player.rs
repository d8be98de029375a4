//! Whether a seat's player and its game are there, and what this peer says of its own.

use std::time::Duration;

use super::Facts;
use crate::base::{Few, sorted};
use crate::finish::absentees::awaited;
use crate::network::link::Link;
use crate::protocol::packet::{Need, Report};
use crate::protocol::roll::SeatState;
use crate::tuning::{CLOCK_LEAD, RUN_OUT};
use crate::{Frame, Seat, Seats};

/// Whether its game has been away for so long that this peer waits for it no more.
pub fn has_game_hung(facts: &Facts) -> bool {
    facts.simulation.absence() > ample_window(facts)
}

/// Whether its game has hung, and may yet come back to its seat. Until then it fares as a paused process does.
pub fn is_game_awaited(facts: &Facts) -> bool {
    has_game_hung(facts) && facts.finish.leaving_since().is_none()
}

/// A game that has hung must not keep its seat. But as for any seat, its window runs only while the race does.
///
/// The race can end sooner. So such a game [signs nothing](super::permits::signing_term), and countersigns nothing.
pub fn has_game_forfeited(facts: &Facts) -> bool {
    let reached = || facts.reported_frame().filter(|_| facts.recovery.has_lost_state());
    let missed = || reached().unwrap_or(facts.history().frame()) - facts.simulation.settled();
    has_game_hung(facts) && missed() > facts.history().rules().window
}

/// One that is back just as its window closes must still be in time.
pub fn ample_window(facts: &Facts) -> Duration {
    facts.identity.config().rejoin_window + Duration::from_secs(1)
}

/// Whether its reports say so. That times out a suspended seat, from the frame of its suspension. So one that has
/// crossed the line since its last input counted, and before its player left, comes back first, or it would lose its place.
/// One that was out at the finish, and saw it before its player left, never says so.
pub fn reports_leaving(facts: &Facts) -> bool {
    let crossed =
        facts.simulation.crossed()[facts.me].filter(|&at| Some(at) <= facts.finish.left_at());
    let roll = facts.history().roll();
    let has_place_to_lose = matches!(roll.state(facts.me),
        SeatState::Suspended { since } if crossed >= Some(since))
        || roll.left(facts.me).is_none()
            && (roll.undriven_since(facts.me).or(roll.idle_since(facts.me)))
                .is_some_and(|it| crossed >= Some(it))
        || facts.finish.sat_out_the_finish()
        || has_just_outstayed_the_finish(facts);
    facts.finish.leaving_since().is_some() && (!has_place_to_lose || has_game_hung(facts))
}

/// Whether its seat must countersign the last frame, and its player left once that was decided, a moment before its screen had it.
fn has_just_outstayed_the_finish(facts: &Facts) -> bool {
    let last = facts.simulation.settled();
    let is_just_after = |at| (last..last + CLOCK_LEAD).contains(&at);
    facts.attendance.leave_heard_at(facts.me).is_some_and(is_just_after) && must_countersign(facts)
}

/// Whether its game has come to the last frame, and this seat must countersign that.
pub fn must_countersign(facts: &Facts) -> bool {
    let last = facts.simulation.finish().and(facts.history().at(facts.simulation.settled()));
    last.is_some_and(|it| awaited(it, facts.simulation.crossed()).contains(facts.me))
}

/// Whether a leaver's marks say so. One that has just crossed the line stays a member through a short
/// run-out, so that nobody ends the race without it, and it has the result.
pub fn says_leaving(facts: &Facts) -> bool {
    let is_recent = |at| facts.simulation.settled() - at < RUN_OUT;
    let stays = facts.simulation.crossed()[facts.me].is_some_and(is_recent);
    reports_leaving(facts) && (!stays || has_game_hung(facts))
}

pub fn reporting_a_leave(facts: &Facts) -> Seats {
    let me = Seats::from(facts.me).filter(|_| reports_leaving(facts));
    facts.network.links().seats(Link::reports_leaving) | me
}

/// The first frame that its player has no hand in, if it leaves now.
pub fn leaves_at(facts: &Facts) -> Frame {
    facts.pacer.due().min(date_of_leave(facts, facts.me) + 2 * facts.pacer.allowance())
}

/// The frame by which to date a leave of `seat` that begins now. In a freeze the clock is far ahead of the race.
///
/// A late date would win this peer's own quit a place, so that takes an honest member's word. For another's it only
/// has this peer stay longer, so any word will do.
pub fn date_of_leave(facts: &Facts, seat: Seat) -> Frame {
    let decided = decided_by_others(facts);
    let doubted = if seat == facts.me { facts.witnesses() - 1 } else { 0 };
    decided.into_iter().rev().skip(doubted).fold(facts.history().frame(), Frame::max)
}

/// How far each other member says that it has decided, least first.
pub fn decided_by_others(facts: &Facts) -> Few<Frame> {
    let decided = |by| facts.network.links().get(by)?.report()?.decided();
    sorted(facts.lineup().members().iter().filter_map(decided))
}

/// The suspended leavers to vouch for. Liars can keep a window from running, but no seat from coming back to say that it has left.
pub fn to_bring_back(facts: &Facts) -> Seats {
    let (roll, rules) = (facts.history().roll(), facts.history().rules());
    let is_due = |since| roll.frame() - since > 2 * rules.window;
    let overdue = roll.suspended().filter(|seat| roll.out_since(seat).is_some_and(is_due));
    overdue & facts.signing_a_leave()
}

/// The members that tell this peer themselves that they can vote: their process is admitted, has caught up and may
/// halt, it hears somebody, and its game runs.
pub fn voters(facts: &Facts) -> Seats {
    let votes = |seat: Seat, its: &Report| {
        its.heard.contains(seat)
            && its.heard.len() > 1
            && !its.legacy.is_partial
            && its.need != Need::Game
    };
    facts.network.heard(facts.log()) & facts.network.reporting(votes)
}
