//! The league's relays: players time them, and each call names the two that are best for its race.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use skidline_league_client::{Entry, FURTHEST_MS, ICE, Relay, Site, unix_ms};
use skidline_sync::Config;
use skidline_webrtc::IceServer;

use crate::refusal::Refusal;

/// A client times no more.
const MOST_SITES: usize = 64;
/// A login lasts for twice its race's length and this, since a seat that rejoins needs it again.
const LOGIN_SLACK_SECONDS: u64 = 600;

type Delays = BTreeMap<String, u16>;

#[derive(Clone, Default, clap::Args)]
pub struct Relays {
    /// A TURN relay of yours, such as fra=turn:HOST:3478,turns:HOST:443. Give each one. Players time them, and meet rivals who are near.
    // In the simulated world, twelve bring a race's worst delay at p90 from 164 ms to 53. There is none by default
    // since they are the studio's to run. Give them in any league that spans more than a continent. See
    // `journal/near-races.md`.
    #[arg(long = "relay", value_name = "NAME=URL", value_parser = site)]
    pub sites: Vec<Station>,
    /// What the relays check logins by: coturn's static-auth-secret.
    #[arg(long, value_name = "SECRET", env = "SKIDLINE_RELAY_SECRET", hide_env_values = true)]
    pub relay_secret: Option<String>,
    /// Where the seats of a race are introduced, if there are relays [default: the league itself, on SQLite]
    #[arg(long, value_name = "URL", requires = "sites")]
    pub introducer: Option<reqwest::Url>,
}

/// One relay, with each way to reach it. Players time the first.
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
        let names = BTreeSet::from_iter(self.sites.iter().map(|it| &it.name));
        ensure!(names.len() == self.sites.len(), "two relays have one name");
        ensure!(names.len() <= MOST_SITES, "there are over {MOST_SITES} relays");
        let has_secret = self.relay_secret.as_ref().is_some_and(|it| !it.is_empty());
        ensure!(has_secret, "--relay needs --relay-secret, or SKIDLINE_RELAY_SECRET");
        ensure!(
            self.introducer.is_some() || !may_have_copies,
            "with --database, --relay needs --introducer, since all seats of a race must meet in one process: give the URL of a `skidline serve`"
        );
        Ok(())
    }

    pub(crate) fn listed(&self) -> Vec<Site> {
        self.sites
            .iter()
            .map(|it| Site { name: it.name.clone(), url: it.urls[0].clone() })
            .collect()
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
            let via =
                |it: &Station| Some(u64::from(*a.get(&it.name)?) + u64::from(*b.get(&it.name)?));
            self.sites.iter().filter_map(via).min().map(|ms| Duration::from_millis(2 * ms))
        };
        let row = |a: &&Delays| players.iter().map(|b| round_trip(a, b)).collect();
        let round_trips: Option<Vec<_>> = players.iter().map(row).collect();
        Some(Config::default().input_delay_for(&round_trips?))
    }

    /// The two that most of them have reached, and then whose furthest player is nearest. So a dead one is soon named no more.
    pub(crate) fn nearest(&self, players: &[&Delays], race: &str, seconds: u32) -> Vec<Relay> {
        let mut sites = Vec::from_iter(&self.sites);
        // Those of one city share its races.
        fastrand::shuffle(&mut sites);
        sites.sort_by_cached_key(|site| {
            let delays = players.iter().filter_map(|it| it.get(&site.name));
            (players.len() - delays.clone().count(), delays.max())
        });
        let secret = self.relay_secret.as_deref().unwrap_or_default();
        let expires = unix_ms() as u64 / 1000 + 2 * u64::from(seconds) + LOGIN_SLACK_SECONDS;
        let login = |url: &String| {
            let IceServer { url, username, password } =
                IceServer::expiring(url, secret, race, expires);
            Relay { url, username, password }
        };
        sites.into_iter().take(2).flat_map(|it| &it.urls).map(login).collect()
    }
}
