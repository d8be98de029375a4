//! Who races whom. Each pair has a cost, and the longer a player has waited, the more a race may cost.

use std::borrow::Borrow;
use std::collections::{BTreeMap, BTreeSet};

use skidline_league_client::{FURTHEST_MS, ICE};
use skidline_protocol::wire::quorum;

use super::Ticket;
use super::distance::{Atlas, Place};
use crate::tables::face;

/// A cost of 1 is borne at once, and each further 1 after this long.
const WAIT_MS: f64 = 2000.0;
/// So much between two ratings costs 1.
const RATING_GAP: f64 = 3.0;
/// A delay costs nothing up to the first, and 1 for each of the second beyond.
const NEAR_MS: f64 = 40.0;
const FURTHER_MS: f64 = 10.0;
/// The cost of a pair that has measured no region in common.
const UNKNOWN: f64 = 8.0;
/// Two players who are at least so far apart are taken to have an ocean between them.
const OCEAN_MS: u32 = 30;
/// Each recent meeting costs 1, up to this, so that a small league still gets its races. A player bears the mean over its
/// rivals: like ratings have all met, so to go by the worst pair made races later and less even (`journal/matcher.md`).
const MOST_MEETINGS: usize = 3;
/// How many on each side of a player's rating are looked at.
const NEIGHBOURS: usize = 48;
/// How long a player picks only among those who are nearest to the same region.
pub const AT_HOME_MS: i64 = 5000;

pub struct Rules {
    pub full: usize,
    /// For a player who has waited for `patience_ms`.
    pub fewest: usize,
    pub patience_ms: i64,
    /// Every player can then measure, so two who have no region in common are far apart.
    pub has_relays: bool,
}

struct Waiter<'a> {
    ticket: &'a Ticket,
    place: Place,
}

/// Those who race together or not at all. Most are one player.
struct Party<'a> {
    members: Vec<Waiter<'a>>,
    /// Their mean.
    rating: f64,
    /// When the last of them came.
    since: i64,
}

/// What a party has against so many others.
#[derive(Clone, Copy, Default)]
struct Cost {
    /// Of its worst pair, by rating and distance.
    worst: f64,
    meetings: usize,
    others: usize,
}

impl Cost {
    fn and(self, more: Cost) -> Cost {
        let (meetings, others) = (self.meetings + more.meetings, self.others + more.others);
        Cost { worst: self.worst.max(more.worst), meetings, others }
    }

    fn total(self) -> f64 {
        self.worst + self.meetings as f64 / self.others as f64
    }
}

/// Those of which every member is waiting. Of too many with one code, the first to come are one party.
fn parties(waiting: &[impl Borrow<Ticket>]) -> Vec<Party<'_>> {
    let (mut atlas, mut by_age) =
        (Atlas::default(), Vec::<&Ticket>::from_iter(waiting.iter().map(Borrow::borrow)));
    by_age.sort_by_key(|it| it.since);
    let (mut forming, mut whole) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
    for ticket in by_age {
        let members = forming.entry((ticket.party, pool(ticket))).or_default();
        if members.iter().all(|it: &Waiter| can_reach(it.ticket, ticket)) {
            members.push(Waiter { ticket, place: atlas.place(&ticket.delays) });
        }
        if members.len() >= ticket.party.map_or(1, |it| it.1) {
            let rating =
                members.iter().map(|it| it.ticket.rating).sum::<f64>() / members.len() as f64;
            whole.push(Party { members: std::mem::take(members), rating, since: ticket.since });
        }
    }
    whole
}

/// Players of different pools never meet.
fn pool(ticket: &Ticket) -> (&(String, u32), bool) {
    (&ticket.build, ticket.only_via.as_deref() == Some(ICE))
}

fn can_reach(a: &Ticket, b: &Ticket) -> bool {
    a.only_via.as_ref().zip(b.only_via.as_ref()).is_none_or(|(a, b)| a == b)
}

/// The races that can be made now. Whoever has waited longest gets the first pick.
pub fn group<'a>(
    waiting: &'a [impl Borrow<Ticket>],
    rules: &Rules,
    now: i64,
) -> Vec<Vec<&'a Ticket>> {
    let parties = parties(waiting);
    let (mut pools, mut groups) = (BTreeMap::<_, BTreeMap<_, Vec<_>>>::new(), Vec::new());
    for it in &parties {
        let Waiter { ticket, place } = &it.members[0];
        pools
            .entry(pool(ticket))
            .or_default()
            .entry(place.home.map(|it| it.1))
            .or_default()
            .push(it);
    }
    for homes in pools.into_values() {
        let (is_one_home, mut left) = (homes.len() == 1, Vec::new());
        for home in homes.into_values() {
            left.extend(pick(home, rules, (now, i64::MAX), &mut groups));
        }
        if !is_one_home {
            pick(left, rules, (now, now - AT_HOME_MS), &mut groups);
        }
    }
    groups
}

/// Lets each party that queued by `latest` pick a race, and gives those that are left.
fn pick<'a, 'p>(
    mut parties: Vec<&'p Party<'a>>,
    rules: &Rules,
    (now, latest): (i64, i64),
    groups: &mut Vec<Vec<&'a Ticket>>,
) -> Vec<&'p Party<'a>> {
    parties.sort_by(|a, b| a.rating.total_cmp(&b.rating));
    let mut by_age = Vec::from_iter((0..parties.len()).filter(|&at| parties[at].since <= latest));
    by_age.sort_by_key(|&at| parties[at].since);
    let mut free = BTreeSet::from_iter(0..parties.len());
    let players =
        |group: &[usize]| Vec::from_iter(group.iter().flat_map(|&at| &parties[at].members));
    let size = |at: usize| parties[at].members.len();
    let seats = |group: &[usize]| group.iter().copied().map(size).sum::<usize>();
    for first in by_age {
        if !free.contains(&first) {
            continue;
        }
        let waited = now - parties[first].since;
        let is_patient = waited < rules.patience_ms;
        let least = if is_patient { rules.full } else { rules.fewest };
        let below = free.range(..first).rev().take(NEIGHBOURS);
        let near = below.chain(free.range(first + 1..).take(NEIGHBOURS)).copied();
        let bearable = 1.0 + waited as f64 / WAIT_MS;
        let suits = |group: &[usize], seats| {
            let players = players(group);
            players.len() <= seats
                && group.iter().all(|&at| size(at) <= spare(seats))
                && is_fair(players.iter().map(|it| it.ticket), seats, now - rules.patience_ms)
                && (!is_patient || has_a_shore(players.iter().map(|it| &it.place), seats))
        };
        let cost = |a: usize, b: usize| cost(parties[a], parties[b], bearable, rules);
        let mut group = gather(first, near, (least, rules.full), size, (cost, bearable), |it| {
            suits(it, rules.full)
        });
        while seats(&group) >= least && !suits(&group, seats(&group)) {
            // A party that is too big for so few must not keep the rest from racing.
            let too_big = group.iter().rposition(|&at| size(at) > spare(seats(&group)));
            group.remove(too_big.filter(|&at| at > 0).unwrap_or(group.len() - 1));
        }
        if seats(&group) >= least {
            group.iter().for_each(|at| _ = free.remove(at));
            groups.push(players(&group).iter().map(|it| it.ticket).collect());
        }
    }
    free.into_iter().map(|at| parties[at]).collect()
}

/// Keeps adding the party that costs least with those so far, for as long as that is bearable and there may yet be `least` players.
fn gather(
    first: usize,
    near: impl Iterator<Item = usize>,
    (least, full): (usize, usize),
    size: impl Fn(usize) -> usize,
    (cost, bearable): (impl Fn(usize, usize) -> Option<Cost>, f64),
    fits: impl Fn(&[usize]) -> bool,
) -> Vec<usize> {
    let mut near = Vec::from_iter(near.filter_map(|at| Some((at, cost(first, at)?))));
    let (mut group, mut seats) = (vec![first], size(first));
    while seats < full && seats + near.iter().map(|it| size(it.0)).sum::<usize>() >= least {
        let costs = near.iter().map(|it| it.1.total()).enumerate().filter(|it| it.1 <= bearable);
        let Some((best, _)) = costs.min_by(|a, b| a.1.total_cmp(&b.1)) else { break };
        let (best, _) = near.remove(best);
        group.push(best);
        if fits(&group) {
            seats += size(best);
            near.retain_mut(|(at, so_far)| {
                cost(best, *at).map(|it| *so_far = so_far.and(it)).is_some()
            });
        } else {
            group.pop();
        }
    }
    group
}

/// Whether a quorum can still be on one side of any ocean. Otherwise every input crosses it twice before it may be used.
fn has_a_shore<'a>(group: impl Iterator<Item = &'a Place> + Clone, seats: usize) -> bool {
    let overseas =
        |one: &Place| group.clone().filter(|it| one.least_ms(it) >= Some(OCEAN_MS)).count();
    group.clone().any(|one| overseas(one) <= spare(seats))
}

/// The seats that a race can do without, and in a duel one.
pub fn spare(seats: usize) -> usize {
    (seats - quorum(seats)).max(1)
}

/// Whether the rest could race without the players of any one address, since keys are free and those need never come.
///
/// A player who has waited since before `long_ago` takes that risk, or a household and a stranger would never meet.
fn is_fair<'a>(
    group: impl Iterator<Item = &'a Ticket> + Clone,
    seats: usize,
    long_ago: i64,
) -> bool {
    group.clone().all(|one| {
        group.clone().filter(|it| it.origin == one.origin).count() <= spare(seats)
            || group.clone().all(|it| it.origin == one.origin || it.since <= long_ago)
    })
}

/// None if their worst pair is more than is `bearable`, or if they may never meet.
fn cost(one: &Party, other: &Party, bearable: f64, rules: &Rules) -> Option<Cost> {
    let gap = Some((one.rating - other.rating).abs() / RATING_GAP).filter(|&it| it <= bearable)?;
    let mut pairs = one.members.iter().flat_map(|a| other.members.iter().map(move |b| (a, b)));
    let all =
        pairs.try_fold(Cost::default(), |all, (a, b)| Some(all.and(cost_of_pair(a, b, rules)?)))?;
    Some(Cost { worst: gap + all.worst, ..all }).filter(|it| it.worst <= bearable)
}

fn cost_of_pair(one: &Waiter, other: &Waiter, rules: &Rules) -> Option<Cost> {
    let (a, b) = (one.ticket, other.ticket);
    let (distance, is_far) = match one.place.delay_ms(&other.place) {
        Some(ms) => ((f64::from(ms) - NEAR_MS).max(0.0) / FURTHER_MS, ms > FURTHEST_MS.into()),
        // Players who name no region are all in one place.
        None if a.delays.is_empty() && b.delays.is_empty() => (0.0, false),
        None => (UNKNOWN, rules.has_relays),
    };
    let meetings = |a: &Ticket, b: &Ticket| a.met.iter().filter(|&&it| it == face(&b.key)).count();
    let meetings = meetings(a, b).max(meetings(b, a)).min(MOST_MEETINGS);
    let cost = Cost { worst: distance, meetings, others: 1 };
    (can_reach(a, b) && (!is_far || a.goes_far && b.goes_far)).then_some(cost)
}

#[cfg(test)]
mod tests;
