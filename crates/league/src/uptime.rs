//! When the league could hear its players. Their silence at any other time says nothing about them.
//!
//! Every copy notes in the database each second that it is up. An outage leaves a gap, and so does a database that has gone back.

use anyhow::{Context, Result};
use serde::Deserialize;
use skidline_league_client::unix_ms;

use crate::database::Database;

/// A gap is at least this long.
const GAP_MS: i64 = 3000;
/// One that a copy has lived through may be a mere hitch under load, unless it is this long.
const LONG_GAP_MS: i64 = 30_000;

#[derive(Deserialize)]
pub struct Uptime {
    /// The latest note.
    pub up_at: i64,
    /// The end of the last gap.
    pub up_since: i64,
    /// The end of the last outage: a gap that was long, or that a copy's start has ended. Players may have given up
    /// on handing in meanwhile, or what they handed in may have been lost.
    pub down_until: i64,
}

/// Notes that the league is up, by a copy that was started at `began`.
pub async fn note(database: &Database, began: i64) -> Result<Uptime> {
    let sql = "SELECT up_at, up_since, down_until FROM league";
    let last = database.connect().await?.select(sql, []).await?.pop();
    write(database, &last.context("the league's row has gone")?, unix_ms(), began).await
}

/// It may reach the database long after `now`. So only what was read before, in `last`, can be known to be from the future.
async fn write(database: &Database, last: &Uptime, now: i64, began: i64) -> Result<Uptime> {
    // Such a note was made by a clock that has been set back since. How long ago that was, nobody knows.
    let [up_at, down_until] =
        [last.up_at, last.down_until].map(|it| if it > now + GAP_MS { it } else { -1 });
    let sql = format!(
        "UPDATE league SET
            up_at = CASE WHEN up_at < $1 OR up_at = $3 THEN $1 ELSE up_at END,
            up_since = CASE WHEN up_at < $1 - {GAP_MS} OR up_at = $3 THEN $1 ELSE up_since END,
            down_until = CASE WHEN up_at > 0 AND up_at < $1 - {LONG_GAP_MS} THEN $1
                WHEN down_until = $4 THEN $1
                WHEN up_at < $2 - {GAP_MS} THEN $2 ELSE down_until END
        RETURNING up_at, up_since, down_until"
    );
    let times = [now, began.min(now), up_at, down_until].map(Into::into);
    let mut rows = database.connect().await?.select(&sql, times).await?;
    rows.pop().context("the league's row has gone")
}

#[cfg(test)]
mod tests;
