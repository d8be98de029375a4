//! Fills a new league with made-up players, so that a load meets tables of a real size.

use std::ops::Range;

use anyhow::{Result, ensure};
use serde_json::Value;
use skidline_league_client::Board;
use skidline_sync::{Bytes, SecretKey};
use skidline_terminal::say;
use tokio::task::JoinSet;

use super::season::normal;
use crate::database::Database;
use crate::rating::Form;
use crate::tables::{Name, Player};
use crate::{League, Settings};

const AT_A_TIME: u64 = 2000;
/// Fewer than the connections that a copy has.
const WRITERS: usize = 11;

#[derive(clap::Args)]
pub struct Arguments {
    /// How many. Anyone can work out their secret keys.
    #[arg(long, value_name = "N")]
    players: u64,
    #[command(flatten)]
    settings: Settings,
}

/// That of player `number`, from 0.
pub fn key(number: u64) -> SecretKey {
    SecretKey::from_seed(Bytes::of(&number.to_le_bytes()).0)
}

/// A settled one.
pub fn form(number: u64) -> Form {
    let rating = 25.0 + 7.0 * normal(&mut fastrand::Rng::with_seed(number));
    Form { rating, uncertainty: 3.0, races: 80, wins: 10, ..Form::default() }
}

pub async fn run(Arguments { players, settings }: Arguments) -> Result<bool> {
    let writers = if settings.database.is_some() { WRITERS } else { 1 };
    let database = League::open(settings).await?.database;
    let sql = "SELECT name FROM players LIMIT 1";
    let found: Vec<Value> = database.connect().await?.select(sql, []).await?;
    ensure!(found.is_empty(), "this league has players already: fill only a new one, for a trial");
    let mut writing = JoinSet::new();
    for first in (0..players).step_by(AT_A_TIME as usize) {
        if writing.len() == writers {
            writing.join_next().await.transpose()?.transpose()?;
        }
        writing.spawn(write(database.clone(), first..players.min(first + AT_A_TIME)));
    }
    writing.join_all().await.into_iter().collect::<Result<()>>()?;
    say!("The league has {players} players");
    Ok(true)
}

async fn write(database: Database, numbers: Range<u64>) -> Result<()> {
    let player = |number| Player {
        name: format!("Player {number}"),
        form: form(number),
        score: form(number).score(),
        met: (0..Player::RIVALS_KEPT).map(|_| Bytes(fastrand::u16(..).to_le_bytes())).collect(),
        ..Player::new(Board::default(), key(number).public())
    };
    let players = Vec::from_iter(numbers.map(player));
    let names = Vec::from_iter(players.iter().map(Name::of));
    let mut connection = database.connect().await?;
    connection.add(&players).await?;
    connection.add(&names).await
}
