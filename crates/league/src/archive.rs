//! Moves the races of whole days out of the database, into files.
//!
//! The league first notes up to which race it may have done so. It takes no race from before that back, so none is counted twice,
//! and it takes no receipt of one for lost. A batch is on the disk before its rows go.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::ops::DerefMut;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use flate2::Compression;
use flate2::write::GzEncoder;
use serde::Deserialize;
use serde_json::{Value, json};
use skidline_league_client::unix_ms;
use skidline_terminal::say;
use sqlx::AnyConnection;

use crate::League;
use crate::database::{Connection, Database, list};
use crate::tables::{Link, Paper, Placings, Race};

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

/// A race whose name comes before this, and that the database lacks, has been archived. Read it after looking for the race.
pub async fn horizon(
    connection: &mut Connection<impl DerefMut<Target = AnyConnection>>,
) -> Result<String> {
    #[derive(Deserialize)]
    struct Row {
        archived: String,
    }
    let mut rows: Vec<Row> = connection.select("SELECT archived FROM league", []).await?;
    Ok(rows.pop().context("the league's row has gone")?.archived)
}

impl League {
    /// A race that nothing has been handed in for stays, and so does one whose hearing is not over. Several of these may run at once.
    pub async fn archive(&self, Archive { before, to }: Archive) -> Result<()> {
        ensure!(before <= unix_ms() - DAY_MS, "today's and yesterday's races are always kept");
        fs::create_dir_all(&to).with_context(|| format!("can't make {}", to.display()))?;
        let end = Race::id_at(before);
        let sql = "UPDATE league SET archived = $1 WHERE archived < $1";
        self.database.connect().await?.run(sql, [end.as_str().into()]).await?;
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
    let sql = "SELECT * FROM races WHERE id > $1 AND id < $2 AND state NOT IN ('open', 'reported')
        ORDER BY id LIMIT $3 FOR UPDATE SKIP LOCKED";
    let races: Vec<Race> =
        transaction.select(sql, [after.into(), end.into(), AT_A_TIME.into()]).await?;
    let ids = [list(races.iter().map(|it| &it.id))];
    let take = |table| format!("DELETE FROM {table} WHERE race IN LIST($1) RETURNING *");
    let papers: Vec<Paper> = transaction.select(&take("papers"), ids.clone()).await?;
    let placings: Vec<Placings> = transaction.select(&take("placings"), ids.clone()).await?;
    let links: Vec<Link> = transaction.select(&take("links"), ids.clone()).await?;
    transaction.run("DELETE FROM races WHERE id IN LIST($1)", ids).await?;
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
