//! The league's relays. Those of one name are a place, which players time. Each player, and each call, is given two that are near.

mod introducers;
mod pools;

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use skidline_league_client::{
    Entry, FURTHEST_MS, ICE, RELAYS_KEPT, Relay, RelayRequest, Site, unix_ms,
};
use skidline_sync::Config;
use skidline_webrtc::IceServer;

use crate::refusal::Refusal;
use introducers::Introducers;
use pools::{Pool, Use};

/// A client times no more.
const MOST_SITES: usize = 64;
/// A login lasts for twice its race's length and this, since a seat that rejoins needs it again.
const LOGIN_SLACK_SECONDS: u64 = 600;
/// A player keeps its relays while their place is no more than this further than its nearest. Timings differ by as much.
const SETTLED_MS: u16 = 5;
/// Of the addresses that a player says it holds, or can't use, so many are looked at.
const MOST_URLS: usize = 16;

type Delays = BTreeMap<String, u16>;

#[derive(Clone, Default, clap::Args)]
pub struct Relays {
    /// A TURN relay of yours, such as fra=turn:HOST:3478,turns:HOST:443. Give each one. Those of one NAME are a place, and share its load. Players time the places, and meet rivals who are near.
    // In the simulated world, twelve bring a race's worst delay at p90 from 164 ms to 53. There is none by default
    // since they are the studio's to run. Give them in any league that spans more than a continent. See
    // `journal/near-races.md`.
    #[arg(long = "relay", value_name = "NAME=URL", value_parser = site)]
    pub sites: Vec<Station>,
    /// What the relays check logins by: coturn's static-auth-secret.
    #[arg(long, value_name = "SECRET", env = "SKIDLINE_RELAY_SECRET", hide_env_values = true)]
    pub relay_secret: Option<String>,
    /// Where the seats of a race are introduced, if there are relays. Give several, and they share the races [default: the league itself, on SQLite]
    #[arg(long, value_name = "URL", requires = "sites")]
    pub introducer: Vec<reqwest::Url>,
    #[arg(skip)]
    pub(crate) pools: Arc<OnceLock<Vec<Pool>>>,
    #[arg(skip)]
    pub(crate) introducers: Arc<OnceLock<Introducers>>,
}

/// One relay, with its place and each way to reach it. The first is timed.
#[derive(Clone)]
pub struct Station {
    pub name: String,
    pub urls: Vec<String>,
}

fn site(text: &str) -> Result<Station> {
    let (name, urls) = text.split_once('=').context("it must be like fra=turn:HOST:3478")?;
    let is_plain = (1..=32).contains(&name.len()) && !name.contains(char::is_control);
    ensure!(is_plain, "its name must be 1 to 32 bytes of plain text");
    for url in urls.split(',') {
        ensure!(
            url.starts_with("turn") && !url.contains('@'),
            "it must be like fra=turn:HOST:3478"
        );
        IceServer { url: url.into(), username: "any".into(), password: "any".into() }.check()?;
    }
    Ok(Station { name: name.into(), urls: urls.split(',').map(String::from).collect() })
}

impl Relays {
    pub(crate) fn check(&self, may_have_copies: bool) -> Result<()> {
        if self.sites.is_empty() {
            return Ok(());
        }
        let urls = BTreeSet::from_iter(self.sites.iter().map(|it| (&it.name, &it.urls[0])));
        ensure!(urls.len() == self.sites.len(), "one place has the same relay twice");
        ensure!(
            self.pools().len() <= MOST_SITES,
            "there are over {MOST_SITES} places: give the relays of one place one name"
        );
        let has_secret = self.relay_secret.as_ref().is_some_and(|it| !it.is_empty());
        ensure!(has_secret, "--relay needs --relay-secret, or SKIDLINE_RELAY_SECRET");
        ensure!(
            !self.introducer.is_empty() || !may_have_copies,
            "with --database, --relay needs --introducer, since all seats of a race must meet in one process: give the URL of a `skidline serve`"
        );
        Ok(())
    }

    fn pools(&self) -> &[Pool] {
        self.pools.get_or_init(|| pools::of(&self.sites))
    }

    pub(crate) fn places(&self) -> impl Iterator<Item = &String> {
        self.pools().iter().map(|it| &it.name)
    }

    pub(crate) fn listed(&self) -> Vec<Site> {
        let site = |pool: &Pool| {
            let mut urls = pool.to_time();
            Some(Site { name: pool.name.clone(), url: urls.next()?, spare: urls.next() })
        };
        self.pools().iter().filter_map(site).collect()
    }

    fn introducers(&self) -> &Introducers {
        self.introducers.get_or_init(|| Introducers::new(&self.introducer))
    }

    /// Finds out which relays and introducers are of no use, for as long as it is polled.
    pub(crate) async fn watch(&self) {
        tokio::join!(pools::watch(self.pools()), self.introducers().watch());
    }

    /// For one race.
    pub(crate) fn introducer(&self) -> Option<String> {
        self.introducers().draw()
    }

    /// Refuses an entry that would wait for ever, or be called to a race that it can't reach.
    pub(crate) fn admit(&self, entry: &Entry) -> Result<(), Refusal> {
        if self.sites.is_empty() && entry.only_via.as_deref() == Some(ICE) {
            return Err(Refusal::malformed("this league has no relays, and so no races over ICE"));
        }
        match entry.delays.values().min() {
            Some(&ms) if ms > FURTHEST_MS && !entry.goes_far && entry.region.is_none() => {
                Err(Refusal::TooFar(ms))
            }
            _ => Ok(()),
        }
    }

    /// For players with these delays. It goes by the relays alone, since a region that a player names is only a guess.
    pub(crate) fn input_delay(&self, players: &[&Delays]) -> Option<u8> {
        let round_trip = |a: &Delays, b: &Delays| {
            let via = |it: &String| Some(u64::from(*a.get(it)?) + u64::from(*b.get(it)?));
            self.places().filter_map(via).min().map(|ms| Duration::from_millis(2 * ms))
        };
        let row = |a: &&Delays| players.iter().map(|b| round_trip(a, b)).collect();
        let round_trips: Option<Vec<_>> = players.iter().map(row).collect();
        Some(Config::default().input_delay_for(&round_trips?))
    }

    /// For a race: two, from the place that most of them have reached, and then whose furthest player is nearest.
    pub(crate) fn nearest(&self, players: &[&Delays], race: &str, seconds: u32) -> Vec<Relay> {
        let distance = |pool: &Pool| {
            let delays = players.iter().filter_map(|it| it.get(&pool.name).copied());
            (players.len() - delays.clone().count(), delays.max())
        };
        let urls = self.two(distance, Use::Race, (&[], &[]));
        self.logins(&urls, race, 2 * u64::from(seconds))
    }

    /// For one player, whose races last for up to `seconds`. A key costs nothing, so a relay's quota goes by the address that asks.
    pub(crate) fn lease(&self, request: &RelayRequest, from: IpAddr, seconds: u32) -> Vec<Relay> {
        let [held, unusable] =
            [&request.held, &request.unusable].map(|it| &it[..it.len().min(MOST_URLS)]);
        let distance = |pool: &Pool| {
            let is_held = held.first().is_some_and(|it| pool.has(it));
            let ms = request.entry.delays.get(&pool.name);
            let ms = ms.map(|it| it.saturating_add(if is_held { 0 } else { SETTLED_MS }));
            (ms.is_none(), ms, !held.iter().any(|it| pool.has(it)))
        };
        let urls = self.two(distance, Use::Player, (held, unusable));
        self.logins(&urls, &self.alias(from), 2 * (RELAYS_KEPT.as_secs() + u64::from(seconds)))
    }

    /// Stands for an address in a login, which is saved in a race's folder. Players pass those on, and some of them hide.
    fn alias(&self, address: IpAddr) -> String {
        let secret = self.relay_secret.as_deref().unwrap_or_default();
        let key = blake3::derive_key("skidline league relay user", secret.as_bytes());
        blake3::keyed_hash(&key, address.to_string().as_bytes()).to_hex()[..16].into()
    }

    fn two<D: Ord>(
        &self,
        distance: impl Fn(&Pool) -> D,
        purpose: Use,
        (held, unusable): (&[String], &[String]),
    ) -> Vec<String> {
        let (mut pools, mut given) = (Vec::from_iter(self.pools()), Vec::new());
        // Those that are as near share the load.
        fastrand::shuffle(&mut pools);
        pools.sort_by_cached_key(|it| distance(it));
        // One that is down just now is better than none, since it is held for long and may well be back when it is needed.
        for unusable in [Some(unusable), None] {
            for pool in &pools {
                if given.len() < 2 {
                    pool.give(&mut given, purpose, (held, unusable), unix_ms());
                }
            }
        }
        given.concat()
    }

    fn logins(&self, urls: &[String], user: &str, seconds: u64) -> Vec<Relay> {
        let secret = self.relay_secret.as_deref().unwrap_or_default();
        let expires = unix_ms() as u64 / 1000 + seconds + LOGIN_SLACK_SECONDS;
        let login = |url: &String| {
            let IceServer { url, username, password } =
                IceServer::expiring(url, secret, user, expires);
            Relay { url, username, password }
        };
        urls.iter().map(login).collect()
    }
}

#[cfg(test)]
mod tests;
