//! Writing calls to the database: at once, if their keys are free, or afterwards, if they have gone out already.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use serde::Deserialize;
use skidline_league_client::unix_ms;
use skidline_sync::PublicKey;
use tokio::time::sleep;

use super::{CALL_KEPT_MS, Made};
use crate::League;
use crate::copies::Spool;
use crate::database::{Database, Transaction, json, list, overwrite};
use crate::leases::lock_own;
use crate::tables::{Bar, Race, SignedCall, TermId};

const OWED_AT_A_TIME: usize = 500;
/// A race that has gone out, and is saved later than this, may have had a paper refused meanwhile.
const LATE_MS: i64 = 2000;
const LOOK_EVERY: Duration = Duration::from_millis(40);

/// Gives the keys that are barred, or whose lease `term` can't be shown to have. It saves each call that has none of those.
pub async fn save_if_free(
    database: &Database,
    term: TermId,
    calls: &[Made],
) -> Result<BTreeSet<PublicKey>> {
    let keys = BTreeSet::from_iter(calls.iter().flat_map(|it| &it.stubs).map(|it| it.key));
    let mut transaction = database.begin().await?;
    let mut doubted = &keys - &lock_own(&mut transaction, list(&keys), term).await?;
    // The league's own bars are saved under the lease, but an operator's are not.
    let bars: Vec<Bar> = transaction.select(Bar::AFTER, [list(&keys), unix_ms().into()]).await?;
    doubted.extend(bars.iter().map(|it| it.key));
    let is_whole = |it: &&Made| it.stubs.iter().all(|it| !doubted.contains(&it.key));
    write(&mut transaction, &Vec::from_iter(calls.iter().filter(is_whole)), false).await?;
    transaction.commit().await.map(|()| doubted)
}

/// Works off the backlog, oldest first.
pub async fn keep_saving(league: Arc<League>) -> Infallible {
    let (backlog, database) = (&league.copies.backlog, &league.database);
    loop {
        league.metrics.unsaved.set(backlog.races() as i64);
        if !database.absence.is_away()
            && let Some((number, batches)) = backlog.oldest(OWED_AT_A_TIME)
        {
            let calls = Vec::from_iter(batches.iter().flat_map(|it| it.iter()));
            let save = database.unless_it_moves(save_owed(database, calls));
            if let Some(ended) = league.metrics.timed("backlog", save).await {
                // First, or a call that was left out would go out.
                ended.into_iter().for_each(|it| league.resign_from(it));
                league.leases.room.handle_saved(number);
                backlog.handle_saved(number);
                continue;
            }
        }
        sleep(LOOK_EVERY).await;
    }
}

/// Saves the races that an earlier process has left on the disk.
pub async fn save_spooled(league: &League, mut files: Vec<PathBuf>) -> Infallible {
    while !files.is_empty() {
        let save = league.database.unless_it_moves(Spool::save_some(&mut files, &league.database));
        if league.metrics.timed("spool", save).await.is_none() {
            sleep(Duration::from_secs(1)).await;
        }
    }
    std::future::pending().await
}

/// It leaves out a call whose keys another copy has taken, and gives that call's term, which is over.
/// If such a call has gone out, the heir has saved it before, or its race is long over.
async fn save_owed(database: &Database, calls: Vec<&Made>) -> Result<BTreeSet<TermId>> {
    #[derive(Deserialize)]
    struct Row {
        key: PublicKey,
        holder: TermId,
    }
    let keys = BTreeSet::from_iter(calls.iter().flat_map(|it| &it.stubs).map(|it| it.key));
    let mut transaction = database.begin().await?;
    let sql = "SELECT key, holder FROM tickets WHERE key IN KEYS($1) ORDER BY key FOR UPDATE";
    let rows: Vec<Row> = transaction.select(sql, [list(keys)]).await?;
    let holders = BTreeMap::from_iter(rows.into_iter().map(|it| (it.key, it.holder)));
    let is_whole = |it: &&Made| it.stubs.iter().all(|it| holders.get(&it.key) == Some(&it.holder));
    let (whole, rest): (Vec<_>, Vec<_>) = calls.into_iter().partition(is_whole);
    write(&mut transaction, &whole, true).await?;
    // It may have changed nothing, after a commit that the standby lacks.
    transaction.vouch().await?;
    transaction.commit().await?;
    Ok(rest.into_iter().map(Made::term).collect())
}

/// Under the locks of the keys' rows. It may be done twice, by a copy and by its heir, and after later calls.
async fn write(transaction: &mut Transaction, calls: &[&Made], is_owed: bool) -> Result<()> {
    let mut stubs = BTreeMap::new();
    for stub in calls.iter().flat_map(|it| &it.stubs) {
        let latest = stubs.entry(stub.key).or_insert(stub);
        *latest = if stub.calls > latest.calls { stub } else { *latest };
    }
    let columns = ["calls", "life", "race", "seat", "signed_at", "held_until", "expires", "lives"];
    let changes = overwrite(columns.into_iter()) + " WHERE tickets.calls < excluded.calls";
    let writes = transaction.writes().insert(&Vec::from_iter(stubs.into_values()), &changes)?;
    let in_time = Race::id_at(unix_ms() - LATE_MS);
    let race = |it: &&Made| match is_owed && it.race.id < in_time {
        true => Race { lost: Race::MAYBE_LOST, ..it.race.clone() },
        false => it.race.clone(),
    };
    let races = Vec::from_iter(calls.iter().map(race));
    let writes = writes.insert(&races, "NOTHING")?;
    let lately = Race::id_at(unix_ms() - CALL_KEPT_MS);
    let fresh = calls.iter().filter(|it| it.race.id >= lately);
    let fresh = fresh.map(|it| SignedCall { race: it.race.id.clone(), signed: json(&it.signed) });
    transaction.write_all(writes.insert(&Vec::from_iter(fresh), "NOTHING")?).await
}
