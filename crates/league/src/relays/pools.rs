//! The relays of each place, and which of them the next player gets.
//!
//! A copy knows only what it has given out itself. Each spreads that evenly, so all together do.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use skidline_league_client::round_trip_to;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::Station;

/// How often a copy asks each relay whether it is there.
const PROBE: Duration = Duration::from_secs(5);
/// What a spare counts for. A player takes an address there only while a link depends on a relay.
const SPARE: f64 = 0.2;
/// How soon what a relay has been given for fades. With longer, one that comes back is overfilled: `journal/places.md`.
const MEMORY_MS: f64 = 300_000.0;

/// What relays are given for. Each is spread by itself, since few calls' relays are ever used.
#[derive(Clone, Copy)]
pub enum Use {
    Player,
    Race,
}

pub struct Pool {
    pub name: String,
    members: Vec<Member>,
    loads: [Mutex<Loads>; 2],
}

struct Member {
    urls: Vec<String>,
    is_silent: AtomicBool,
}

/// How often each member has lately been given, to a new player or to one who holds it.
struct Loads {
    each: Vec<f64>,
    at_ms: i64,
}

/// One for each name, in the order in which they are first named.
pub fn of(stations: &[Station]) -> Vec<Pool> {
    let mut places = Vec::<(&str, Vec<Member>)>::new();
    for Station { name, urls } in stations {
        let member = Member { urls: urls.clone(), is_silent: false.into() };
        match places.iter_mut().find(|it| it.0 == name) {
            Some((_, members)) => members.push(member),
            None => places.push((name, vec![member])),
        }
    }
    let pool = |(name, members): (&str, Vec<_>)| {
        let loads =
            [(); 2].map(|()| Mutex::new(Loads { each: vec![0.0; members.len()], at_ms: 0 }));
        Pool { name: name.into(), members, loads }
    };
    places.into_iter().map(pool).collect()
}

impl Pool {
    /// The first addresses of up to two relays, for a player to time.
    pub fn to_time(&self) -> impl Iterator<Item = String> {
        let live = fastrand::choose_multiple(self.live(), 2);
        live.into_iter().map(|it| self.members[it].urls[0].clone())
    }

    pub fn has(&self, url: &str) -> bool {
        self.members.iter().any(|it| it.urls.iter().any(|it| it == url))
    }

    /// Adds relays to `given`, until that has two: those that are `held`, and else the least loaded.
    ///
    /// With `unusable`, it leaves out those that have only such addresses, and those that are silent.
    pub fn give<'a>(
        &'a self,
        given: &mut Vec<&'a [String]>,
        purpose: Use,
        (held, unusable): (&[String], Option<&[String]>),
        now_ms: i64,
    ) {
        let mut loads = self.loads[purpose as usize].lock().unwrap_or_else(PoisonError::into_inner);
        let Loads { each, at_ms } = &mut *loads;
        let age_ms = (now_ms - std::mem::replace(at_ms, now_ms)).max(0);
        let left = (-age_ms as f64 / MEMORY_MS).exp();
        each.iter_mut().for_each(|it| *it *= left);

        let urls = |at: usize| &self.members[at].urls[..];
        let is_usable =
            |&at: &usize| !urls(at).iter().all(|it| unusable.is_some_and(|all| all.contains(it)));
        let mut free = match unusable {
            Some(_) => Vec::from_iter(self.live().filter(is_usable)),
            None => Vec::from_iter(0..self.members.len()),
        };
        free.retain(|&at| !given.contains(&urls(at)));
        // Or copies that have just started would all begin with the same.
        fastrand::shuffle(&mut free);
        let order =
            |at: usize| held.iter().position(|it| urls(at).contains(it)).unwrap_or(held.len());
        while given.len() < 2
            && let Some(at) = free
                .iter()
                .copied()
                .min_by(|&a, &b| order(a).cmp(&order(b)).then(each[a].total_cmp(&each[b])))
        {
            each[at] += if given.is_empty() { 1.0 } else { SPARE };
            free.retain(|&it| it != at);
            given.push(urls(at));
        }
    }

    /// If none answers, the fault may well be this copy's own.
    fn live(&self) -> impl Iterator<Item = usize> {
        let is_silent = |it: &Member| it.is_silent.load(Relaxed);
        let are_all = self.members.iter().all(is_silent);
        (0..self.members.len()).filter(move |&at| are_all || !is_silent(&self.members[at]))
    }
}

/// Keeps asking each relay that shares its place. Of one that does not, players find out for themselves.
pub async fn watch(pools: &[Pool]) {
    let shared = pools.iter().filter(|it| it.members.len() > 1);
    let members = Vec::from_iter(shared.flat_map(|it| &it.members));
    let (mut probes, gap) = (JoinSet::new(), PROBE / members.len().max(1) as u32);
    for (at, member) in members.iter().enumerate().cycle() {
        let url = member.urls[0].clone();
        probes.spawn(async move { (at, round_trip_to(&url).await.is_none()) });
        sleep(gap).await;
        while let Some(Ok((at, is_silent))) = probes.try_join_next() {
            if members[at].is_silent.swap(is_silent, Relaxed) != is_silent {
                tracing::warn!(
                    relay = members[at].urls[0],
                    answers = !is_silent,
                    "a relay has changed"
                );
            }
        }
    }
    std::future::pending().await
}

#[cfg(test)]
mod tests;
