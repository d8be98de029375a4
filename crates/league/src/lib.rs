//! The league: it makes rosters, counts results, and keeps a leaderboard. It never sees a running race.
//!
//! It trusts its own rosters, and nothing that a player says unless it verifies. All that it knows is in one database, so any
//! number of copies may serve at once, and any of them may be killed at any moment. `docs/league.md` has a map.

#![deny(clippy::print_stdout, clippy::print_stderr)]

mod accounts;
mod batch;
mod board;
mod chores;
mod counting;
mod database;
mod http;
mod losses;
mod metrics;
mod queue;
mod rating;
mod refusal;
mod settings;
mod tables;
pub mod trials;
mod uptime;

use std::sync::Arc;

use anyhow::{Result, ensure};
use skidline_sync::{PublicKey, SecretKey};
use tokio::net::TcpListener;
use tokio::task::JoinSet;

use accounts::Accounts;
use counting::Counter;
use database::Database;
pub use database::start_log;
use http::Gate;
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
    queue: Queue,
    counter: Arc<Counter>,
}

impl League {
    /// Opens the database, and brings its tables up to date. It refuses an empty one, unless it makes the key too.
    pub async fn open(settings: Settings) -> Result<League> {
        League::begin(settings, false).await
    }

    /// The same, for a new league whose key has been made already.
    pub async fn init(settings: Settings) -> Result<League> {
        League::begin(settings, true).await
    }

    async fn begin(settings: Settings, is_new: bool) -> Result<League> {
        ensure!(settings.fewest() <= settings.seats, "--fewest is more than --seats");
        let (key, is_new_key) = settings.key()?;
        let is_new = is_new || is_new_key;
        let database = Database::open(&settings.database(is_new)?, key.public(), is_new).await?;
        if is_new_key {
            settings.keep_key()?;
        }
        let metrics = Metrics::new();
        Ok(League {
            gate: Gate::new(&settings, key.public(), &database, &metrics),
            accounts: Accounts::new(settings.accounts.clone())?,
            queue: Queue::new(&database, &metrics),
            counter: Arc::new(Counter::new(&settings, &database, &metrics)),
            settings,
            key,
            door: uptime::Door::default(),
            database,
            metrics,
        })
    }

    /// The key that clients pin.
    pub fn public_key(&self) -> PublicKey {
        self.key.public()
    }

    /// Serves until it is dropped. There is no need to shut it down politely.
    pub async fn serve(self, listener: TcpListener) -> Result<()> {
        self.serve_until(listener, std::future::pending()).await
    }

    /// Serves until `stop`, and then leaves all of a SQLite database in its one main file.
    pub async fn serve_until(
        self,
        listener: TcpListener,
        stop: impl Future<Output = ()>,
    ) -> Result<()> {
        let league = Arc::new(self);
        let mut chores = JoinSet::new();
        chores.spawn_on(chores::run(league.clone()), batch::BACK_ROOM.handle());
        tokio::select! {
            never = http::serve(league.clone(), listener) => match never {},
            ended = chores.join_next() => panic!("a copy must not serve without its chores: {ended:?}"),
            () = stop => chores.shutdown().await,
        }
        league.database.settle().await
    }
}
