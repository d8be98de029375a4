//! Who races whom. Each pair has a cost, and the longer a player has waited, the more a race may cost.

use std::collections::BTreeSet;

use skidline_protocol::wire::quorum;

use crate::tables::{Ticket, face};

/// A cost of 1 is borne at once, and each further 1 after this long.
const WAIT_MS: f64 = 2000.0;
/// So much between two ratings costs 1.
const RATING_GAP: f64 = 3.0;
/// A delay costs nothing up to the first, and 1 for each of the second beyond.
const NEAR_MS: f64 = 40.0;
const FURTHER_MS: f64 = 20.0;
/// What two players are taken to be apart if they have measured no region in common.
const FAR_MS: f64 = 200.0;
/// Each recent meeting costs 1, up to this, so that a small league still gets its races.
const MOST_MEETINGS: usize = 3;
/// How many on each side of a player's rating are looked at.
const NEIGHBOURS: usize = 48;

pub struct Sizes {
    pub full: usize,
    /// For a player who has waited for `patience_ms`.
    pub fewest: usize,
    pub patience_ms: i64,
}

/// The races that can be made now. Whoever has waited longest gets the first pick.
pub fn group<'a>(waiting: &'a [Ticket], sizes: &Sizes, now: i64) -> Vec<Vec<&'a Ticket>> {
    let mut by_rating = Vec::from_iter(waiting);
    by_rating.sort_by(|a, b| a.build.cmp(&b.build).then(a.rating.total_cmp(&b.rating)));
    let mut by_age = Vec::from_iter(0..by_rating.len());
    by_age.sort_by_key(|&at| by_rating[at].since);
    let (mut free, mut groups) = (BTreeSet::from_iter(0..by_rating.len()), Vec::new());
    for first in by_age {
        if !free.contains(&first) {
            continue;
        }
        let waited = now - by_rating[first].since;
        let below = free.range(..first).rev().take(NEIGHBOURS);
        let near = below.chain(free.range(first + 1..).take(NEIGHBOURS)).copied();
        let near = near.filter(|&at| by_rating[at].build == by_rating[first].build);
        let bearable = 1.0 + waited as f64 / WAIT_MS;
        let is_fair = |group: &[usize], seats| {
            is_fair(group.iter().map(|&at| by_rating[at]), seats, now - sizes.patience_ms)
        };
        let fits = |group: &[usize]| is_fair(group, sizes.full);
        let mut group = gather(&by_rating, first, near, bearable, sizes.full, fits);
        while !is_fair(&group, group.len()) {
            group.pop();
        }
        if group.len() >= if waited < sizes.patience_ms { sizes.full } else { sizes.fewest } {
            group.iter().for_each(|at| _ = free.remove(at));
            groups.push(group.into_iter().map(|at| by_rating[at]).collect());
        }
    }
    groups
}

/// Keeps adding the player whose worst pair with those so far costs least.
fn gather(
    tickets: &[&Ticket],
    first: usize,
    near: impl Iterator<Item = usize>,
    bearable: f64,
    full: usize,
    fits: impl Fn(&[usize]) -> bool,
) -> Vec<usize> {
    let (mut group, mut near) = (vec![first], Vec::from_iter(near.map(|at| (at, 0.0_f64))));
    while let Some(&last) = group.last().filter(|_| group.len() < full) {
        near.retain_mut(|(at, worst)| {
            *worst = worst.max(cost(tickets[last], tickets[*at]));
            group.push(*at);
            let is_in = *at != last && *worst <= bearable && fits(&group);
            group.pop();
            is_in
        });
        let Some(&(best, _)) = near.iter().min_by(|a, b| a.1.total_cmp(&b.1)) else { break };
        group.push(best);
    }
    group
}

/// Whether the rest could race without the players of any one address, since keys are free and those need never come.
///
/// A player who has waited since before `long_ago` takes that risk, or a household and a stranger would never meet.
fn is_fair<'a>(
    group: impl Iterator<Item = &'a Ticket> + Clone,
    seats: usize,
    long_ago: i64,
) -> bool {
    let spare = (seats - quorum(seats)).max(1);
    group.clone().all(|one| {
        group.clone().filter(|it| it.origin == one.origin).count() <= spare
            || group.clone().all(|it| it.origin == one.origin || it.since <= long_ago)
    })
}

fn cost(a: &Ticket, b: &Ticket) -> f64 {
    if a.only_via.as_ref().zip(b.only_via.as_ref()).is_some_and(|(a, b)| a != b) {
        return f64::INFINITY;
    }
    let meetings = |a: &Ticket, b: &Ticket| a.met.iter().filter(|&&it| it == face(&b.key)).count();
    (a.rating - b.rating).abs() / RATING_GAP
        + (delay_ms(a, b) - NEAR_MS).max(0.0) / FURTHER_MS
        + meetings(a, b).max(meetings(b, a)).min(MOST_MEETINGS) as f64
}

/// By way of the best region that both have measured. Players who name none are all in one place.
fn delay_ms(a: &Ticket, b: &Ticket) -> f64 {
    let via = |(region, &ms)| Some(f64::from(ms) + f64::from(*b.delays.get(region)?));
    let otherwise = if a.delays.is_empty() && b.delays.is_empty() { 0.0 } else { FAR_MS };
    a.delays.iter().filter_map(via).fold(otherwise, f64::min)
}

#[cfg(test)]
mod tests;
