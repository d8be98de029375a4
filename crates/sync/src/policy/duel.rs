//! A duel goes no further than two intervals past its newest fair certificate.
//!
//! A race that breaks off is rated by that certificate. So a duellist could otherwise keep back its votes from the
//! moment that it leads, and quit much later if it loses.

use super::Facts;
use crate::protocol::checkpoint::Checkpoint;
use crate::recovery::Rerun;
use crate::tuning::CLOCK_LEAD;
use crate::{Change, Frame};

/// The checkpoint that a duel does not go far beyond.
fn last_checkpoint(facts: &Facts) -> Option<Frame> {
    if facts.lineup().members().len() != 2 {
        return None;
    }
    let removal = facts.history().decisions().iter().rfind(|it| it.1.change == Change::Remove);
    Some(facts.checkpoints.last_of_a_duel(facts.me, facts.log(), removal.map(|it| it.0)))
}

/// The first frame that this peer does not sign. A second is left for that checkpoint's votes, or a rerun.
pub fn limit(facts: &Facts) -> Frame {
    last_checkpoint(facts).map_or(Frame::NEVER, |last| last + CLOCK_LEAD)
}

/// Whether it has come to that checkpoint, so that no later one would bring another try after a glitch.
pub fn is_held(facts: &Facts) -> bool {
    last_checkpoint(facts).is_some_and(|last| last <= facts.simulation.settled())
}

/// A repaired state to vote on in place of a wrong one. The rest keep two votes of a seat on one frame and no
/// more, so it waits until its rival or a rerun has borne that state out.
pub fn second_vote(facts: &Facts) -> Option<Checkpoint> {
    let checkpoints = facts.checkpoints;
    let is_due = |own: &&Checkpoint| {
        let voters = checkpoints.voters_for(own) & facts.lineup().members();
        let votes = checkpoints.votes_of(facts.me).filter(|it| it.checkpoint.frame == own.frame);
        votes.count() == 1
            && !voters.contains(facts.me)
            && (!voters.is_empty() || facts.recovery.rerun() == Some((own.frame, Rerun::Same)))
    };
    let certified = checkpoints.newest().map_or(Frame::START, |it| it.body.frame);
    let may_vote = is_held(facts) && facts.is_admitted() && !facts.recovery.is_needed();
    may_vote.then(|| checkpoints.snapshots().after(certified).find(is_due).copied()).flatten()
}
