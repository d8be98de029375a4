//! When this peer signs a record of abandonment, and what it puts there.

use std::time::Duration;

use super::{Facts, leaving, obstacles};
use crate::{Abandonment, Account, Ending, Frame};

/// The record that is due: when the race ends for want of a quorum, or as soon as its player has left
/// while it is held up. A leaver may stay on for the others, and its game should not wait for that.
///
/// One that the log removes after the line has one too. It proves its place, should the rest hand in nothing.
/// So have the last to leave, if the log has put a seat last. Or no paper would show that defeat.
pub fn due(facts: &Facts, ending: Option<&Ending>) -> Option<Abandonment> {
    let left = facts.finish.leaving_since().is_some();
    let is_due = match ending {
        Some(Ending::Left | Ending::Removed(_))
            if facts.lineup().finishers().contains(facts.me) =>
        {
            true
        }
        Some(Ending::Left)
            if leaving::is_deserted(facts) && !facts.lineup().last_places().is_empty() =>
        {
            true
        }
        Some(Ending::NoQuorum(_)) => true,
        None | Some(Ending::Left) => {
            left && facts.finish.obstacle().is_some() && facts.finish.abandonment().is_none()
        }
        Some(_) => false,
    };
    is_due.then(|| record(facts, left))
}

/// The record for the disk alone, once the missing have had their window. The game may be killed while it waits.
pub fn due_at_the_window(facts: &Facts) -> Option<Abandonment> {
    (facts.finish.holdup_record().is_none() && obstacles::is_overdue(facts))
        .then(|| record(facts, facts.finish.leaving_since().is_some()))
}

fn record(facts: &Facts, left: bool) -> Abandonment {
    let (roster, log, links) = (facts.identity.roster(), facts.log(), facts.network.links());
    let silence = |seat| Some(links.get(seat)?.silence(facts.now)).filter(|&it| it < Duration::MAX);
    let certificate = facts.checkpoints.fair().cloned();
    let account = Account {
        race: roster.race().into(),
        seat: facts.me,
        left,
        frame: facts.simulation.settled(),
        in_touch: facts.in_touch().without(facts.me),
        silent_ms: roster.seats().iter().map(|it| Some(silence(it)?.as_millis() as u64)).collect(),
        dropped_out: has_dropped_out(facts),
    };
    let proof = facts.inputs.proofs().0.iter().flatten().next().cloned();
    // They show who knew of the start, and how far each seat drove.
    let claim = |seat| facts.inputs.streams().followed(seat)?.newest().cloned();
    let claims = roster.seats().iter().filter_map(claim).collect();
    Abandonment::sign(account, facts.identity.key(), log, certificate, proof, claims)
}

/// Only this peer can know that it was away.
fn has_dropped_out(facts: &Facts) -> bool {
    let certified = facts.checkpoints.fair().map_or(Frame::START, |it| it.body.frame);
    let is_last_stop = |at| certified - at < 2 * facts.history().rules().interval;
    facts.finish.lookback().slept_at().is_some_and(is_last_stop)
        || !facts.is_first_life() && !facts.is_admitted()
}
