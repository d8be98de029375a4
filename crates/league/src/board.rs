//! What anyone may read, as JSON or as a page.

mod ladder;

use std::collections::BTreeMap;

use anyhow::Result;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::Value;
use skidline_league_client::{
    Board, KeptPaper, Leaderboard, Link, PaperKind, Placing, PlayerPage, RacePage, Standing,
};
use skidline_sync::{PublicKey, Seat};

use crate::counting::Gist;
use crate::database::{Database, Pooled, json, list};
use crate::rating::Change;
use crate::tables::{self, Bar, Name, Paper, Placings, Player, Race, Step, packed};
pub use ladder::Ladder;

/// The latest 50 races from a [`Step`] back.
const HISTORY: &str = "WITH RECURSIVE history (step, depth) AS (
        SELECT CAST($1 AS TEXT) COLLATE \"C\", 1
        UNION ALL SELECT (
            SELECT lower(hex(substr(earlier, 14 * strpos('0123456789abcdef', substr(step, 28)) - 13, 14)))
            FROM placings WHERE race = substr(step, 1, 27)
        ) COLLATE \"C\", depth + 1 FROM history WHERE step IS NOT NULL AND depth < 50
    ) SELECT *, (SELECT step FROM history WHERE substr(step, 1, 27) = race LIMIT 1) AS step
    FROM placings WHERE race = ANY (ARRAY(SELECT substr(step, 1, 27) FROM history)) ORDER BY race DESC";
const MOST_FOUND: u32 = 50;
/// A player who is further than this below any rung has no rank, until a copy that has just started has its ladder.
const MOST_COUNTED: i64 = 2 * ladder::EXACT;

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

/// The mode and the season, as `$1` and `$2`, and then the `rest`.
fn on<const N: usize>(board: &Board, rest: [Value; N]) -> Vec<Value> {
    [&board.mode, &board.season].map(|it| it.as_str().into()).into_iter().chain(rest).collect()
}

/// Whether a race has been counted there.
pub async fn has_players(database: &Database, board: &Board) -> Result<bool> {
    let sql = "SELECT races FROM players WHERE mode = $1 AND season = $2 AND races > 0 ORDER BY score DESC LIMIT 1";
    let mut connection = database.connect_for_request().await?;
    Ok(!connection.select::<Value>(sql, on(board, [])).await?.is_empty())
}

/// A bar that was earned on one board holds on all.
async fn with_bars(connection: &mut Pooled, mut players: Vec<Player>) -> Result<Vec<Player>> {
    let asked = [list(players.iter().map(|it| it.key)), 0.into()];
    let bars: Vec<Bar> = connection.select(Bar::AFTER, asked).await?;
    let bars = BTreeMap::from_iter(bars.into_iter().map(|it| (it.key, it.barred_until)));
    players.iter_mut().for_each(|it| it.barred_until = bars.get(&it.key).copied().unwrap_or(0));
    Ok(players)
}

pub async fn leaderboard(
    database: &Database,
    board: &Board,
    after: Option<Cursor>,
    limit: u32,
) -> Result<Leaderboard> {
    let Cursor { rank, score, key } =
        after.unwrap_or(Cursor { rank: 0, score: 1e9, key: PublicKey::default() });
    let sql = "SELECT * FROM players WHERE mode = $1 AND season = $2 AND races > 0
        AND (score, key) < ($3, unhex($4)) ORDER BY score DESC, key DESC LIMIT $5";
    let parameters = on(board, [score.into(), key.to_string().into(), (limit + 1).into()]);
    let mut connection = database.connect_for_request().await?;
    let mut players: Vec<Player> = connection.select(sql, parameters).await?;
    let has_more = players.len() > limit as usize;
    players.truncate(limit as usize);
    let players = with_bars(&mut connection, players).await?;
    let players = Vec::from_iter(
        (i64::from(rank) + 1..).zip(players).map(|(rank, it)| standing(Some(rank), it)),
    );
    let last = players.last().filter(|_| has_more);
    let next = last.map(|it| format!("{}_{}_{}", it.rank.unwrap_or(0), it.score, it.key));
    Ok(Leaderboard { players, next })
}

pub async fn player(
    database: &Database,
    ladder: &Ladder,
    board: &Board,
    key: &PublicKey,
) -> Result<Option<PlayerPage>> {
    #[derive(Deserialize)]
    struct Count {
        ahead: i64,
    }
    #[derive(Deserialize)]
    struct Found {
        #[serde(flatten)]
        player: Player,
        bar: Option<i64>,
    }
    #[derive(Deserialize)]
    struct Raced {
        step: Step,
        #[serde(flatten)]
        all: Placings,
    }
    let key = Value::from(key.to_string());
    let sql = "SELECT *, (SELECT MAX(barred_until) FROM players WHERE key = unhex($3) AND barred_until > 0) AS bar
        FROM players WHERE mode = $1 AND season = $2 AND key = unhex($3)";
    let mut connection = database.connect_for_request().await?;
    let found = connection.select(sql, on(board, [key.clone()])).await?.pop();
    let Some(Found { player, bar }) = found else { return Ok(None) };
    let player = Player { barred_until: bar.unwrap_or(0), ..player };
    let sql = "SELECT COUNT(*) AS ahead FROM (SELECT 1 FROM players WHERE mode = $1 AND season = $2 AND races > 0
        AND (score, key) > ($3, unhex($4)) AND (score, key) < ($5, unhex($6)) ORDER BY score, key LIMIT $7) AS better";
    let (rung, its_rank) = ladder.above(board, player.score, player.key);
    let between = [
        player.score.into(),
        key,
        rung.score.into(),
        rung.key.to_string().into(),
        MOST_COUNTED.into(),
    ];
    let count = connection.select::<Count>(sql, on(board, between)).await?.pop();
    let count = count.filter(|it| player.form.races > 0 && it.ahead < MOST_COUNTED);
    let rank = count.map(|it| its_rank + it.ahead + 1);
    let latest = player.latest.unwrap_or_default().to_string();
    let history: Vec<Raced> = connection.select(HISTORY, [latest.into()]).await?;
    let own = |it: &Raced| placing(&it.all, usize::from(it.step.0[13] & 15), player.key);
    let placings = history.iter().filter_map(own).collect();
    Ok(Some(PlayerPage { standing: standing(rank, player), placings }))
}

/// Those of `ids` that there are, newest first.
pub async fn races(database: &Database, ids: &[String]) -> Result<Vec<RacePage>> {
    let mut connection = database.connect_for_request().await?;
    let sql = "SELECT * FROM races WHERE id IN LIST($1) ORDER BY id DESC";
    let races: Vec<Race> = connection.select(sql, [list(ids)]).await?;
    let sql = "SELECT * FROM placings WHERE race IN LIST($1)";
    let placings: Vec<Placings> = connection.select(sql, [list(ids)]).await?;
    let sql = "SELECT * FROM links WHERE race IN LIST($1) ORDER BY seat, kind";
    let links: Vec<tables::Link> = connection.select(sql, [list(ids)]).await?;
    let page = |race: Race| {
        let seats = race.keys()?.into_iter().enumerate();
        let Race { id, roster, board, names, state, since, due, .. } = race;
        let its = placings.iter().find(|it| it.race == id);
        let link = |it: &tables::Link| (it.seat, Link { kind: it.kind, url: it.url.clone() });
        let mut placings = Vec::from_iter(seats.filter_map(|(seat, key)| placing(its?, seat, key)));
        placings.sort_by_key(|it| it.key);
        Ok(RacePage {
            roster: serde_json::from_str(&roster)?,
            placings,
            board,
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
    let sql = "SELECT race, slot, gist, result, CASE WHEN length(slot) >= 64 OR length(file) <= $2 THEN file ELSE substr(file, 1, 20) END AS file
               FROM races JOIN papers ON race = id WHERE id = $1 ORDER BY slot";
    let rows: Vec<Row> = database
        .connect_for_request()
        .await?
        .select(sql, [id.into(), packed::LONGEST.into()])
        .await?;
    rows.into_iter().map(read).collect()
}

/// Some of the players whose name or key begins with `text`, the best first.
pub async fn search(database: &Database, board: &Board, text: &str) -> Result<Vec<Standing>> {
    let text = Name::fold(&text.trim().replace(char::is_control, ""));
    let sql = "SELECT * FROM players WHERE mode = $1 AND season = $2 AND key = ANY (ARRAY(
        SELECT key FROM (SELECT key FROM names WHERE mode = $1 AND season = $2 AND name >= $3 AND name < $4 ORDER BY name LIMIT $7) AS named
        UNION SELECT key FROM (SELECT key FROM players WHERE key BETWEEN unhex($5) AND unhex($6) AND mode = $1 AND season = $2 ORDER BY key LIMIT $7) AS keyed
        )) ORDER BY score DESC";
    // A few letters are the start of many a key.
    let key_range = [format!("{text:0<64}"), format!("{text:f<64}")];
    let is_a_key = text.len() >= 6 && key_range[0].parse::<PublicKey>().is_ok();
    let [from, to] = if is_a_key { key_range } else { Default::default() }.map(Value::from);
    let last = format!("{text}{}", char::MAX);
    let parameters = on(board, [text.clone().into(), last.into(), from, to, MOST_FOUND.into()]);
    let players: Vec<Player> =
        database.connect_for_request().await?.select(sql, parameters).await?;
    // A name may have been changed since.
    let is_meant = |it: &Player| {
        Name::fold(&it.name).starts_with(&text) || is_a_key && it.key.to_string().starts_with(&text)
    };
    Ok(players.into_iter().filter(is_meant).map(|it| standing(None, it)).collect())
}

fn placing(all: &Placings, seat: usize, key: PublicKey) -> Option<Placing> {
    let (tables::Placing { note, change, .. }, race) = (all.seats.get(seat)?, all.race.clone());
    let Change { place, is_partial, blame, rating, fine, .. } = *change;
    let (place, note) = (place.map(i64::from), json(note).trim_matches('"').into());
    Some(Placing { race, key, place, is_partial, blame, note, change: rating, fine, at: all.at })
}

pub fn standing(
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
