//! What a process does once the log has given its seat to another.
//!
//! The other may have died since it asked, and the player would then be last. But two processes of a seat take each
//! other's place on every link. So this one only listens: while its successor lives, the members write to that, or
//! report hearing it. It asks for the seat again only after half a window in which none has.

use std::time::Duration;

use super::Facts;
use crate::{Ending, Obstacle};

/// Whether this process must send nothing. One that has ended would pass for alive, if a request of its were granted.
pub fn is_silent(facts: &Facts) -> bool {
    is_listening(facts)
        || matches!(facts.finish.ending(), Some(Ending::NoQuorum(Obstacle::Replaced)))
}

fn is_listening(facts: &Facts) -> bool {
    facts.consensus.seat_taken_at().is_some_and(|at| facts.now - at < wait(facts))
        && facts.is_replaced()
}

fn wait(facts: &Facts) -> Duration {
    facts.identity.config().rejoin_window / 2
}

/// Whether it has been replaced for good.
///
/// A request can't be taken back. So if its successor turns up after all, it stays for as long as that may be granted.
pub fn has_lost_its_seat(facts: &Facts) -> bool {
    let is_pending = facts.consensus.asked_back_at().is_some_and(|at| facts.now - at < wait(facts));
    facts.is_replaced()
        && (facts.finish.leaving_since().is_some() || !is_pending && !seems_vacant(facts))
}

/// For a replaced process: whether it asks for its seat, or else has a sign of its successor. `None` if neither.
pub fn asks_back(facts: &Facts) -> Option<bool> {
    let is_vacant = facts.is_replaced().then(|| seems_vacant(facts))?;
    (!is_vacant || !is_listening(facts)).then_some(is_vacant)
}

/// Whether a replaced process has yet to ask for the next term.
///
/// A halt that it signed before must not count for it afterwards: its successor may have given a later word.
pub fn holds_its_request(facts: &Facts) -> bool {
    is_listening(facts)
        || has_lost_its_seat(facts)
        || facts.is_replaced() && (!seems_vacant(facts) || facts.halts().of(facts.me).is_some())
}

fn seems_vacant(facts: &Facts) -> bool {
    // One with a shorter log means this process, if it says that it hears the seat.
    let informed = facts.log().height_for_life_of(facts.me);
    let hearing =
        facts.network.reporting(|_, its| its.height >= informed && its.heard.contains(facts.me));
    let enough = if is_listening(facts) { 1 } else { facts.log().quorum() };
    hearing.is_empty() && facts.network.fresh_reports().count() >= enough
}
