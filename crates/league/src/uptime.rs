//! When the league could hear its players. Their silence at any other time says nothing about them.
//!
//! Every copy that requests reach notes in the database each second that it is up. An outage leaves a gap, and so do a dead proxy
//! and a database that has gone back. Hearings stand still in a gap.
//!
//! Any copy's note will do, so none waits for the row: one that finds it taken, or lately noted, leaves it.

use std::ops::{DerefMut, Range};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde::Deserialize;
use skidline_league_client::unix_ms;
use sqlx::AnyConnection;

use crate::Settings;
use crate::database::{Connection, Database};
use crate::tables::Race;

/// A gap is at least this long.
const GAP_MS: i64 = 3000;
/// One that a copy has lived through may be a mere hitch under load, unless it is this long.
const LONG_GAP_MS: i64 = 30_000;
/// A copy that has had no request for this long can't know that one would reach it.
const QUIET: Duration = Duration::from_secs(30);
/// A note that is no older than this stands for another, if that has no news.
const FRESH_MS: i64 = 500;
/// Its row, unless another copy is writing that.
const IF_FREE: &str = "id IN (SELECT id FROM league FOR UPDATE SKIP LOCKED)";
const LAST_NOTE: &str = "SELECT up_at, up_since, down_until FROM league";

#[derive(Clone, Copy, Deserialize)]
pub struct Uptime {
    /// The latest note.
    pub up_at: i64,
    /// The end of the last gap for which no hearing was given its time back: an older copy ended it, or a clock was set back.
    pub up_since: i64,
    /// The end of the last outage: a gap that was long, or that a copy's first request has ended, or a change or failure of the
    /// database's server. Players may have given up on handing in meanwhile, or what they handed in may have been lost.
    pub down_until: i64,
}

/// From this copy's first request since its start or a quiet time, to its last. A start proves nothing of the way here.
#[derive(Default)]
pub struct Door(Mutex<Option<Range<Instant>>>);

impl Door {
    /// A request has come the way that players' do.
    pub fn knock(&self) {
        let (mut open, now) = (self.lock(), Instant::now());
        let since = open.take().filter(|it| now - it.end <= QUIET).map_or(now, |it| it.start);
        *open = Some(since..now);
    }

    /// Until when requests are known to have got through.
    pub fn last_knock(&self) -> i64 {
        self.lock().as_ref().map_or(0, |it| date(it.end))
    }

    /// It shuts early by the shortest gap, so that every quiet time leaves one.
    fn open_since(&self) -> Option<Instant> {
        let lately = QUIET - Duration::from_millis(GAP_MS as u64);
        self.lock().as_ref().filter(|it| it.end.elapsed() <= lately).map(|it| it.start)
    }

    fn lock(&self) -> MutexGuard<'_, Option<Range<Instant>>> {
        self.0.lock().expect("nothing panics while it is held")
    }
}

/// By the wall's clock, as it is set now.
pub fn date(instant: Instant) -> i64 {
    unix_ms() - instant.elapsed().as_millis() as i64
}

/// Notes that the league is up, if requests come by this copy's `door`.
pub async fn note(database: &Database, door: &Door, settings: &Settings) -> Result<Uptime> {
    let before = database.servers.up_at();
    let last = the_row(database.connect().await?.select(LAST_NOTE, []).await?)?;
    // A note from the future is taken back on purpose, by whichever copy sees it first.
    let before = if before > unix_ms() + LONG_GAP_MS { 0 } else { before };
    database.servers.handle_note(before, last.up_at);
    let noted = note_after(last, database, door, settings).await?;
    database.servers.handle_note(0, noted.up_at);
    Ok(noted)
}

/// Whether or not requests still come to this copy. Says whether it is noted.
pub async fn note_outage(database: &Database, until: i64) -> Result<bool> {
    let mut connection = database.connect().await?;
    let sql = format!("UPDATE league SET down_until = $1 WHERE down_until < $1 AND {IF_FREE}");
    connection.run(&sql, [until.into()]).await?;
    Ok(the_row(connection.select(LAST_NOTE, []).await?)?.down_until >= until)
}

async fn note_after(
    last: Uptime,
    database: &Database,
    door: &Door,
    settings: &Settings,
) -> Result<Uptime> {
    let (Some(opened), now) = (door.open_since(), unix_ms()) else { return Ok(last) };
    let times = |now| [now, date(opened), database.servers.last_outage().map_or(0, date)];
    if last.up_at > now + LONG_GAP_MS {
        bring_races_back(database, now, settings).await?;
    }
    let [_, _, trouble] = times(now);
    if (now - FRESH_MS..=now).contains(&last.up_at) && (trouble..=now).contains(&last.down_until) {
        return Ok(last);
    } else if last.up_at >= now - GAP_MS {
        return write(&mut database.connect().await?, &last, times(now)).await;
    }
    // Whichever copy ends the gap gives each hearing back the time that it had left.
    let mut transaction = database.begin().await?;
    let sql = format!("{LAST_NOTE} FOR UPDATE SKIP LOCKED");
    let Some(locked) = transaction.select::<Uptime>(&sql, []).await?.pop() else {
        return Ok(Uptime { down_until: last.down_until.max(trouble), ..last });
    };
    // The wait for that is part of it.
    let gap = locked.up_at..unix_ms();
    let last = Uptime { up_at: gap.start.min(last.up_at), ..last };
    let sql = "UPDATE races SET due = $2 + CASE WHEN due < $1 + $3 THEN due - $1 ELSE $3 END WHERE $1 < $2 AND id IN
        (SELECT id FROM races WHERE state = 'reported' AND due > $1 AND due < $2 + $3 ORDER BY id FOR UPDATE)";
    transaction.run(sql, [gap.start, gap.end, settings.hearing_ms()].map(Into::into)).await?;
    // If `/health` failed while no copy was up, a balancer may have turned the players away, and no copy would have seen them.
    let unwell = database.servers.last_failed_check().map(date).filter(|&it| it > last.up_at);
    let [now, opened, trouble] = times(gap.end);
    let noted =
        write(&mut transaction, &last, [now, opened, trouble.max(unwell.unwrap_or(0))]).await?;
    transaction.commit().await.map(|()| noted)
}

/// The clock has been set back. A hearing that began by `now` then ends no later than that of a race which is called `now`.
/// One that began later keeps its end, since it may be this clock that is wrong.
/// A race that is named for the future would seem to have begun after every outage, so it may have had one.
async fn bring_races_back(database: &Database, now: i64, settings: &Settings) -> Result<()> {
    let (mut connection, end) =
        (database.connect().await?, Race::end(now, settings.longest_race()));
    let sql = "UPDATE races SET due = $1 WHERE id IN
        (SELECT id FROM races WHERE state = 'reported' AND due > $1 AND since <= $2 AND id <= $3 ORDER BY id FOR UPDATE)";
    let due = end + settings.hearing_ms();
    connection.run(sql, [due.into(), now.into(), Race::id_at(now).into()]).await?;
    let sql = "UPDATE races SET lost = $3 WHERE id IN
        (SELECT id FROM races WHERE id > $1 AND state IN ('open', 'reported') AND lost = $2 ORDER BY id FOR UPDATE)";
    let [sound, doubted] = [Race::NOT_LOST, Race::MAYBE_LOST].map(Into::into);
    connection.run(sql, [Race::id_at(now + LONG_GAP_MS).into(), sound, doubted]).await
}

/// It may reach the database long after `now`. So only what was read before, in `last`, can be known to be from the future.
async fn write(
    connection: &mut Connection<impl DerefMut<Target = AnyConnection>>,
    last: &Uptime,
    [now, opened, trouble]: [i64; 3],
) -> Result<Uptime> {
    // Such a note was made by a clock that has been set back since. One that is only a little ahead is another copy's.
    let [up_at, down_until] = [(last.up_at, LONG_GAP_MS), (last.down_until, GAP_MS)]
        .map(|(it, slack)| if it > now + slack { it } else { -1 });
    let sql = format!(
        "UPDATE league SET
            up_at = CASE WHEN up_at < $1 OR up_at = $3 THEN $1 ELSE up_at END,
            up_since = CASE WHEN up_at = $3 THEN $1 ELSE up_since END,
            down_until = CASE WHEN up_at > 0 AND up_at < $1 - {LONG_GAP_MS} THEN $1
                WHEN down_until = $4 THEN $1
                WHEN up_at < $2 - {GAP_MS} AND $5 < $2 THEN $2
                WHEN down_until < $5 THEN $5 ELSE down_until END
        WHERE up_at >= $6 AND {IF_FREE} RETURNING up_at, up_since, down_until"
    );
    let times = [now, opened, up_at, down_until, trouble, last.up_at].map(Into::into);
    // If the notes have gone back since `last`, the next one sees to that gap. No hearing ends meanwhile as if this copy had had no trouble.
    let unwritten = Uptime { down_until: last.down_until.max(trouble), ..*last };
    Ok(connection.select(&sql, times).await?.pop().unwrap_or(unwritten))
}

fn the_row(mut rows: Vec<Uptime>) -> Result<Uptime> {
    rows.pop().context("the league's row has gone")
}

#[cfg(test)]
mod tests;
