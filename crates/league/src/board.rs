//! What anyone may read, as JSON or as a page.

mod ladder;
mod papers;
mod players;
mod races;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Result;
use serde::Deserialize;
use serde_json::Value;
use skidline_league_client::{
    Board, KeptPaper, Leaderboard, Placing, PlayerPage, RacePage, Standing,
};
use skidline_sync::PublicKey;

use crate::batch::{Batcher, By, Lane};
use crate::database::{Database, Pooled, json, list};
use crate::metrics::Metrics;
use crate::rating::Change;
use crate::refusal::Refusal;
use crate::tables::{self, Bar, Name, Paper, Placings, Player, Race};
pub use ladder::Ladder;
use players::PlayerRows;
use races::RaceRows;

/// The players on a page of the leaderboard, unless it asks for another number.
pub const PAGE: u32 = 50;
const MOST_FOUND: u32 = 50;

/// The pages that are read most. They go in batches, since one that had a connection to itself would keep it for five round trips.
///
/// Their rows are unpacked by each request, so that one which can't be read fails no other player's or race's page.
pub struct Readers {
    pub ladder: Arc<Ladder>,
    players: Batcher<(Board, PublicKey), Option<PlayerRows>>,
    races: Batcher<String, Option<RaceRows>>,
    papers: Batcher<String, Option<Vec<Value>>>,
    latest: Batcher<(), Arc<[RacePage]>>,
    tops: Batcher<Board, Leaderboard>,
    database: Database,
    metrics: Metrics,
}

impl Readers {
    pub fn new(database: &Database, metrics: &Metrics) -> Readers {
        let (lane, ladder) =
            (|| Lane { name: "requests", pace_ms: 10, most: 100 }, Arc::<Ladder>::default());
        let its = ladder.clone();
        let read_players = move |database, asked| players::read(database, asked, its.clone());
        Readers {
            ladder,
            players: Batcher::wide(2, lane(), database, metrics, read_players),
            races: Batcher::new(lane(), database, metrics, races::read),
            papers: Batcher::new(lane(), database, metrics, papers::read_short),
            latest: Batcher::new(lane(), database, metrics, latest),
            tops: Batcher::new(lane(), database, metrics, tops),
            database: database.clone(),
            metrics: metrics.clone(),
        }
    }

    pub async fn player(
        &self,
        board: Board,
        key: PublicKey,
    ) -> Result<Option<PlayerPage>, Refusal> {
        self.unpacked(ask(&self.players, (board, key)).await?.map(PlayerRows::page).transpose())
    }

    pub async fn race(&self, id: String) -> Result<Option<RacePage>, Refusal> {
        self.unpacked(ask(&self.races, id).await?.map(RaceRows::page).transpose())
    }

    pub async fn papers(&self, id: String) -> Result<Vec<KeptPaper>, Refusal> {
        let rows = match ask(&self.papers, id.clone()).await? {
            Some(rows) => Some(rows),
            None => self.metrics.timed("requests", papers::read_long(&self.database, &id)).await,
        };
        self.unpacked(rows.ok_or(Refusal::Unavailable)?.into_iter().map(papers::describe).collect())
    }

    /// The newest races, and the newest that can be watched.
    pub async fn latest(&self) -> Result<Arc<[RacePage]>, Refusal> {
        ask(&self.latest, ()).await
    }

    /// The first page of its leaderboard.
    pub async fn top(&self, board: Board) -> Result<Leaderboard, Refusal> {
        ask(&self.tops, board).await
    }

    fn unpacked<T>(&self, page: Result<T>) -> Result<T, Refusal> {
        let page = page.inspect_err(|why| self.metrics.failed("requests", format_args!("{why:#}")));
        page.or(Err(Refusal::Unavailable))
    }
}

/// A reader who is turned away makes no outage.
async fn ask<Q: Send + 'static, A: Send + 'static>(
    lane: &Batcher<Q, A>,
    question: Q,
) -> Result<A, Refusal> {
    if lane.is_pressed() {
        Err(Refusal::Unavailable)
    } else {
        lane.ask_by(By::League, question).await
    }
}

/// The rows that have each text in that column.
fn by_column(column: &str, rows: Vec<Value>) -> BTreeMap<String, Vec<Value>> {
    let mut all = BTreeMap::<_, Vec<_>>::new();
    for row in rows {
        all.entry(row[column].as_str().unwrap_or_default().to_owned()).or_default().push(row);
    }
    all
}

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

/// Those of `ids` that there are, newest first.
pub async fn races(database: &Database, ids: &[String]) -> Result<Vec<RacePage>> {
    let ids = Vec::from_iter(BTreeSet::from_iter(ids).into_iter().rev().cloned());
    races::read(database.clone(), ids).await?.into_iter().flatten().map(RaceRows::page).collect()
}

async fn tops(database: Database, boards: Vec<Board>) -> Result<Vec<Leaderboard>> {
    let mut tops = BTreeMap::new();
    for board in BTreeSet::from_iter(&boards) {
        tops.insert(board, leaderboard(&database, board, None, PAGE).await?);
    }
    Ok(boards.iter().map(|it| tops[it].clone()).collect())
}

async fn latest(database: Database, readers: Vec<()>) -> Result<Vec<Arc<[RacePage]>>> {
    #[derive(Deserialize)]
    struct Id {
        id: String,
    }
    let sql = "SELECT id FROM (SELECT id FROM races ORDER BY id DESC LIMIT 10) AS newest
               UNION SELECT race FROM (SELECT race FROM links ORDER BY race DESC LIMIT 10) AS linked";
    let ids: Vec<Id> = database.connect_for_request().await?.select(sql, []).await?;
    let races = races(&database, &Vec::from_iter(ids.into_iter().map(|it| it.id))).await?;
    Ok(vec![races.into(); readers.len()])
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
