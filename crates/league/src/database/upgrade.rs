//! The lean tables take the place of all that older copies read and write. So those must have stopped first.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use serde_json::Value;
use sqlx::AnyConnection;

use super::Connection;

const STILL_RUNS: &str = "another program is using it, and its tables must be rewritten for this version. \
    Stop every older copy of the league, and start this one again";

/// Every older copy reads `tickets` ten times a second, from a tenth of a second after its start.
const WATCH: Duration = Duration::from_secs(1);

/// Fails if a copy of any earlier release is at work on the database. It changes nothing.
///
/// One that is paused, or starts meanwhile, may be missed. The migration leaves that unable to connect, or on PostgreSQL to keep a nonce.
pub async fn shut_out_older_copies(connection: &mut Connection<&mut AnyConnection>) -> Result<()> {
    if connection.is_sqlite { take_the_file(connection).await } else { watch(connection).await }
}

/// No other connection can be open while this one has the file to itself, which it does until it is closed.
async fn take_the_file(connection: &mut Connection<&mut AnyConnection>) -> Result<()> {
    // A copy that has only just started has none open.
    tokio::time::sleep(WATCH).await;
    let sql = "PRAGMA locking_mode = EXCLUSIVE; BEGIN EXCLUSIVE; COMMIT";
    match sqlx::raw_sql(sql).execute(&mut *connection.inner).await {
        Err(sqlx::Error::Database(error)) if error.code().as_deref() == Some("5") => {
            bail!(STILL_RUNS)
        }
        taken => Ok(taken.map(drop)?),
    }
}

/// A copy soon waits for `tickets`, whatever its sessions are called, and through any pooler.
/// Another new copy waits there only for a lock like this one, unless it has brought the tables up to date.
async fn watch(connection: &mut Connection<&mut AnyConnection>) -> Result<()> {
    sqlx::raw_sql("BEGIN; LOCK TABLE tickets").execute(&mut *connection.inner).await?;
    let mut readers = Vec::<Value>::new();
    if !connection.is_up_to_date().await? {
        tokio::time::sleep(WATCH).await;
        let sql = "SELECT 1 AS found FROM pg_locks WHERE NOT granted AND mode <> 'AccessExclusiveLock'
            AND relation = 'tickets'::regclass AND database = (SELECT oid FROM pg_database WHERE datname = current_database())";
        readers = connection.select(sql, []).await?;
    }
    sqlx::raw_sql("ROLLBACK").execute(&mut *connection.inner).await?;
    ensure!(readers.is_empty(), STILL_RUNS);
    Ok(())
}
