//! What anyone may read, as JSON or as a page.

use std::collections::BTreeMap;

use anyhow::Result;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::Value;
use skidline_league_client::{
    KeptPaper, Leaderboard, Link, PaperKind, Placing, PlayerPage, RacePage, Standing,
};
use skidline_sync::{PublicKey, Seat};

use crate::counting::Gist;
use crate::database::{Database, json, list};
use crate::rating::Change;
use crate::tables::{self, Name, Paper, Player, Race};

const PLACINGS: &str = "SELECT * FROM placings";
const MOST_FOUND: u32 = 50;

/// The last row of a page of the leaderboard. Unlike an offset, it costs the same at any depth.
pub struct Cursor {
    rank: u32,
    score: f64,
    key: PublicKey,
}

impl Cursor {
    pub fn read(text: &str) -> Option<Cursor> {
        let mut parts = text.split('_');
        let (rank, score) = (parts.next()?.parse().ok()?, parts.next()?.parse::<f64>().ok()?);
        Some(Cursor { rank, score, key: parts.next()?.parse().ok()? }).filter(|_| score.is_finite())
    }
}

pub async fn leaderboard(
    database: &Database,
    after: Option<Cursor>,
    limit: u32,
) -> Result<Leaderboard> {
    let Cursor { rank, score, key } =
        after.unwrap_or(Cursor { rank: 0, score: 1e9, key: PublicKey::default() });
    let sql = "SELECT * FROM players WHERE races > 0 AND (score, key) < ($1, $2) ORDER BY score DESC, key DESC LIMIT $3";
    let parameters = [score.into(), key.to_string().into(), (limit + 1).into()];
    let mut players: Vec<Player> =
        database.connect_for_request().await?.select(sql, parameters).await?;
    let has_more = players.len() > limit as usize;
    players.truncate(limit as usize);
    let players = Vec::from_iter(
        (i64::from(rank) + 1..).zip(players).map(|(rank, it)| standing(Some(rank), it)),
    );
    let last = players.last().filter(|_| has_more);
    let next = last.map(|it| format!("{}_{}_{}", it.rank.unwrap_or(0), it.score, it.key));
    Ok(Leaderboard { players, next })
}

pub async fn player(database: &Database, key: &PublicKey) -> Result<Option<PlayerPage>> {
    #[derive(Deserialize)]
    struct Count {
        ahead: i64,
    }
    let (mut connection, key) =
        (database.connect_for_request().await?, Value::from(key.to_string()));
    let sql = "SELECT * FROM players WHERE key = $1";
    let Some(player) = connection.select::<Player>(sql, [key.clone()]).await?.pop() else {
        return Ok(None);
    };
    let sql = "SELECT COUNT(*) AS ahead FROM players WHERE races > 0 AND (score, key) > ($1, $2)";
    let count = connection.select::<Count>(sql, [player.score.into(), key.clone()]).await?.pop();
    let rank = count.filter(|_| player.form.races > 0).map(|it| it.ahead + 1);
    let sql = format!("{PLACINGS} WHERE key = $1 ORDER BY race DESC LIMIT 50");
    Ok(Some(PlayerPage {
        standing: standing(rank, player),
        placings: connection.select(&sql, [key]).await?.into_iter().map(placing).collect(),
    }))
}

/// Those of `ids` that there are, newest first.
pub async fn races(database: &Database, ids: &[String]) -> Result<Vec<RacePage>> {
    let mut connection = database.connect_for_request().await?;
    let sql = "SELECT * FROM races WHERE id IN LIST($1) ORDER BY id DESC";
    let races: Vec<Race> = connection.select(sql, [list(ids)]).await?;
    let sql = format!("{PLACINGS} WHERE race IN LIST($1)");
    let placings =
        Vec::from_iter(connection.select(&sql, [list(ids)]).await?.into_iter().map(placing));
    let sql = "SELECT * FROM links WHERE race IN LIST($1) ORDER BY seat, kind";
    let links: Vec<tables::Link> = connection.select(sql, [list(ids)]).await?;
    let page = |Race { id, roster, names, state, since, due, .. }| {
        let link = |it: &tables::Link| (it.seat, Link { kind: it.kind, url: it.url.clone() });
        Ok(RacePage {
            roster: serde_json::from_str(&roster)?,
            placings: placings.iter().filter(|it| it.race == id).cloned().collect(),
            links: links.iter().filter(|it| it.race == id).map(link).collect(),
            names,
            state,
            since,
            due,
        })
    };
    races.into_iter().map(page).collect()
}

/// The newest races, and the newest that can be watched.
pub async fn latest(database: &Database) -> Result<Vec<RacePage>> {
    #[derive(Deserialize)]
    struct Id {
        id: String,
    }
    let sql = "SELECT id FROM (SELECT id FROM races ORDER BY id DESC LIMIT 10) AS newest
               UNION SELECT race FROM (SELECT race FROM links ORDER BY race DESC LIMIT 10) AS linked";
    let ids: Vec<Id> = database.connect_for_request().await?.select(sql, []).await?;
    races(database, &Vec::from_iter(ids.into_iter().map(|it| it.id))).await
}

/// The file of the result that counts, for `skidline verify`.
pub async fn result(database: &Database, id: &str) -> Result<Option<String>> {
    let sql = "SELECT papers.* FROM races JOIN papers ON race = id AND slot = result WHERE id = $1";
    let mut papers: Vec<Paper> =
        database.connect_for_request().await?.select(sql, [id.into()]).await?;
    Ok(papers.pop().map(|it| it.file))
}

pub async fn roster(database: &Database, id: &str) -> Result<Option<String>> {
    let sql = "SELECT * FROM races WHERE id = $1";
    let mut races: Vec<Race> =
        database.connect_for_request().await?.select(sql, [id.into()]).await?;
    Ok(races.pop().map(|it| it.roster))
}

pub async fn paper(database: &Database, id: &str, name: &str) -> Result<Option<String>> {
    let sql = "SELECT * FROM papers WHERE race = $1 AND slot = $2";
    let mut papers: Vec<Paper> =
        database.connect_for_request().await?.select(sql, [id.into(), name.into()]).await?;
    Ok(papers.pop().map(|it| it.file))
}

/// What a race's papers say of themselves. Liars can make dozens of long records, so only the results are read whole.
pub async fn papers(database: &Database, id: &str) -> Result<Vec<KeptPaper>> {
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
    let read = |Row { paper: Paper { slot, file, gist, .. }, result }| {
        let (kind, signers, removed) = match gist {
            Gist::Result(..) => {
                let File { statement, signatures } = serde_json::from_str(&file)?;
                let Statement { removed } = serde_json::from_str(&statement)?;
                (PaperKind::Result, signatures.into_keys().collect(), removed)
            }
            Gist::Record(it) => (PaperKind::Abandonment, vec![it.seat.index()], it.removed),
            // A record that is kept only for the proof in it.
            Gist::Proof(_) if file.contains("abandonment") => {
                (PaperKind::Abandonment, vec![], vec![])
            }
            Gist::Proof(_) => (PaperKind::Proof, vec![], vec![]),
        };
        let removed = removed.into_iter().map(Seat::index).collect();
        Ok(KeptPaper { counts: result.as_ref() == Some(&slot), name: slot, kind, signers, removed })
    };
    let sql = "SELECT race, slot, gist, result, CASE WHEN length(slot) >= 64 THEN file ELSE substr(file, 1, 20) END AS file
               FROM races JOIN papers ON race = id WHERE id = $1 ORDER BY slot";
    let rows: Vec<Row> = database.connect_for_request().await?.select(sql, [id.into()]).await?;
    rows.into_iter().map(read).collect()
}

/// Some of the players whose name or key begins with `text`, the best first.
pub async fn search(database: &Database, text: &str) -> Result<Vec<Standing>> {
    let text = Name::fold(&text.trim().replace(char::is_control, ""));
    let sql = "SELECT * FROM players WHERE key IN (
        SELECT key FROM (SELECT key FROM names WHERE name >= $1 AND name < $2 ORDER BY name LIMIT $3) AS named
        UNION SELECT key FROM (SELECT key FROM players WHERE key >= $1 AND key < $2 ORDER BY key LIMIT $3) AS keyed
        ) ORDER BY score DESC";
    let parameters =
        [text.clone().into(), format!("{text}{}", char::MAX).into(), MOST_FOUND.into()];
    let players: Vec<Player> =
        database.connect_for_request().await?.select(sql, parameters).await?;
    // A name may have been changed since, and a few letters are the start of many a key.
    let is_meant = |it: &Player| {
        Name::fold(&it.name).starts_with(&text)
            || text.len() >= 6 && it.key.to_string().starts_with(&text)
    };
    Ok(players.into_iter().filter(is_meant).map(|it| standing(None, it)).collect())
}

fn placing(tables::Placing { race, key, note, change, at, .. }: tables::Placing) -> Placing {
    let Change { place, is_partial, blame, rating, fine, .. } = change;
    let (place, note) = (place.map(i64::from), json(&note).trim_matches('"').into());
    Placing { race, key, place, is_partial, blame, note, change: rating, fine, at }
}

fn standing(
    rank: Option<i64>,
    Player { key, name, form, score, barred_until, .. }: Player,
) -> Standing {
    let (rating, uncertainty, races, wins) = (form.rating, form.uncertainty, form.races, form.wins);
    Standing {
        rank,
        key,
        name,
        score,
        rating,
        uncertainty,
        fine: form.fine,
        races,
        wins,
        barred_until,
    }
}
