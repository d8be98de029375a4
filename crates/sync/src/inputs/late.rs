//! The cells of a suspended seat that came after its stream had skipped them.
//!
//! They serve only to find a fork. Kept in that stream they would pass for signs of life, and be waited for.

use crate::Time;
use crate::protocol::mark::Term;
use crate::protocol::run::Claim;
use crate::protocol::stream::Stream;
use crate::tuning::ROLLS_KEPT;

#[derive(Debug)]
pub struct Late {
    pub term: Term,
    pub stream: Stream,
    pub grown: Time,
}

impl Late {
    /// Adds a checked claim that ends after all that is `kept` of its term. So there is at most one for each frame.
    pub fn with(kept: Option<Late>, claim: Claim, now: Time) -> Late {
        let (term, first, last) = (claim.term(), claim.first(), claim.last());
        let mut stream = kept.filter(|it| it.term == term).map_or(first.into(), |it| it.stream);
        stream.skip_to(first);
        stream.extend(claim);
        stream.forget_before(last - ROLLS_KEPT);
        Late { term, stream, grown: now }
    }
}
