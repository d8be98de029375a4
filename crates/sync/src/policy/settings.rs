//! Whether the others are set up as this peer is.

// A peer gives up at once if the `Start` has another `SETUP`, or if before that more seats than can be liars have
// sent it join requests with another, each over its own link and none also with this one, and the rest are no
// quorum. The first byte that differs names the setting.

use super::Facts;
use crate::protocol::ruling::Ruling;
use crate::replay::Conditions;
use crate::{Obstacle, PerSeat, Seats, Setting};

pub fn other_settings(facts: &Facts) -> Option<Obstacle> {
    if matches!(facts.log().ruling(0), Some(Ruling::Start { setup, .. }) if *setup == facts.identity.setup())
    {
        return None;
    }
    let differences = differences(facts);
    let setting = differences.0.into_iter().flatten().next()?;
    let seats = Seats::ALL.filter(|seat| differences[seat] == Some(setting));
    Some(Obstacle::Settings { setting, seats })
}

/// The settings that differ, if the race has begun with them or more seats have them than can be liars.
/// Among five or seven fewer leave no quorum, but could say so to one peer alone, and start without it.
pub fn hopeless_settings(facts: &Facts) -> Option<Obstacle> {
    let obstacle = facts.finish.obstacle().and_then(|_| other_settings(facts))?;
    let differing = differences(facts).present().len();
    (facts.log().started() || differing > facts.lineup().liars()).then_some(obstacle)
}

/// How each seat differs: by the start ruling, or until there is one by its own word.
fn differences(facts: &Facts) -> PerSeat<Option<Setting>> {
    let requests = facts.consensus.join_requests();
    PerSeat::from_fn(|seat| {
        let setup = match facts.log().ruling(0) {
            Some(Ruling::Start { lives, setup, .. }) => lives[seat].map(|_| *setup),
            _ => requests.other_setup(seat),
        };
        Conditions::difference(facts.identity.setup(), setup.filter(|_| seat != facts.me)?)
    })
}
