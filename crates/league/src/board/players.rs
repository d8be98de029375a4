//! The pages of some players.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use skidline_league_client::{Board, PlayerPage};
use skidline_sync::PublicKey;

use super::ladder::{self, Ladder};
use super::{placing, standing};
use crate::database::{Database, Table};
use crate::tables::{Placings, Player, Step, joined};

/// The races on a page.
const LATEST: usize = 50;
/// A player who is further than this below any rung has no rank, until a copy that has just started has its ladder.
const MOST_COUNTED: i64 = 2 * ladder::EXACT;

pub struct PlayerRows {
    player: Player,
    rank: Option<i64>,
    /// Each with its seat.
    placings: Vec<(usize, Arc<Value>)>,
}

/// A player, with the nearest rung above it.
#[derive(Serialize)]
struct Asked {
    its_key: PublicKey,
    its_mode: String,
    its_season: String,
    step: String,
    rung_score: f64,
    rung_key: PublicKey,
}

impl Table for Asked {
    const NAME: &str = "asked";
    const KEY: &str = "its_key, its_mode, its_season";
    const REST: &[&str] = &["step", "rung_score", "rung_key"];
    const BYTES: &[&str] = &["its_key", "rung_key"];
}

#[derive(Deserialize)]
struct Found {
    #[serde(flatten)]
    player: Player,
    bar: Option<i64>,
}

#[derive(Deserialize)]
struct Count {
    its_key: PublicKey,
    ahead: i64,
}

#[derive(Deserialize)]
struct Before {
    #[serde(with = "joined")]
    earlier: Vec<Step>,
}

pub async fn read(
    database: Database,
    asked: Vec<(Board, PublicKey)>,
    ladder: Arc<Ladder>,
) -> Result<Vec<Option<PlayerRows>>> {
    let find = format!(
        "SELECT *, (SELECT MAX(barred_until) FROM players AS barred WHERE barred.key = players.key AND barred.barred_until > 0) AS bar
        FROM {}",
        Player::AMONG
    );
    let count = format!(
        "SELECT its_key, (SELECT COUNT(*) FROM (SELECT 1 FROM players WHERE mode = its_mode AND season = its_season AND races > 0
            AND (score, key) > ((SELECT own.score FROM players AS own WHERE own.key = its_key AND own.mode = its_mode AND own.season = its_season), its_key)
            AND (score, key) < (rung_score, rung_key) ORDER BY score, key LIMIT {MOST_COUNTED}
        ) AS better) AS ahead FROM asked"
    );
    let history = format!(
        ", history (step, depth) AS (
            SELECT step COLLATE \"C\", 1 FROM asked
            UNION ALL SELECT (
                SELECT lower(hex(substr(earlier, 14 * strpos('0123456789abcdef', substr(step, 28)) - 13, 14)))
                FROM placings WHERE race = substr(step, 1, 27)
            ) COLLATE \"C\", depth + 1 FROM history WHERE step IS NOT NULL AND depth < {LATEST}
        ) SELECT * FROM placings WHERE race = ANY (ARRAY(SELECT substr(step, 1, 27) FROM history))"
    );
    let (mut connection, mut boards) = (database.connect_for_request().await?, BTreeMap::new());
    for board in BTreeSet::from_iter(asked.iter().map(|it| &it.0)) {
        let keys = asked.iter().filter(|it| it.0 == *board).map(|it| it.1);
        let found: Vec<Found> = connection.select(&find, Player::among(keys, board)).await?;
        let (mut players, mut rows) = (BTreeMap::new(), Vec::new());
        for Found { player, bar } in found {
            let (rung, rank) = ladder.above(board, player.score, player.key);
            rows.push(Asked {
                its_key: player.key,
                its_mode: board.mode.clone(),
                its_season: board.season.clone(),
                step: player.latest.unwrap_or_default().to_string(),
                rung_score: rung.score,
                rung_key: rung.key,
            });
            players.insert(
                player.key,
                (Player { barred_until: bar.unwrap_or(0), ..player }, Some(rank)),
            );
        }
        for Count { its_key, ahead } in connection.select_over(&rows, &count).await? {
            if let Some((player, rank)) = players.get_mut(&its_key) {
                *rank = rank
                    .filter(|_| player.form.races > 0 && ahead < MOST_COUNTED)
                    .map(|it| it + ahead + 1);
            }
        }
        let races: Vec<Value> = connection.select_over(&rows, &history).await?;
        let named = |it: Value| Some((it["race"].as_str()?.to_owned(), Arc::new(it)));
        boards.insert(board, (players, BTreeMap::from_iter(races.into_iter().filter_map(named))));
    }
    let rows = |(board, key): &(Board, PublicKey)| {
        let (players, races) = &boards[board];
        let (player, rank) = players.get(key)?.clone();
        let look_up = |step: Step| {
            Some((usize::from(step.0[13] & 15), races.get(&step.to_string()[..27])?.clone()))
        };
        let before = |(seat, row): &(usize, Arc<Value>)| {
            look_up(*Before::deserialize(&**row).ok()?.earlier.get(*seat)?)
        };
        let placings = std::iter::successors(player.latest.and_then(look_up), before);
        Some(PlayerRows { placings: placings.take(LATEST).collect(), player, rank })
    };
    Ok(asked.iter().map(rows).collect())
}

impl PlayerRows {
    pub fn page(self) -> Result<PlayerPage> {
        let mut placings = Vec::new();
        for (seat, row) in self.placings {
            placings.extend(placing(&Placings::deserialize(&*row)?, seat, self.player.key));
        }
        placings.sort_by(|a, b| b.race.cmp(&a.race));
        Ok(PlayerPage { standing: standing(self.rank, self.player), placings })
    }
}
