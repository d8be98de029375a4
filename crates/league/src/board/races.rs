//! The pages of some races.

use anyhow::Result;
use serde_json::{Value, from_value};
use skidline_league_client::{Link, RacePage};

use super::{by_column, placing};
use crate::database::{Database, list};
use crate::tables::{self, Placings, Race};

pub struct RaceRows {
    race: Value,
    placings: Option<Value>,
    links: Vec<Value>,
}

pub async fn read(database: Database, ids: Vec<String>) -> Result<Vec<Option<RaceRows>>> {
    let mut connection = database.connect_for_request().await?;
    let sql = "SELECT * FROM races WHERE id IN LIST($1)";
    let races = by_column("id", connection.select(sql, [list(&ids)]).await?);
    let sql = "SELECT * FROM placings WHERE race IN LIST($1)";
    let placings = by_column("race", connection.select(sql, [list(&ids)]).await?);
    let sql = "SELECT * FROM links WHERE race IN LIST($1) ORDER BY seat, kind";
    let links = by_column("race", connection.select(sql, [list(&ids)]).await?);
    let rows = |id| {
        Some(RaceRows {
            race: races.get(id)?[0].clone(),
            placings: placings.get(id).map(|it| it[0].clone()),
            links: links.get(id).cloned().unwrap_or_default(),
        })
    };
    Ok(ids.iter().map(rows).collect())
}

impl RaceRows {
    pub fn page(self) -> Result<RacePage> {
        let race: Race = from_value(self.race)?;
        let all: Option<Placings> = self.placings.map(from_value).transpose()?;
        let links: Vec<tables::Link> = from_value(self.links.into())?;
        let seats = race.keys()?.into_iter().enumerate();
        let mut placings =
            Vec::from_iter(seats.filter_map(|(seat, key)| placing(all.as_ref()?, seat, key)));
        placings.sort_by_key(|it| it.key);
        let Race { roster, board, names, state, since, due, .. } = race;
        let link = |it: tables::Link| (it.seat, Link { kind: it.kind, url: it.url });
        let (roster, links) =
            (serde_json::from_str(&roster)?, links.into_iter().map(link).collect());
        Ok(RacePage { roster, placings, board, links, names, state, since, due })
    }
}
