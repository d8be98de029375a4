//! When this peer countersigns, and what it knows of the [`Absentees`] at the finish.

use super::{Facts, giving_up, player};
use crate::base::time::FRAME;
use crate::finish::absentees::Absentees;
use crate::protocol::checkpoint::{Checkpoint, Countersign};
use crate::protocol::roll::Roll;
use crate::{PerSeat, Seats};

/// The newest certificate, if this seat's player is there and may have had no hand in its frame.
///
/// A peer with no state can't tell which frame is the last, so it signs each. Ask only when the game has just run, or
/// has come to the last frame. It says nothing for the state, and so does not wait to believe that.
pub fn due(facts: &Facts) -> Option<Countersign> {
    let Checkpoint { frame, state, .. } =
        *facts.checkpoints.with_a_quorum().max_by_key(|it| it.frame)?;
    let roll = facts.history().at(frame).filter(|_| !facts.recovery.has_lost_state());
    let is_due = roll.is_none_or(|it| it.forfeits_from(facts.me).is_some())
        && !facts.checkpoints.countersigners(frame).contains(facts.me)
        && !player::reports_leaving(facts)
        && facts.finish.ending().is_none();
    is_due.then_some(Countersign { frame, state })
}

/// The seats that are unheard or hear nobody, once its game has come to the last frame and anyone can countersign that.
pub fn unreached(facts: &Facts) -> Option<Seats> {
    facts.simulation.finish().and(facts.checkpoints.certificate(facts.simulation.settled()))?;
    let deaf = facts.network.reporting(|seat, its| its.heard.without(seat).is_empty());
    let missed = Seats::ALL.filter(|seat| facts.attendance.witness().missed_for(seat) > 0);
    // One that has given up its seat is not being kept from signing, and earns a later process no time.
    Some((deaf | missed) - facts.leavers())
}

/// `None` until its game has come to the last frame.
pub fn absentees<'a>(facts: &Facts<'a>) -> Option<Absentees<'a>> {
    let last = last_roll(facts)?;
    let absent = Seats::ALL.filter(|seat| last.forfeits_from(seat).is_some());
    Some(Absentees {
        last,
        rules: facts.history().rules(),
        crossed: facts.simulation.crossed(),
        members: facts.lineup().members(),
        countersigners: facts.checkpoints.countersigners(last.frame()),
        excused: absent.filter(|seat| giving_up::is_excused(facts, seat)),
        wait: facts.finish.wait(),
        missed_for: PerSeat::from_fn(|seat| facts.attendance.witness().missed_for(seat)),
    })
}

/// The members that raced to the last frame, but whose windows had closed before its game came to that. The race has
/// stood still for so long, and has no frame left in which the roll could time them out.
pub fn overstayed(facts: &Facts) -> Seats {
    let over = last_roll(facts).zip(facts.finish.over_since());
    let Some((last, since)) = over else { return Seats::NONE };
    let over_for = (facts.now - since).div_duration_f32(FRAME) as i32;
    let missed_for = |seat| facts.attendance.witness().surely_missed_for(seat) - over_for;
    // One that voted on that frame before it went had seen the race out.
    let through = facts.checkpoints.voters_at(last.frame()) - facts.network.connected();
    ((last.played() & facts.lineup().members()) - through).filter(|seat| {
        facts.history().rules().outlasts_window(missed_for(seat))
            && last.forfeits_from(seat).is_none_or(|at| at > last.frame())
            && !giving_up::is_excused(facts, seat)
    })
}

/// The roll of the last frame, while its game is there. A load takes that back before `over_since` shows it.
fn last_roll<'a>(facts: &Facts<'a>) -> Option<&'a Roll> {
    facts.simulation.finish().and(facts.history().at(facts.simulation.settled()))
}
