//! What a process does once the log has given its seat to another.
//!
//! The other may have died since it asked, and the player would then be last. But two processes of a seat take each
//! other's place on every link. So this one only listens: while its successor lives, the members write to that, or
//! report hearing it. It asks for the seat again only after half a window in which none has.

use super::Facts;

/// Whether this process has been replaced, and must send nothing yet.
pub fn is_listening(facts: &Facts) -> bool {
    let wait = facts.identity.config().rejoin_window / 2;
    facts.consensus.seat_given_at().is_some_and(|at| facts.now - at < wait) && facts.is_replaced()
}

/// Whether it has been replaced for good.
pub fn has_lost_its_seat(facts: &Facts) -> bool {
    facts.is_replaced() && (facts.finish.leaving_since().is_some() || !seems_vacant(facts))
}

/// Whether a replaced process has yet to ask for the next term.
///
/// A halt that it signed before must not count for it afterwards: its successor may have given a later word.
pub fn holds_its_request(facts: &Facts) -> bool {
    is_listening(facts)
        || has_lost_its_seat(facts)
        || facts.is_replaced() && facts.halts().of(facts.me).is_some()
}

fn seems_vacant(facts: &Facts) -> bool {
    // One with a shorter log means this process, if it says that it hears the seat.
    let informed = facts.log().height_for_life_of(facts.me);
    let hearing =
        facts.network.reporting(|_, its| its.height >= informed && its.heard.contains(facts.me));
    let enough = if is_listening(facts) { 1 } else { facts.log().quorum() };
    hearing.is_empty() && facts.network.fresh_reports().count() >= enough
}
