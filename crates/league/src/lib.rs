//! The league: it makes rosters, counts results, and keeps a leaderboard. It never sees a running race.
//!
//! It trusts its own rosters, and nothing that a player says unless it verifies. All that it confirms is in one database, so any
//! number of copies may serve at once, and any of them may be killed at any moment. `docs/league.md` has a map.

#![deny(clippy::print_stdout, clippy::print_stderr)]

mod accounts;
mod archive;
mod batch;
mod board;
mod builds;
mod chores;
mod copies;
mod counting;
mod database;
mod http;
mod leases;
mod losses;
mod metrics;
mod modes;
mod queue;
mod rating;
mod refusal;
mod relays;
mod settings;
mod tables;
mod telemetry;
pub mod trials;
mod uptime;

use std::sync::Arc;

use anyhow::{Context, Result};
use skidline_sync::{PublicKey, SecretKey};
use tokio::net::TcpListener;
use tokio::sync::oneshot;
use tokio::task::JoinSet;

use accounts::Accounts;
pub use archive::Archive;
pub use builds::Switch;
use copies::Copies;
use counting::Counter;
use database::Database;
pub use database::start_log;
use http::Gate;
use leases::Leases;
use metrics::Metrics;
use queue::Queue;
pub use settings::Settings;

/// One copy of the service. It holds nothing that would be missed.
pub struct League {
    settings: Settings,
    key: SecretKey,
    door: uptime::Door,
    database: Database,
    metrics: Metrics,
    gate: Gate,
    accounts: Accounts,
    builds: builds::Builds,
    copies: Arc<Copies>,
    leases: Arc<Leases>,
    queue: Queue,
    counter: Arc<Counter>,
    readers: board::Readers,
    /// The latest, by their text. A race's seats all get the same.
    receipts: quick_cache::sync::Cache<String, skidline_league_client::Signed>,
}

impl League {
    /// Opens the database, and brings its tables up to date. It refuses an empty one, unless it makes the key too.
    pub async fn open(settings: Settings) -> Result<League> {
        League::begin(settings, false).await
    }

    /// The same, but it never begins a league.
    pub async fn open_existing(settings: Settings) -> Result<League> {
        League::open(Settings { key: Some(settings.key_path()), ..settings }).await
    }

    /// The same, for a new league whose key has been made already.
    pub async fn init(settings: Settings) -> Result<League> {
        League::begin(settings, true).await
    }

    async fn begin(settings: Settings, is_new: bool) -> Result<League> {
        settings.check_programme()?;
        settings.relays.check(settings.database.is_some())?;
        let (key, is_new_key) = settings.key()?;
        let is_new = is_new || is_new_key;
        let database = Database::open(&settings.database(is_new)?, key.public(), is_new).await?;
        if is_new_key {
            settings.keep_key()?;
        }
        let metrics = Metrics::new();
        let copies = Arc::new(Copies::new(&settings, &key)?);
        let leases = Arc::new(Leases::new(&copies, &database, &metrics));
        let league = League {
            builds: builds::Builds::default(),
            gate: Gate::new(&settings, key.public(), &copies, &database, &metrics),
            accounts: Accounts::new(settings.accounts.clone())?,
            queue: Queue::new(&database, &metrics),
            counter: Arc::new(Counter::new(&settings, &leases, &database, &metrics)),
            readers: board::Readers::new(&database, &metrics),
            receipts: quick_cache::sync::Cache::new(http::RECEIPTS_KEPT),
            copies,
            leases,
            settings,
            key,
            door: uptime::Door::default(),
            database,
            metrics,
        };
        league.read_builds().await?;
        Ok(league)
    }

    /// The key that clients pin.
    pub fn public_key(&self) -> PublicKey {
        self.key.public()
    }

    /// Serves until it is dropped. There is no need to shut it down politely.
    pub async fn serve(self, listener: TcpListener) -> Result<()> {
        self.serve_until(listener, std::future::pending()).await
    }

    /// Serves until `stop`, and answers the requests that it has. It then leaves all of a SQLite database in its one main file.
    pub async fn serve_until(
        self,
        listener: TcpListener,
        stop: impl Future<Output = ()>,
    ) -> Result<()> {
        let spooled = self.copies.spool.left().context("can't read the calls in --data")?;
        let league = Arc::new(self);
        league.join_the_copies(listener.local_addr()?).await;
        let mut chores = JoinSet::new();
        chores.spawn_on(chores::run(league.clone(), spooled), batch::BACK_ROOM.handle());
        let (stopping, stopped) = oneshot::channel::<()>();
        let serving = http::serve(league.clone(), listener, async { _ = stopped.await });
        let leaving = async {
            stop.await;
            drop(stopping);
            league.leave_the_copies().await;
        };
        tokio::select! {
            () = league.settings.relays.watch() => {}
            ended = chores.join_next() => panic!("a copy must not serve without its chores: {ended:?}"),
            _ = async { tokio::join!(serving, leaving) } => chores.shutdown().await,
        }
        league.database.settle().await
    }
}
