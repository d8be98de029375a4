//! Frees the players of a race that was called off, before its likely end.
//!
//! One seat's word proves nothing, or a key could be in any number of races. But a race can't be running once fewer than a
//! quorum were given the call and have not given up on it.

use std::collections::BTreeSet;

use anyhow::Result;
use serde_json::Value;
use skidline_league_client::unix_ms;
use skidline_sync::{PublicKey, Seats};

use super::CALL_KEPT_MS;
use super::matching::spare;
use crate::database::{Database, list};
use crate::tables::{Handout, Race};

/// Each is a race, and a key that has given up on it. It says so with each request, so a row that is locked can be left for the next.
pub async fn free(database: Database, said: Vec<(String, PublicKey)>) -> Result<Vec<()>> {
    let still_starting = Race::id_at(unix_ms() - CALL_KEPT_MS);
    let said = BTreeSet::from_iter(said.into_iter().filter(|it| it.0 < still_starting));
    let (mut connection, ids) = (database.connect().await?, [list(said.iter().map(|it| &it.0))]);
    let sql = "SELECT * FROM races WHERE id IN LIST($1) ORDER BY id";
    let (mut notes, mut rosters) = (Vec::new(), Vec::new());
    for race in connection.select::<Race>(sql, ids.clone()).await? {
        let keys = race.keys()?;
        let seats = Seats::first(keys.len())
            .filter(|it| said.contains(&(race.id.clone(), keys[it.index()])));
        if seats != Seats::NONE {
            notes.push(Handout { race: race.id, gave_up: true, seats });
            rosters.push(keys);
        }
    }
    connection.insert::<_, Value>(&notes, "NOTHING").await?;
    let all = connection.select("SELECT * FROM handouts WHERE race IN LIST($1)", ids).await?;
    for (Handout { race, seats, .. }, keys) in notes.into_iter().zip(rosters) {
        let left = Handout::seats(&all, &race, false) - Handout::seats(&all, &race, true);
        if left.len() + spare(keys.len()) < keys.len() {
            let sql = "UPDATE tickets SET held_until = 0 WHERE key = ANY (ARRAY(
                SELECT key FROM tickets WHERE key IN KEYS($1) AND race = $2 FOR UPDATE SKIP LOCKED))";
            connection
                .run(sql, [list(seats.iter().map(|it| keys[it.index()])), race.into()])
                .await?;
        }
    }
    Ok(Vec::new())
}
