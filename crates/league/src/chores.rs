//! What a copy does unasked. Every copy tries, so none is special.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use skidline_league_client::unix_ms;
use tokio::time::{Instant, sleep_until};

use crate::tables::Race;
use crate::{League, http, queue, uptime};

/// The low bits of a key's first two bytes. The keys that differ only from there on are one in 1,024.
const SLICE: u16 = 63;

pub async fn run(league: Arc<League>) -> Infallible {
    let league = &*league;
    tokio::select! {
        never = every(100, league, "matching", || queue::make_races(league)) => never,
        // By itself too, so that a long round of hearings leaves no gap.
        never = every(1000, league, "uptime", || async { uptime::note(&league.database, league.began).await.map(drop) }) => never,
        never = every(1000, league, "hearings", || close_hearings(league)) => never,
        never = every(1000, league, "ladder", || league.ladder.refresh(&league.database, league.settings.boards(unix_ms()))) => never,
        never = every(1000, league, "builds", || league.read_builds()) => never,
        never = league.database.follow_the_primary(league.public_key()) => never,
        never = every(2000, league, "sweeping", || sweep(league)) => never,
    }
}

async fn every<F: Future<Output = Result<()>>>(
    milliseconds: u64,
    league: &League,
    name: &str,
    chore: impl Fn() -> F,
) -> Infallible {
    let mut began = Instant::now();
    loop {
        sleep_until(began + Duration::from_millis(milliseconds)).await;
        began = Instant::now();
        league.metrics.timed(name, league.database.unless_it_moves(chore())).await;
    }
}

async fn close_hearings(league: &League) -> Result<()> {
    let uptime = uptime::note(&league.database, league.began).await?;
    league.counter.close_hearings(&league.database, &uptime).await
}

/// A bounded amount at a time, so that it catches up after an outage too.
async fn sweep(league: &League) -> Result<()> {
    league.gate.forget_the_idle();
    let now = unix_ms();
    sweep_tickets(league, now).await?;
    let Some(mut turn) = league.database.begin_sweeping().await? else { return Ok(()) };
    let sql =
        "DELETE FROM nonces WHERE time < $1 AND time < (SELECT MIN(time) FROM nonces) + 10000";
    turn.run(sql, [(now - http::NONCES_KEPT_MS).into()]).await?;
    let sql = "DELETE FROM calls WHERE race < $1";
    turn.run(sql, [Race::id_at(now - 2 * queue::CALL_KEPT_MS).into()]).await?;
    let sql = "DELETE FROM handouts WHERE race = ANY (ARRAY(SELECT race FROM handouts WHERE race < $1 ORDER BY race LIMIT 100000))";
    turn.run(sql, [Race::id_at(now - queue::HANDOUT_KEPT_MS).into()]).await?;
    turn.commit().await
}

/// Those that waited have addresses, and go at once. No index says when the rest expire, so it looks through a few of them.
/// It is in no transaction, since their players may come back.
async fn sweep_tickets(league: &League, now: i64) -> Result<()> {
    let sql = |which| {
        format!(
            "DELETE FROM tickets WHERE key = ANY (ARRAY(
            SELECT key FROM tickets WHERE {which} AND expires < $1 LIMIT 20000 FOR UPDATE SKIP LOCKED))"
        )
    };
    let mut connection = league.database.connect().await?;
    connection.run(&sql("since IS NOT NULL"), [now.into()]).await?;
    let first = fastrand::u16(..) & !SLICE;
    let [from, to] = [format!("{first:04x}"), format!("{:04x}{:f<60}", first | SLICE, "")];
    connection
        .run(&sql("key BETWEEN unhex($2) AND unhex($3)"), [now.into(), from.into(), to.into()])
        .await
}
