//! What the certificate behind a `checkpoint` or a `load` must be.

use skidline_sync::{Certified, Change, Frame, Seats};

use crate::evidence::{Evidence, Life, quorum};
use crate::trace::Entry;

/// What `pick` finds in `life`, each with the seats that it then knew to be removed.
pub fn held_by<'a>(
    life: &Life<'a>,
    pick: fn(&Entry) -> Option<&Certified>,
) -> impl Iterator<Item = (&'a Certified, Seats)> {
    let mut removed = Seats::NONE;
    life.entries().filter_map(move |entry| {
        if let Entry::Ruling(ruling) = entry
            && ruling.kind == Change::Remove
        {
            removed.insert(ruling.seat);
        }
        Some((pick(entry)?, removed))
    })
}

/// What is wrong with a certificate, if anything.
pub fn flaw(race: &Evidence, certified: &Certified, known_removed: Seats) -> Option<String> {
    let Certified { frame, hash, signers } = *certified;
    // A certificate can be formed before or after a removal that is ruled at about the same time.
    let in_effect = race.rulings.removals().filter(|ruling| ruling.frame <= frame);
    let removed = known_removed | in_effect.map(|ruling| ruling.seat).collect();
    let mut memberships =
        race.rulings.memberships().filter(|&m| (race.seats - m - removed).is_empty());
    if !memberships.any(|members| (signers & members).len() >= quorum(members)) {
        return Some(format!("its signers {signers:?} are no quorum"));
    }
    if frame == Frame::START {
        return None;
    }
    let regular = frame.0 > 0 && frame.0 % race.config.checkpoint() == 0;
    if !regular && race.last_frame().is_some_and(|last| last != frame) {
        return Some("that frame is no checkpoint".into());
    }
    // A killed process takes its last lines with it.
    let unwritten = race.history.at(frame).is_empty() && race.all_lives().all(|l| l.end.is_none());
    // Where a liar split the history, the seats of each side can take the others for strays.
    let is_it = |entry: &Entry| matches!(entry, Entry::Settle { frame: at, hash: its, .. } if (*at, *its) == (frame, hash));
    let on_a_side = frame >= race.history.split
        && race.all_lives().any(|it| !race.liars.contains(it.seat) && it.entries().any(is_it));
    let vouched = unwritten || on_a_side || race.history.vouches_for(frame, &hash);
    (!vouched).then(|| format!("its hash {hash:?} is not the state that was settled"))
}
