//! Who gets in: a limit for each address and each key, a good signature, and no request twice.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv6Addr};
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use axum::body::HttpBody;
use axum::extract::{FromRequest, Request};
use axum::http::{HeaderMap, Method, header};
use governor::{DefaultKeyedRateLimiter, Quota, RateLimiter};
use serde::de::DeserializeOwned;
use skidline_league_client::{Credentials, LONGEST_MESSAGE, unix_ms};
use skidline_sync::PublicKey;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::bodies::{Arriving, SlowLane};
use super::pressure::Pressure;
use super::spent::{Spent, Use};
use crate::batch::{Batcher, By, Lane};
use crate::copies::{self, Ask, Copies};
use crate::database::{Database, Servers};
use crate::leases::Room;
use crate::metrics::Metrics;
use crate::refusal::Refusal;
use crate::tables::Nonce;
use crate::{League, Settings};

/// How far a request's time may be from the league's.
const FRESH_MS: u64 = 30_000;
/// Longer, for the copies' clocks may differ.
pub const NONCES_KEPT_MS: i64 = 2 * FRESH_MS as i64;
/// An ordinary result is 3 kB. But three liars can have 256 lives each admitted, at up to 1.5 kB for each of those rulings.
const LONGEST_PAPER: usize = 2 << 20;
/// And they can drop out and come back for as long as the race lasts.
const PAPER_PER_SECOND: usize = 2 << 10;
/// Of a request that may be as long as a paper.
pub const LONG: bool = true;
/// Each so much of a body counts as a request, for it takes about as long to verify.
const BYTES_PER_REQUEST: u64 = 8 << 10;
/// A page can cost the database far more than a write in a batch.
const REQUESTS_PER_READ: u64 = 3;
/// So many seconds' worth may come at once.
const BURST: NonZeroU32 = NonZeroU32::new(4).unwrap();
/// The papers that a copy works on at once, which is about four seconds' worth. More would only make each of them late.
pub const MOST_PAPERS: usize = 24_000;

pub struct Gate {
    league: PublicKey,
    is_behind_proxy: bool,
    burst: u64,
    longest_paper: usize,
    addresses: DefaultKeyedRateLimiter<IpAddr>,
    keys: DefaultKeyedRateLimiter<PublicKey>,
    pub pressure: Pressure,
    copies: Arc<Copies>,
    /// The nonces of the requests that name this copy.
    pub spent: Spent,
    /// Answers whether each of the rest is new. They are in the database, or a replay could go to another copy.
    nonces: Batcher<Nonce, bool>,
    slow: SlowLane,
    papers: Arc<Semaphore>,
    /// The database may be a backup, which lacks the nonces from before this, or from before its server changed.
    opened: Instant,
    servers: Servers,
}

impl Gate {
    pub fn new(
        settings: &Settings,
        league: PublicKey,
        copies: &Arc<Copies>,
        database: &Database,
        metrics: &Metrics,
    ) -> Gate {
        let quota =
            |rate: NonZeroU32| Quota::per_second(rate).allow_burst(rate.saturating_mul(BURST));
        let per_key = NonZeroU32::new(settings.rate.get() / 3).unwrap_or(NonZeroU32::MIN);
        let lane = Lane { name: "nonces", pace_ms: 15, most: 2000 };
        Gate {
            league,
            is_behind_proxy: settings.behind_proxy,
            burst: settings.rate.saturating_mul(BURST).get().into(),
            longest_paper: LONGEST_PAPER + PAPER_PER_SECOND * settings.longest_race() as usize,
            addresses: RateLimiter::keyed(quota(settings.rate)),
            keys: RateLimiter::keyed(quota(per_key)),
            pressure: Pressure::default(),
            copies: copies.clone(),
            spent: Spent::default(),
            nonces: Batcher::wide(2, lane, database, metrics, spend),
            slow: SlowLane::default(),
            papers: Arc::new(Semaphore::new(MOST_PAPERS)),
            opened: Instant::now(),
            servers: database.servers.clone(),
        }
    }

    /// Charges a request to its address, before any work is done for it, and gives that address.
    pub fn pace(&self, peer: IpAddr, request: &Request) -> Result<IpAddr, Refusal> {
        let forwarded = || {
            let hops = request.headers().get_all("x-forwarded-for").iter().next_back()?;
            hops.to_str().ok()?.rsplit(',').next()?.trim().parse().ok()
        };
        let from = self.is_behind_proxy.then(forwarded).flatten().map_or(peer, client);
        let longest = self.longest_paper as u64;
        let cost = match *request.method() {
            Method::GET | Method::HEAD => REQUESTS_PER_READ,
            _ => {
                1 + request.body().size_hint().upper().unwrap_or(longest).min(longest)
                    / BYTES_PER_REQUEST
            }
        };
        let cost = NonZeroU32::new(cost.min(self.burst) as u32).unwrap_or(NonZeroU32::MIN);
        matches!(self.addresses.check_key_n(&from, cost), Ok(Ok(())))
            .then_some(from)
            .ok_or(Refusal::TooMany)
    }

    /// For how many seconds it turns away an entry or a reader, if it does.
    pub fn sheds(&self) -> Option<u64> {
        self.pressure.refuses(MOST_PAPERS - self.papers.available_permits())
    }

    /// Spends a nonce, as every signed request must.
    pub async fn try_a_write(&self) -> Result<(), Refusal> {
        let id = skidline_sync::Bytes::of(&skidline_net::fresh_life().0);
        self.nonces.ask_by(By::Check, Nonce { time: unix_ms(), id }).await.map(drop)
    }

    /// Since when the database is known to have all that was confirmed.
    pub fn opened(&self) -> Instant {
        self.servers.last_changed().unwrap_or(self.opened)
    }

    /// Whether another copy has sent this `body` to this one, and for the first time.
    pub fn admit_a_copy(&self, headers: &HeaderMap, body: &[u8]) -> Result<(), Refusal> {
        let credentials = credentials(headers).ok_or(Refusal::Unsigned)?;
        if credentials.key != self.league || !credentials.cover(&self.league, copies::PATH, body) {
            return Err(Refusal::BadSignature);
        } else if credentials.copy != Some(self.copies.name) {
            return Err(Refusal::Misdirected);
        }
        let is_new =
            is_fresh(credentials.time) && self.spent.spend(nonce(&credentials)) == Use::First;
        is_new.then_some(()).ok_or(Refusal::Replayed)
    }

    pub fn forget_the_idle(&self) {
        self.spent.forget_before(unix_ms() - FRESH_MS as i64);
        self.addresses.retain_recent();
        self.keys.retain_recent();
    }

    async fn authenticate<const IS_LONG: bool>(
        &self,
        request: Request,
        room: &Room,
    ) -> Result<ByPlayer<IS_LONG>, Refusal> {
        let longest = if IS_LONG { self.longest_paper } else { LONGEST_MESSAGE };
        let (head, body) = request.into_parts();
        let credentials = credentials(&head.headers);
        let mut body = Arriving::new(body, longest)?;
        let (body, used_early) = match body.promptly().await {
            Err(Refusal::Slow) => {
                let place = head.extensions.get().and_then(|&from| self.slow.enter(from));
                let place = place.ok_or(Refusal::Slow)?;
                // By its end the request may be too old, and the nonce of an earlier use swept. So it is used up now.
                // A refusal waits for that end all the same, or a client that is still sending might never read it.
                let used = self.use_up(credentials.as_ref()).await;
                (body.slowly(place).await?, Some(used))
            }
            body => (body?, None),
        };
        let credentials = credentials.ok_or(Refusal::Unsigned)?;
        let Credentials { key, time, .. } = credentials;
        // The signature is most of what a request costs, so one that can't be served goes before that.
        let is_a_newcomer = used_early.is_none() && credentials.copy.is_none();
        if is_a_newcomer && self.nonces.is_swamped() {
            return Err(self.servers.turn_away());
        }
        // Entries go before any paper has to, and so make no outage. Only its own copy knows whether a key is in the queue, or called.
        if (&head.method, head.uri.path()) == (&Method::POST, "/v1/queue")
            && credentials.copy.is_none_or(|it| it == self.copies.name)
            && let Some(seconds) =
                self.sheds().or((is_a_newcomer && self.nonces.is_pressed()).then_some(1))
            && !body.windows(6).any(|it| it == br#""file""#)
            && !room.is_queueing(&key)
        {
            return Err(Refusal::Crowded(seconds));
        }
        let place = IS_LONG.then(|| self.papers.clone().try_acquire_owned());
        let _place = place.transpose().map_err(|_| self.servers.turn_away())?;
        if !credentials.cover(&self.league, &format!("{} {}", head.method, head.uri.path()), &body)
        {
            return Err(Refusal::BadSignature);
        }
        match used_early {
            Some(used) => used?,
            None => self.use_up(Some(&credentials)).await?,
        }
        // Only now, or whoever had overheard one request could use up its key's share.
        self.keys.check_key(&key).or(Err(Refusal::TooMany))?;
        Ok(ByPlayer { key, signed_at: time, body, _place })
    }

    /// Refuses a request that is too old, or has been made before.
    async fn use_up(&self, credentials: Option<&Credentials>) -> Result<(), Refusal> {
        let credentials = credentials.ok_or(Refusal::Unsigned)?;
        let (time, nonce) = (credentials.time, nonce(credentials));
        let Some(name) = credentials.copy else {
            let is_fresh = || {
                // Both clocks are rounded down.
                let opened = unix_ms() - self.opened().elapsed().as_millis() as i64 - 1;
                (time >= opened && is_fresh(time)).then_some(()).ok_or(Refusal::Stale)
            };
            is_fresh()?;
            if !self.nonces.ask(nonce).await? {
                return Err(Refusal::Replayed);
            }
            // While it waited, the nonce of its first use may have been swept.
            return is_fresh();
        };
        is_fresh(time).then_some(()).ok_or(Refusal::Stale)?;
        let used = if name == self.copies.name {
            self.spent.spend(nonce)
        } else {
            let peer = self.copies.find(|it| it.name == name).ok_or(Refusal::Misdirected)?;
            self.copies.ask(&peer, &Ask::Spend(nonce)).await.or(Err(Refusal::Misdirected))?
        };
        match used {
            Use::First => Ok(()),
            Use::Again => Err(Refusal::Replayed),
            Use::Forgotten => Err(Refusal::Misdirected),
        }
    }
}

fn credentials(headers: &HeaderMap) -> Option<Credentials> {
    headers.get(header::AUTHORIZATION)?.to_str().ok()?.parse().ok()
}

fn nonce(&Credentials { key, time, nonce, .. }: &Credentials) -> Nonce {
    Nonce { time, id: skidline_sync::Bytes::of(&[&key.0[..], &nonce.0].concat()) }
}

fn is_fresh(time: i64) -> bool {
    time.abs_diff(unix_ms()) <= FRESH_MS
}

/// One household has a whole /64.
pub fn client(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(it) => Ipv6Addr::from_bits(it.to_bits() >> 64 << 64).into(),
        it => it,
    }
}

async fn spend(database: Database, nonces: Vec<Nonce>) -> Result<Vec<bool>> {
    let sorted = Vec::from_iter(BTreeSet::from_iter(nonces.iter().copied()));
    let new = database.connect().await?.insert(&sorted, "NOTHING RETURNING time, id").await?;
    let mut new = BTreeSet::<Nonce>::from_iter(new);
    Ok(nonces.iter().map(|nonce| new.remove(nonce)).collect())
}

/// A request that `key` has signed, and that has never been made before.
pub struct ByPlayer<const IS_LONG: bool = false> {
    pub key: PublicKey,
    /// By the player's clock.
    pub signed_at: i64,
    pub body: Vec<u8>,
    _place: Option<OwnedSemaphorePermit>,
}

impl<const IS_LONG: bool> ByPlayer<IS_LONG> {
    pub fn read<T: DeserializeOwned>(&self) -> Result<T, Refusal> {
        serde_json::from_slice(&self.body).map_err(Refusal::malformed)
    }
}

impl<const IS_LONG: bool> FromRequest<Arc<League>> for ByPlayer<IS_LONG> {
    type Rejection = Refusal;

    async fn from_request(request: Request, league: &Arc<League>) -> Result<Self, Refusal> {
        league.gate.authenticate(request, &league.leases.room).await
    }
}
