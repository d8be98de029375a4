//! Ranks that cost the same however many players there are.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::Result;
use serde::Deserialize;
use skidline_league_client::Board;
use skidline_sync::{Bytes, PublicKey};

use super::on;
use crate::database::Database;

/// The ranks from one rung to the next. A player is counted from the rung above it.
const RUNG: i64 = 50;
/// But up to this rank, from the top.
pub const EXACT: i64 = 2000;
/// The players that one statement goes past.
const STRIDE: i64 = 10_000;
const STRIDES_AT_A_TIME: usize = 50;
/// A ladder is kept for this many times as long as the database took over it.
const REST: u32 = 50;

/// For each board, every [`RUNG`]th player, best first, as it lately was.
#[derive(Default)]
pub struct Ladder(Mutex<BTreeMap<Board, Rungs>>);

#[derive(Default)]
struct Rungs {
    all: Vec<Rung>,
    kept_until: Option<Instant>,
    /// The ladder that is being made, and what it has cost.
    next: Vec<Rung>,
    took: Duration,
}

#[derive(Clone, Copy, Deserialize)]
pub struct Rung {
    pub score: f64,
    pub key: PublicKey,
}

const TOP: Rung = Rung { score: 1e9, key: Bytes([0; 32]) };

impl Ladder {
    /// Works on the ladders of the `present` boards, and of any other on which a player has been looked at.
    pub async fn refresh(&self, database: &Database, present: Vec<Board>) -> Result<()> {
        present.into_iter().for_each(|it| _ = self.lock().entry(it).or_default());
        let now = Some(Instant::now());
        let due = Vec::from_iter(
            self.lock().iter().filter(|it| it.1.kept_until <= now).map(|it| it.0.clone()),
        );
        for board in &due {
            self.descend(database, board).await?;
        }
        Ok(())
    }

    /// Goes some way down. One statement for all players would take longer than any may.
    async fn descend(&self, database: &Database, board: &Board) -> Result<()> {
        let sql = "SELECT score, key FROM (SELECT *, row_number() OVER (ORDER BY score DESC, key DESC) AS place FROM (
            SELECT score, key FROM players WHERE mode = $1 AND season = $2 AND races > 0
            AND (score, key) < ($3, unhex($4)) ORDER BY score DESC, key DESC LIMIT $5
            ) AS stride) AS placed WHERE place % $6 = 0 ORDER BY place";
        for _ in 0..STRIDES_AT_A_TIME {
            let last = self.lock()[board].next.last().copied();
            let Rung { score, key } = last.unwrap_or(TOP);
            let parameters =
                on(board, [score.into(), key.to_string().into(), STRIDE.into(), RUNG.into()]);
            let (mut connection, began) = (database.connect().await?, Instant::now());
            let found: Vec<Rung> = connection.select(sql, parameters).await?;
            let mut boards = self.lock();
            let rungs = boards.entry(board.clone()).or_default();
            rungs.took += began.elapsed();
            rungs.next.extend(&found);
            if (found.len() as i64) < STRIDE / RUNG {
                rungs.all = std::mem::take(&mut rungs.next);
                rungs.kept_until = Some(Instant::now() + std::mem::take(&mut rungs.took) * REST);
                break;
            }
        }
        Ok(())
    }

    /// The nearest rung above this player, and its rank.
    pub fn above(&self, board: &Board, score: f64, key: PublicKey) -> (Rung, i64) {
        let mut boards = self.lock();
        let rungs = &boards.entry(board.clone()).or_default().all;
        let at = rungs.partition_point(|it| (it.score, it.key) > (score, key));
        let at = if at as i64 * RUNG < EXACT { 0 } else { at };
        (rungs[..at].last().copied().unwrap_or(TOP), at as i64 * RUNG)
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<Board, Rungs>> {
        self.0.lock().expect("nothing panics while it is held")
    }
}
