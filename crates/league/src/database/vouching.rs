//! What makes a read good enough to answer a player with.
//!
//! A replaced primary answers reads as ever, and a read sees commits whose wait for the standby was cut short. A commit proves
//! that neither is so. Pages share one: each waits for a commit that began after it came, and looks for that on its own connection.

use std::ops::DerefMut;
use std::time::Duration;

use anyhow::{Result, bail};
use serde_json::Value;
use skidline_league_client::unix_ms;
use skidline_net::fresh_life;
use skidline_sync::Bytes;
use sqlx::AnyConnection;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

use super::{Connection, Database, Pooled};

/// The least time from one shared commit to the next.
const PACE: Duration = Duration::from_millis(10);

/// A nonce of nobody's: its time and its name.
type Voucher = [Value; 2];

/// The latest, and when its commit began.
#[derive(Default)]
pub struct Vouchers(Mutex<Option<(Voucher, Instant)>>);

impl Database {
    /// What is read through it has all that any copy had confirmed before.
    pub async fn connect_for_request(&self) -> Result<Pooled> {
        if self.is_sqlite {
            return self.connect_from(&self.requests).await;
        }
        let voucher = self.voucher().await?;
        let mut connection = self.connect_from(&self.requests).await?;
        let sql = "SELECT time FROM nonces WHERE time = $1 AND id = unhex($2)";
        if connection.select::<Value>(sql, voucher).await?.is_empty() {
            connection.inner.close_on_drop();
            bail!("a connection leads to a server that has been replaced");
        }
        Ok(connection)
    }

    async fn voucher(&self) -> Result<Voucher> {
        let came = Instant::now();
        let mut latest = self.vouchers.0.lock().await;
        match &*latest {
            Some((voucher, began)) if *began > came => return Ok(voucher.clone()),
            Some((_, began)) => sleep_until(*began + PACE).await,
            None => {}
        }
        let mut connection = self.connect_from(&self.requests).await?;
        let began = Instant::now();
        Ok(latest.insert((connection.write_voucher().await?, began)).0.clone())
    }
}

impl<C: DerefMut<Target = AnyConnection>> Connection<C> {
    /// Once this is committed, the standby has all that was read here before it, and had not been promoted.
    pub async fn vouch(&mut self) -> Result<()> {
        if self.is_sqlite { Ok(()) } else { self.write_voucher().await.map(drop) }
    }

    async fn write_voucher(&mut self) -> Result<Voucher> {
        let voucher = [unix_ms().into(), Bytes::<16>::of(&fresh_life().0).to_string().into()];
        let sql = "INSERT INTO nonces (time, id) VALUES ($1, unhex($2))";
        self.run(sql, voucher.clone()).await.map(|()| voucher)
    }
}
