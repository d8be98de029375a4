//! Moves the races of whole days out of the database, into files.
//!
//! The league keeps each one's name. It takes none of those back, so none is counted twice, and it takes no receipt of one for lost.
//! A batch is on the disk before its rows go.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::Write;
use std::ops::DerefMut;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use flate2::Compression;
use flate2::write::GzEncoder;
use serde_json::{Value, json};
use skidline_league_client::unix_ms;
use skidline_terminal::say;
use sqlx::AnyConnection;

use crate::League;
use crate::database::{Connection, Database, list};
use crate::tables::{Archived, Link, Paper, Placings, Race};

const DAY_MS: i64 = 86_400_000;
const AT_A_TIME: usize = 200;

#[derive(clap::Args)]
pub struct Archive {
    /// The first day to keep, in UTC, such as 2031-03-01. Today and yesterday are always kept.
    #[arg(long, value_name = "DAY", value_parser = day)]
    pub before: i64,
    /// The folder for the files. Each run makes a new one for each day.
    #[arg(long, value_name = "DIR")]
    pub to: PathBuf,
}

fn day(text: &str) -> Result<i64> {
    let start = humantime::parse_rfc3339(&format!("{text}T00:00:00Z"));
    let start = start.context("it must be like 2031-03-01")?.duration_since(UNIX_EPOCH)?;
    Ok(start.as_millis().try_into()?)
}

/// Those of `races` that have been archived. Ask after looking for their rows.
pub async fn among(
    connection: &mut Connection<impl DerefMut<Target = AnyConnection>>,
    races: &BTreeSet<String>,
) -> Result<BTreeSet<String>> {
    let moments = list(races.iter().filter_map(|it| it.get(..Archived::MOMENT)));
    let sql = "SELECT * FROM archived WHERE moment IN LIST($1)";
    let rows: Vec<Archived> = connection.select(sql, [moments]).await?;
    let names =
        rows.iter().flat_map(|row| row.races.iter().map(|it| format!("{}{it}", row.moment)));
    Ok(names.filter(|it| races.contains(it)).collect())
}

impl League {
    /// A race with no result stays, since a restore may have lost one that is yet to come back. Several of these may run at once.
    pub async fn archive(&self, Archive { before, to }: Archive) -> Result<()> {
        ensure!(before <= unix_ms() - DAY_MS, "today's and yesterday's races are always kept");
        fs::create_dir_all(&to).with_context(|| format!("can't make {}", to.display()))?;
        let end = Race::id_at(before);
        let (mut shelf, mut after) = (Shelf { folder: to, file: None, races: 0 }, String::new());
        while let Some(last) = move_some(&self.database, (&after, &end), &mut shelf).await? {
            after = last;
        }
        say!("{} races have gone to {}", shelf.races, shelf.folder.display());
        Ok(())
    }
}

/// Gives the last that it has moved.
async fn move_some(
    database: &Database,
    (after, end): (&str, &str),
    shelf: &mut Shelf,
) -> Result<Option<String>> {
    let mut transaction = database.begin().await?;
    let sql = "SELECT * FROM races WHERE id > $1 AND id < $2 AND result IS NOT NULL
        ORDER BY id LIMIT $3 FOR UPDATE SKIP LOCKED";
    let races: Vec<Race> =
        transaction.select(sql, [after.into(), end.into(), AT_A_TIME.into()]).await?;
    let ids = [list(races.iter().map(|it| &it.id))];
    let take = |table| format!("DELETE FROM {table} WHERE race IN LIST($1) RETURNING *");
    let papers: Vec<Paper> = transaction.select(&take("papers"), ids.clone()).await?;
    let placings: Vec<Placings> = transaction.select(&take("placings"), ids.clone()).await?;
    let links: Vec<Link> = transaction.select(&take("links"), ids.clone()).await?;
    transaction.run("DELETE FROM races WHERE id IN LIST($1)", ids).await?;
    transaction.add(&names_of(&races)?).await?;
    let mut days = BTreeMap::<String, Vec<Value>>::new();
    for Race { id, roster, board, names, state, result, since, .. } in &races {
        let papers = papers.iter().filter(|it| it.race == *id).map(|it| (&it.slot, &it.file));
        days.entry(day_of(id)?).or_default().push(json!({
            "race": id,
            "mode": board.mode,
            "season": board.season,
            "state": state,
            "since": since,
            "result": result,
            "names": names,
            "roster": roster,
            "papers": BTreeMap::from_iter(papers),
            "placings": placings.iter().find(|it| it.race == *id).map(|it| &it.seats),
            "links": Vec::from_iter(links.iter().filter(|it| it.race == *id)),
        }));
    }
    for (day, races) in days {
        let saved = shelf.save(&day, &races);
        saved.with_context(|| format!("can't write to {}", shelf.folder.display()))?;
    }
    transaction.commit().await?;
    Ok(races.last().map(|it| it.id.clone()))
}

/// They are in order.
fn names_of(races: &[Race]) -> Result<Vec<Archived>> {
    let mut rows = Vec::<Archived>::new();
    for Race { id, .. } in races {
        let parts = id.split_at_checked(Archived::MOMENT);
        let parts = parts.and_then(|(moment, rest)| Some((moment, rest.parse().ok()?)));
        let (moment, rest) = parts.with_context(|| format!("{id} is no race's name"))?;
        match rows.last_mut().filter(|it| it.moment == moment) {
            Some(row) => row.races.push(rest),
            None => {
                rows.push(Archived { moment: moment.into(), first: id.clone(), races: vec![rest] })
            }
        }
    }
    Ok(rows)
}

fn day_of(race: &str) -> Result<String> {
    let time = Race::time_of(race).with_context(|| format!("{race} is no race's name"))?;
    let time = UNIX_EPOCH + Duration::from_millis(time.try_into()?);
    Ok(humantime::format_rfc3339_seconds(time).to_string()[..10].into())
}

struct Shelf {
    folder: PathBuf,
    /// With its day.
    file: Option<(String, File)>,
    races: usize,
}

impl Shelf {
    /// A line for each race. Each batch is a gzip member of its own, so one that is cut short spoils no earlier one.
    fn save(&mut self, day: &str, races: &[Value]) -> Result<()> {
        let (_, file) = match self.file.take().filter(|it| it.0 == day) {
            Some(open) => self.file.insert(open),
            None => self.file.insert((day.into(), create(&self.folder, day)?)),
        };
        let mut packed = GzEncoder::new(Vec::new(), Compression::fast());
        races.iter().try_for_each(|it| packed.write_all(format!("{it}\n").as_bytes()))?;
        file.write_all(&packed.finish()?)?;
        self.races += races.len();
        Ok(file.sync_all()?)
    }
}

fn create(folder: &Path, day: &str) -> Result<File> {
    let file =
        File::create_new(folder.join(format!("{day}.{}.jsonl.gz", skidline_net::fresh_life())))?;
    if cfg!(unix) {
        std::path::absolute(folder)?
            .ancestors()
            .take(2)
            .try_for_each(|it| File::open(it)?.sync_all())?;
    }
    Ok(file)
}
