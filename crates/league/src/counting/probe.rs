//! Whether a paper could be kept. A nonce proves too little: on a full disk it still fits where swept ones were.

use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::Result;
use skidline_net::fresh_life;
use skidline_sync::Seats;

use super::Gist;
use crate::batch::{Batcher, By, Lane};
use crate::database::{Database, Servers};
use crate::metrics::Metrics;
use crate::refusal::Refusal;
use crate::tables::Paper;

/// Each try leaves PostgreSQL a dead row, so one that went well holds for this long, unless the database has trouble.
const GOOD_FOR: Duration = Duration::from_secs(60);

pub struct Probe {
    tries: Batcher<(), ()>,
    servers: Servers,
    passed: Mutex<Option<Instant>>,
}

impl Probe {
    pub fn new(database: &Database, metrics: &Metrics) -> Probe {
        let lane = Lane { name: "probes", pace_ms: 100, most: 10_000 };
        let tries = Batcher::new(lane, database, metrics, write_and_delete);
        Probe { tries, servers: database.servers.clone(), passed: Mutex::default() }
    }

    pub async fn try_a_paper(&self) -> Result<(), Refusal> {
        let (began, passed) = (Instant::now(), *self.passed());
        if passed.filter(|it| it.elapsed() < GOOD_FOR) <= self.servers.last_trouble() {
            self.tries.ask_by(By::Check, ()).await?;
            *self.passed() = Some(began);
        }
        Ok(())
    }

    fn passed(&self) -> MutexGuard<'_, Option<Instant>> {
        self.passed.lock().expect("nothing panics while it is held")
    }
}

async fn write_and_delete(database: Database, askers: Vec<()>) -> Result<Vec<()>> {
    // Longer than an honest paper, and no easier to compress.
    let file = String::from_iter(std::iter::repeat_with(fastrand::alphanumeric).take(8 << 10));
    let (race, slot, gist) = (String::new(), fresh_life().to_string(), Gist::Proof(Seats::NONE));
    let mut transaction = database.begin().await?;
    transaction.put(&[Paper { race, slot, file, gist }]).await?;
    transaction.run("DELETE FROM papers WHERE race = ''", []).await?;
    transaction.commit().await.map(|()| askers)
}
