//! The copies of one league: who they are, and what they ask of one another.
//!
//! What a copy believes of the others decides only where a player waits. Who may call a key is settled by the database, and while
//! that is away by an heir: `journal/leases.md` has the argument.

mod backlog;
mod roll;
mod spool;
mod wards;

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, Result};
use reqwest::header::AUTHORIZATION;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use skidline_league_client::{CopyName, Credentials, Problem, http_client, unix_ms};
use skidline_net::fresh_life;
use skidline_sync::{Bytes, PublicKey, SecretKey};
use tokio::sync::{Notify, watch};

use crate::Settings;
use crate::database::json;
use crate::queue::{BusyPools, Made, Pool, Visit};
use crate::tables::{Nonce, TermId};
pub use backlog::Backlog;
use roll::Roll;
pub use roll::keep_in_touch;
pub use spool::Spool;
use wards::Wards;

/// Where copies ask one another.
pub const PATH: &str = "/copies";
/// The header whose value spares such a request the limits on rates. Its signature is what it is believed by.
pub const PASS_HEADER: &str = "skidline-pass";
/// How long any question but a player's wait may take.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Clone, clap::Args)]
pub struct Teamwork {
    /// Where the other copies reach this one [default: --listen, or this machine's address towards the database]
    #[arg(long, value_name = "HOST:PORT")]
    pub copy_address: Option<String>,
    /// Go on calling races for so long while the database is away. Those calls are kept by a second copy, and in --data.
    // Players who are already online lose no race to a failover. It is off since each copy then needs a disk that lasts,
    // and if two copies die at once, one's players wait for this long and a race's length. Turn it on with a database that
    // fails over. See `journal/leases.md`.
    #[arg(long, value_name = "SECONDS", default_value_t = 0, value_parser = clap::value_parser!(u32).range(..=300))]
    pub outage: u32,
    /// Share each mode's players out among the copies, by their nearest --relay or --region. Give it to every copy.
    // Without it one copy calls all races of a mode and build, at about 10 ms of CPU for each race. It is off since players
    // of different places then meet only after 5 s, and in turns. Turn it on once that copy is busy. See `journal/pools.md`.
    #[arg(long)]
    pub pool_by_place: bool,
}

/// Another copy, or this one, as it was last seen.
#[derive(Clone, PartialEq)]
pub struct Peer {
    pub term: TermId,
    pub name: CopyName,
    pub address: String,
    /// It answers, in that term.
    pub is_there: bool,
    /// And it says that it can call races.
    pub is_ready: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ask {
    /// Uses up the nonce of a request that names the copy.
    Spend(Nonce),
    /// Lets a player wait there.
    Enter(Box<Visit>),
    /// Has it give up the lease of `key`, which it took in `term`.
    Release { term: TermId, key: PublicKey },
    /// Has it keep these calls for the asker's `term`, as its heir. They are that one's batch `number`.
    Keep { term: TermId, number: u64, calls: Vec<Made> },
    /// The asker is in `term`, and the database has its batches up to `saved`.
    Ping { term: Option<TermId>, saved: u64 },
}

#[derive(Serialize, Deserialize)]
pub struct Pong {
    term: Option<TermId>,
    is_ready: bool,
    /// It was the asker's heir, and will keep no more for that term.
    has_ended_yours: bool,
    busy_pools: Vec<Pool>,
}

#[derive(PartialEq)]
pub enum Unanswered {
    /// Another process has its address, so it is dead.
    Replaced,
    Silent,
}

pub struct Copies {
    pub name: CopyName,
    pub pass: String,
    pub backlog: Backlog,
    pub wards: Wards,
    pub spool: Spool,
    pub busy_pools: BusyPools,
    /// Whether it has an `--outage`.
    pub outlasts: bool,
    key: SecretKey,
    http: reqwest::Client,
    /// All that have a term, by address.
    peers: watch::Sender<Arc<[Peer]>>,
    roll: Mutex<Roll>,
    /// Each has its chore run at once.
    beat_now: Notify,
    ping_now: Notify,
}

impl Copies {
    pub fn new(settings: &Settings, key: &SecretKey) -> Result<Copies> {
        // It chooses the library for TLS, without which no client can be built.
        http_client(None)?;
        // One connection to each, however many players wait there.
        let http = reqwest::Client::builder().tls_certs_only([]).no_proxy().http2_prior_knowledge();
        let http = http.connect_timeout(PATIENCE).redirect(reqwest::redirect::Policy::none());
        let http = http.http2_keep_alive_interval(PATIENCE).http2_keep_alive_timeout(5 * PATIENCE);
        Ok(Copies {
            name: fresh_life(),
            pass: Bytes::<16>::of(&key.sign(b"skidline league pass").0).to_string(),
            backlog: Backlog::default(),
            wards: Wards::default(),
            busy_pools: BusyPools::default(),
            spool: Spool::open(&settings.data, settings.teamwork.outage > 0).with_context(
                || format!("--outage needs the folder {}", settings.data.display()),
            )?,
            outlasts: settings.teamwork.outage > 0,
            key: key.clone(),
            http: http.build()?,
            peers: watch::Sender::new(Arc::new([])),
            roll: Mutex::default(),
            beat_now: Notify::new(),
            ping_now: Notify::new(),
        })
    }

    pub fn peers(&self) -> watch::Receiver<Arc<[Peer]>> {
        self.peers.subscribe()
    }

    /// Another copy that answers.
    pub fn find(&self, is_meant: impl Fn(&Peer) -> bool) -> Option<Peer> {
        let peers = self.peers.borrow();
        peers.iter().find(|it| it.is_there && it.name != self.name && is_meant(it)).cloned()
    }

    /// For a question that is answered at once.
    pub async fn ask<T: DeserializeOwned>(&self, peer: &Peer, ask: &Ask) -> Result<T, Unanswered> {
        self.ask_within(PATIENCE, peer, ask).await
    }

    /// It is signed as a player's request is, by the league's own key.
    pub async fn ask_within<T: DeserializeOwned>(
        &self,
        patience: Duration,
        peer: &Peer,
        ask: &Ask,
    ) -> Result<T, Unanswered> {
        let (body, league) = (json(ask).into_bytes(), self.key.public());
        let signed =
            Credentials::sign_for(Some(peer.name), &self.key, &league, unix_ms(), PATH, &body);
        let request = self.http.post(format!("http://{}{PATH}", peer.address)).timeout(patience);
        let request = request.header(AUTHORIZATION, signed.to_string());
        let answer = request.header(PASS_HEADER, &self.pass).body(body).send().await;
        let answer = answer.or(Err(Unanswered::Silent))?;
        let (status, body) = (answer.status(), answer.bytes().await.or(Err(Unanswered::Silent))?);
        if status.is_success() {
            serde_json::from_slice(&body).or(Err(Unanswered::Silent))
        } else if serde_json::from_slice(&body).is_ok_and(|it: Problem| it.error == "misdirected") {
            Err(Unanswered::Replaced)
        } else {
            Err(Unanswered::Silent)
        }
    }

    fn roll(&self) -> MutexGuard<'_, Roll> {
        self.roll.lock().expect("nothing panics while it is held")
    }
}
