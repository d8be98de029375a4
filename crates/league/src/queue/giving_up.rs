//! Frees the players of a race that was called off, before its likely end.
//!
//! One seat's word proves nothing, or a key could be in any number of races. But a race can't be running once fewer than a
//! quorum were given the call and have not given up on it.

use anyhow::Result;
use serde_json::Value;
use skidline_sync::{PublicKey, Seats};

use super::matching::spare;
use crate::database::{Database, list};
use crate::tables::{Handout, Race};

pub struct GaveUp {
    pub race: String,
    pub key: PublicKey,
    /// The seats that may have the call, if this copy made it. A note of a handout may be lost, so otherwise any may
    /// that its copy has not noted as untold.
    pub known: Option<Seats>,
}

/// Notes what each has said, and says whether its race can't be running.
pub async fn free(database: Database, said: Vec<GaveUp>) -> Result<Vec<bool>> {
    let (mut connection, ids) = (database.connect().await?, [list(said.iter().map(|it| &it.race))]);
    let sql = "SELECT * FROM races WHERE id IN LIST($1) ORDER BY id";
    let (mut notes, mut sizes) = (Vec::new(), Vec::new());
    for race in connection.select::<Race>(sql, ids.clone()).await? {
        let keys = race.keys()?;
        let has_said = |key| said.iter().any(|it| it.key == key && it.race == race.id);
        let seats = Seats::first(keys.len()).filter(|it| has_said(keys[it.index()]));
        notes.push(Handout { race: race.id, kind: Handout::GAVE_UP, seats });
        sizes.push(keys.len());
    }
    connection.insert::<_, Value>(&notes, "NOTHING").await?;
    let all = connection.select("SELECT * FROM handouts WHERE race IN LIST($1)", ids).await?;
    let is_off = |GaveUp { race, known, .. }: &GaveUp| {
        let size = sizes[notes.iter().position(|it| it.race == *race)?];
        let noted = |kind| Handout::seats(&all, race, kind);
        let told =
            known.unwrap_or(Seats::first(size) - noted(Handout::UNTOLD)) | noted(Handout::TOLD);
        Some((told - noted(Handout::GAVE_UP)).len() + spare(size) < size)
    };
    Ok(said.iter().map(|it| is_off(it) == Some(true)).collect())
}
