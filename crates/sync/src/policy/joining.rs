//! Who is asking to be let into the race.

use super::{Facts, settings, succession};
use crate::protocol::join_request::JoinRequest;
use crate::protocol::signing::Signed;

/// Whether this process waits to be let into a race that has begun.
pub fn is_asking(facts: &Facts) -> bool {
    facts.log().started()
        && !succession::holds_its_request(facts)
        && facts.lineup().members().contains(facts.me)
        && settings::other_settings(facts).is_none()
}

/// Whether a member is asking for its next term, in a race with the same settings.
pub fn fits(facts: &Facts, &Signed { seat, body, .. }: &Signed<JoinRequest>) -> bool {
    facts.lineup().members().contains(seat)
        && Some(body.term) == facts.lineup().next_term(seat)
        && body.setup == facts.identity.setup()
}
