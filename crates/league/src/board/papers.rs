//! What a race's papers say of themselves.

use std::collections::BTreeMap;

use anyhow::Result;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::Value;
use skidline_league_client::{KeptPaper, PaperKind};
use skidline_sync::Seat;

use super::by_column;
use crate::counting::Gist;
use crate::database::{Database, list};
use crate::tables::{Paper, packed};

/// None for a race that has a long one, which would hold up the rest.
pub async fn read_short(database: Database, ids: Vec<String>) -> Result<Vec<Option<Vec<Value>>>> {
    let sql = "SELECT race, slot, gist, (SELECT result FROM races WHERE id = race) AS result,
        CASE WHEN length(file) <= $2 THEN file END AS file FROM papers WHERE race IN LIST($1) ORDER BY slot";
    let asked = [list(&ids), packed::LONGEST.into()];
    let all = by_column("race", database.connect_for_request().await?.select(sql, asked).await?);
    let are_short = |rows: &Vec<Value>| rows.iter().all(|it| !it["file"].is_null());
    Ok(ids
        .iter()
        .map(|id| Some(all.get(id).cloned().unwrap_or_default()).filter(are_short))
        .collect())
}

/// Liars can make dozens of long records, so only the results are read whole.
pub async fn read_long(database: &Database, id: &str) -> Result<Vec<Value>> {
    let sql = "SELECT race, slot, gist, result, CASE WHEN length(slot) >= 64 OR length(file) <= $2 THEN file ELSE substr(file, 1, 20) END AS file
               FROM races JOIN papers ON race = id WHERE id = $1 ORDER BY slot";
    database.connect_for_request().await?.select(sql, [id.into(), packed::LONGEST.into()]).await
}

pub fn describe(row: Value) -> Result<KeptPaper> {
    #[derive(Deserialize)]
    struct Row {
        #[serde(flatten)]
        paper: Paper,
        result: Option<String>,
    }
    // The fields that the results of all versions have.
    #[derive(Deserialize)]
    struct File {
        statement: String,
        signatures: BTreeMap<usize, IgnoredAny>,
    }
    #[derive(Deserialize)]
    struct Statement {
        removed: Vec<Seat>,
    }
    let Row { paper: Paper { slot, file, gist, .. }, result } = serde_json::from_value(row)?;
    let (kind, signers, removed) = match gist {
        Gist::Result(..) => {
            let File { statement, signatures } = serde_json::from_str(&file)?;
            let Statement { removed } = serde_json::from_str(&statement)?;
            (PaperKind::Result, signatures.into_keys().collect(), removed)
        }
        Gist::Record(it) => (PaperKind::Abandonment, vec![it.seat.index()], it.removed),
        // A record that is kept only for the proof in it.
        Gist::Proof(_) if file.contains("abandonment") => (PaperKind::Abandonment, vec![], vec![]),
        Gist::Proof(_) => (PaperKind::Proof, vec![], vec![]),
    };
    let removed = removed.into_iter().map(Seat::index).collect();
    Ok(KeptPaper { counts: result.as_ref() == Some(&slot), name: slot, kind, signers, removed })
}
