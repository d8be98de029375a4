//! What a process signs to say that it is there: its request to join, and its presences.

// A seat signs a `Presence` in every Δ while some member does not report hearing it, and four times as often
// while it decides new frames. A suspended leaver signs none, and any other leaver's has the least `due` there
// is, since it may be suspended and not know it. Neither holds for one that has a place to lose. A process that
// waits to be admitted signs them too, with the term that it has asked for, the count 0 and no `decided`. A peer
// keeps the newest of the seat's latest term and of its next apart, by `count`, `height` and `due`. It leaves one
// of the next term for later if its `due` is over an interval ahead.

use super::{Facts, joining, leaving, player, sending, succession};
use crate::Frame;
use crate::protocol::join_request::JoinRequest;
use crate::protocol::presence::Presence;

/// A request for the seat's next term, from a process that may start the race or that it began without.
pub fn join_request(facts: &Facts) -> Option<JoinRequest> {
    let (me, life, lineup) = (facts.me, facts.identity.life(), facts.lineup());
    let asks = facts.is_admitted() != facts.log().started()
        && !succession::holds_its_request(facts)
        && !leaving::may_go_unadmitted(facts);
    let asked = || facts.consensus.join_requests().has_asked(me, life);
    let term =
        lineup.next_term(me).filter(|_| asks && !asked() && lineup.members().contains(me))?;
    Some(JoinRequest { life, term, setup: facts.identity.setup() })
}

/// The presence that this peer has yet to sign. This keeps *a timely seat is heard*, and stands in for its reports.
pub fn presence(facts: &Facts) -> Option<Presence> {
    // A leaver's word is needed until the log has removed it. Only a suspended one leaves by falling silent.
    let is_suspended = facts.history().roll().suspended().contains(facts.me);
    let stays = !player::reports_leaving(facts) || !is_suspended;
    let term = match facts.is_admitted() {
        true => facts.inputs.own()?.term,
        false => facts.lineup().next_term(facts.me).filter(|_| joining::is_asking(facts))?,
    };
    let hear_me = || facts.network.reporting(|_, its| its.heard.contains(facts.me)).with(facts.me);
    if !stays || (facts.heard_of() - hear_me()).is_empty() {
        return None;
    }
    // A new process has no clock until it has a state.
    let due = facts.pacer.due().max(facts.reported_frame().unwrap_or(Frame::START));
    // A leaver may be suspended and not know it. So its word comes with no frame that would be a sign of life.
    let is_away = player::reports_leaving(facts) || player::is_game_awaited(facts);
    let due = if is_away { Frame(i32::MIN) } else { due };
    let (presences, at) = (facts.attendance.presences(), (term, facts.log().height(), due));
    match facts.is_admitted() {
        true => presences
            .next(facts.me, at, sending::vouched(facts), facts.now)
            .map(|it| Presence { holds: sending::bequest(facts), ..it }),
        // Another process may get that term, and must not have to outcount this one.
        false => (presences.next(facts.me, at, None, facts.now))
            .map(|it| Presence { count: 0, ..it })
            .filter(|&it| presences.is_news(facts.me, it)),
    }
}
