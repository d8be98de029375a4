//! A league that has relays of its own races over ICE. A player keeps one endpoint, and gives its addresses with each entry.
//!
//! One who hides has a new endpoint for each race, or any earlier rival could use up what its relay carries for it.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use rustls_pki_types::CertificateDer;
use rustls_pki_types::pem::PemObject;
use serde::{Deserialize, Serialize};
use skidline_league_client::{Call, Entrant, Relay};
use skidline_net::{unless_stuck, write_durably};
use skidline_sync::{PublicKey, SecretKey};
use skidline_webrtc::{Endpoint, IceServer, Meeting, Rendezvous, Whereabouts};

use crate::Options;

/// In a race's folder: how a restart finds its rivals.
const TRAIL: &str = "whereabouts.json";
/// How often that is looked at, and how long the disk may take to give it.
const MOMENT: Duration = Duration::from_millis(500);
/// How long a new endpoint's entry waits for an address at a relay, which over TLS takes more than a second.
const GATHERING: Duration = Duration::from_secs(2);

/// A player's end of all its races.
pub struct Ice {
    pub endpoint: Endpoint,
    pub is_hidden: bool,
    relays: Vec<Relay>,
    /// When it was first given any.
    gathering_since: Option<Instant>,
    succession: Succession,
    /// The relays that the endpoint before it did without. It may not have found that out by its first entry.
    given_up: Vec<String>,
}

enum Succession {
    /// It hides from nobody, or no rival has its addresses yet.
    Needless,
    /// About two seconds before its race ends, so that the next entry waits for no relay.
    Due(Instant),
    Opened(Option<Box<Ice>>),
}

/// A race's links are kept and saved until this is dropped.
pub struct Links {
    pub endpoint: Endpoint,
    pub is_hidden: bool,
    _alive: mpsc::Sender<()>,
}

/// What has changed since the call, or was never in it.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Trail {
    /// This player's. Its rivals' relays let in whatever comes from those.
    relays: Vec<Relay>,
    rivals: BTreeMap<PublicKey, Whereabouts>,
}

/// What this player queued with, if that was for ICE. What a rival has written decides nothing.
pub fn own_whereabouts(call: &Call, me: &PublicKey) -> Option<Whereabouts> {
    call.entrants.get(call.roster.seat_of(me)?.index())?.address.parse().ok()
}

fn unusable(endpoint: &Endpoint) -> Vec<String> {
    endpoint.unusable_servers().into_iter().map(|it| it.url).collect()
}

impl Ice {
    /// All of its servers are the league's choice, and none a rival's. So one who hides can trust them.
    pub fn open(key: &SecretKey, options: &Options, is_hidden: bool) -> io::Result<Ice> {
        let root =
            options.certificate.as_deref().and_then(|it| CertificateDer::from_pem_slice(it).ok());
        let certificate = root.map(|it| it.to_vec());
        let meeting = Meeting {
            hide_address: is_hidden,
            certificate,
            reserve: options.reserve.clone(),
            ..Meeting::default()
        };
        let endpoint = Endpoint::open(key.clone(), &meeting)?;
        let ((relays, gathering_since, given_up), succession) =
            (Default::default(), Succession::Needless);
        Ok(Ice { endpoint, is_hidden, relays, gathering_since, succession, given_up })
    }

    pub fn successor_due(&self) -> Option<Instant> {
        if let Succession::Due(at) = self.succession { Some(at) } else { None }
    }

    /// If that fails, the next entry tries again, and says why.
    pub fn open_successor(&mut self, key: &SecretKey, options: &Options) {
        let open = || {
            let mut next = Ice::open(key, options, self.is_hidden).ok()?;
            next.set_relays(self.relays.clone()).ok().map(|()| next.into())
        };
        self.succession = Succession::Opened(open());
    }

    /// None if a new one must be opened.
    pub fn for_the_next_race(self) -> Option<Ice> {
        let given_up = unusable(&self.endpoint);
        match self.succession {
            Succession::Needless => Some(self),
            Succession::Due(_) => None,
            Succession::Opened(next) => next.map(|it| Ice { given_up, ..*it }),
        }
    }

    pub fn set_relays(&mut self, relays: Vec<Relay>) -> io::Result<()> {
        if relays != self.relays {
            let server = |Relay { url, username, password }| IceServer { url, username, password };
            self.endpoint.set_ice_servers(relays.iter().cloned().map(server).collect())?;
            self.gathering_since.get_or_insert_with(Instant::now);
            self.relays = relays;
        }
        Ok(())
    }

    /// The addresses of the relays that it does without.
    pub fn unusable(&self) -> Vec<String> {
        let mut all = [unusable(&self.endpoint), self.given_up.clone()].concat();
        all.sort();
        all.dedup();
        all
    }

    /// For an entry. Any address that comes later reaches the rivals in the race.
    pub async fn whereabouts(&self) -> Whereabouts {
        loop {
            let whereabouts = self.endpoint.whereabouts();
            if whereabouts.has_a_relay()
                || self.gathering_since.is_none_or(|it| it.elapsed() > GATHERING)
            {
                return whereabouts;
            }
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    }

    /// Begins to link with the rivals of `call`. A tab has no whereabouts, and is met at the introducer.
    pub fn link(
        &mut self,
        call: &Call,
        league: &str,
        folder: &Path,
        is_rejoin: bool,
    ) -> io::Result<Links> {
        if self.is_hidden {
            let length = Duration::from_secs(call.seconds.into());
            self.succession = Succession::Due(Instant::now() + length);
        }
        let path = folder.join(TRAIL);
        let its = path.clone();
        let read =
            || unless_stuck(MOMENT, || Ok(serde_json::from_slice(&std::fs::read(its)?)?)).ok();
        let saved: Trail = is_rejoin.then(read).flatten().unwrap_or_default();
        if self.relays.is_empty() {
            self.set_relays(if saved.relays.is_empty() {
                call.relays.clone()
            } else {
                saved.relays
            })?;
        }
        let keys = Vec::from_iter(call.roster.seats().iter().filter_map(|it| call.roster.key(it)));
        let latest = |(key, entrant): (&PublicKey, &Entrant)| {
            let called = entrant.address.parse().ok()?;
            Some((*key, saved.rivals.get(key).cloned().unwrap_or(called)))
        };
        let rivals = keys.iter().zip(&call.entrants).filter_map(latest).collect();
        let introducer = call.introducer.as_deref().unwrap_or(league);
        let rendezvous = self.endpoint.expect(&call.roster, &rivals, introducer);
        self.keep(rendezvous, path)
    }

    fn keep(&self, rendezvous: Rendezvous, path: PathBuf) -> io::Result<Links> {
        let (_alive, dropped) = mpsc::channel();
        let links = Links { endpoint: self.endpoint.clone(), is_hidden: self.is_hidden, _alive };
        let relays = self.relays.clone();
        let look = move || {
            let mut saved = Trail::default();
            while dropped.recv_timeout(MOMENT) == Err(RecvTimeoutError::Timeout) {
                let known = Trail { relays: relays.clone(), rivals: rendezvous.rivals() };
                if known != saved
                    && serde_json::to_vec(&known).is_ok_and(|it| write_durably(&path, &it).is_ok())
                {
                    saved = known;
                }
            }
        };
        std::thread::Builder::new().name("skidline links".into()).spawn(look).map(|_| links)
    }
}
