//! What a copy does unasked. Every copy tries, so none is special.

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use serde_json::Value;
use skidline_league_client::unix_ms;
use tokio::sync::Mutex;
use tokio::task::JoinSet;
use tokio::time::sleep_until;

use crate::tables::{Name, Player, Race};
use crate::{League, copies, http, queue, uptime};

/// The low bits of a key's first two bytes. The keys that differ only from there on are one in 1,024.
const SLICE: u16 = 63;

/// `spooled` are the files of calls that the copy found as it started.
pub async fn run(league: Arc<League>, spooled: Vec<PathBuf>) -> Infallible {
    // Apart, so that none of them waits for a core that another has.
    let mut apart = JoinSet::new();
    apart.spawn(queue::keep_calling(league.clone()));
    apart.spawn(queue::keep_saving(league.clone()));
    apart.spawn(copies::keep_in_touch(league.clone()));
    let (league, last_named) = (&*league, Mutex::default());
    tokio::select! {
        ended = apart.join_next() => panic!("a chore has ended: {ended:?}"),
        never = queue::save_spooled(league, spooled) => never,
        never = every(100, league, "handouts", || league.save_handouts()) => never,
        // By itself too, so that a long round of hearings leaves no gap.
        never = every(1000, league, "uptime", || async { note_uptime(league).await.map(drop) }) => never,
        never = every(1000, league, "hearings", || close_hearings(league)) => never,
        never = every(1000, league, "reviews", || review_hearings(league)) => never,
        never = every(1000, league, "ladder", || league.readers.ladder.refresh(&league.database, league.settings.boards(unix_ms()))) => never,
        never = every(1000, league, "builds", || league.read_builds()) => never,
        never = league.database.follow_the_primary(league.public_key()) => never,
        never = every(2000, league, "sweeping", || sweep(league)) => never,
        never = every(2000, league, "naming", || list_names(league, &last_named)) => never,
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
        sleep_until((began + Duration::from_millis(milliseconds)).into()).await;
        began = Instant::now();
        league.metrics.timed(name, league.database.unless_it_moves(chore())).await;
    }
}

async fn note_uptime(league: &League) -> Result<uptime::Uptime> {
    uptime::note(&league.database, &league.door, &league.settings).await
}

async fn close_hearings(league: &League) -> Result<()> {
    // Before the note, which then has any outage that this request has ended.
    let last_knock = league.door.last_knock();
    let uptime = note_uptime(league).await?;
    if uptime.up_at < uptime.up_since + league.settings.hearing_ms() {
        return Ok(());
    }
    // Notes go on for a while after the last request, though the way here may have been cut just after it.
    let uptime = uptime::Uptime { up_at: uptime.up_at.min(last_knock), ..uptime };
    league.counter.close_hearings(&league.database, uptime).await
}

/// While this copy could not reach the database, it could not say so either, and others went on ending hearings.
async fn review_hearings(league: &League) -> Result<()> {
    let Some(failed) = league.database.servers.to_review() else { return Ok(()) };
    let began = Instant::now();
    let outage = uptime::date(failed.start)..uptime::date(failed.end);
    let is_noted = uptime::note_outage(&league.database, outage.end).await?;
    if league.counter.review_hearings(&league.database, outage).await? && is_noted {
        league.database.servers.handle_review(failed, began);
    }
    Ok(())
}

/// A bounded amount at a time, so that it catches up after an outage too.
async fn sweep(league: &League) -> Result<()> {
    league.gate.forget_the_idle();
    league.database.end_the_unread().await?;
    let now = unix_ms();
    league.copies.busy_pools.forget_the_idle(now);
    sweep_tickets(league, now).await?;
    let Some(mut turn) = league.database.begin_sweeping().await? else { return Ok(()) };
    let sql =
        "DELETE FROM nonces WHERE time < $1 AND time < (SELECT MIN(time) FROM nonces) + 10000";
    turn.run(sql, [(now - http::NONCES_KEPT_MS).into()]).await?;
    let sql = "DELETE FROM calls WHERE race = ANY (ARRAY(SELECT race FROM calls WHERE race < $1 ORDER BY race LIMIT 50000))";
    turn.run(sql, [Race::id_at(now - 2 * queue::CALL_KEPT_MS).into()]).await?;
    let sql = "DELETE FROM handouts WHERE race = ANY (ARRAY(SELECT race FROM handouts WHERE race < $1 ORDER BY race LIMIT 100000))";
    turn.run(sql, [Race::id_at(now - queue::HANDOUT_KEPT_MS).into()]).await?;
    turn.commit().await
}

/// Goes round the players, from the key `after`, and lists each for the search. Earlier releases left some out, or folded only ASCII.
async fn list_names(league: &League, after: &Mutex<String>) -> Result<()> {
    const AT_ONCE: usize = 500;
    let (mut after, mut connection) = (after.lock().await, league.database.connect().await?);
    let sql = "SELECT * FROM players WHERE key > unhex($1) ORDER BY key LIMIT $2";
    let players: Vec<Player> =
        connection.select(sql, [after.as_str().into(), AT_ONCE.into()]).await?;
    let names = Vec::from_iter(players.iter().map(Name::of));
    connection.insert::<_, Value>(&names, "NOTHING").await?;
    *after = players.get(AT_ONCE - 1).map_or_else(String::new, |it| it.key.to_string());
    Ok(())
}

/// No index says when they expire, so it looks through a few of them. It is in no transaction, since their players may come back.
async fn sweep_tickets(league: &League, now: i64) -> Result<()> {
    let sql = "DELETE FROM tickets WHERE key = ANY (ARRAY(SELECT key FROM tickets
        WHERE key BETWEEN unhex($2) AND unhex($3) AND expires < $1 LIMIT 20000 FOR UPDATE SKIP LOCKED))";
    let first = fastrand::u16(..) & !SLICE;
    let [from, to] = [format!("{first:04x}"), format!("{:04x}{:f<60}", first | SLICE, "")];
    league.database.connect().await?.run(sql, [now.into(), from.into(), to.into()]).await
}
