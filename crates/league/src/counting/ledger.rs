//! The one transaction that changes ratings.
//!
//! It locks each race's row before it looks at the race's papers, so a paper counts once whichever copies it is sent to.
//! A race that gets a new paper is undone and rated anew from all that it has, so nothing depends on their order.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use serde_json::Value;
use skidline_league_client::{RaceState, unix_ms};
use skidline_sync::PublicKey;

use super::verdict::{Gist, judge};
use crate::database::{Database, Transaction, json, list};
use crate::metrics::Metrics;
use crate::rating::{Note, rate};
use crate::tables::{Paper, Placing, Player, Race, face};

/// Liars who hold a quorum could sign any number.
const MOST_RESULTS: usize = 3;
/// The rivals of about eight races.
const RIVALS_KEPT: usize = 56;
const NO_SHOW_BAR_MS: i64 = 60_000;
const CHEAT_BAR_MS: i64 = 24 * 3_600_000;

pub enum Filing {
    Paper(Paper),
    /// The hearing of this race may be over.
    Due(String),
}

impl Filing {
    fn race(&self) -> &String {
        match self {
            Filing::Paper(Paper { race, .. }) | Filing::Due(race) => race,
        }
    }
}

/// A locked race, and what is to be done with it.
struct Case {
    race: Race,
    papers: Vec<Paper>,
    /// What it has done to its players so far.
    placings: Vec<Placing>,
    is_changed: bool,
    is_to_rate: bool,
}

/// Gives each filing's race as it then is.
pub async fn file(
    database: Database,
    filings: Vec<Filing>,
    hearing_ms: i64,
    metrics: Metrics,
) -> Result<Vec<Race>> {
    let mut transaction = database.begin().await?;
    let ids = Vec::from_iter(filings.iter().map(|it| it.race().clone()));
    let mut cases = open(&mut transaction, &ids).await?;
    let (now, mut new_papers) = (unix_ms(), BTreeMap::new());
    for filing in filings {
        let case = cases.get_mut(filing.race()).context("a race has gone")?;
        match filing {
            Filing::Due(_) => {
                case.is_to_rate |= case.race.state == RaceState::Reported && case.race.due <= now
            }
            Filing::Paper(paper) if case.is_news(&paper) => {
                case.add(paper.clone(), now, hearing_ms);
                new_papers.insert((paper.race.clone(), paper.slot.clone()), paper);
            }
            Filing::Paper(_) => {}
        }
    }
    transaction.put(&Vec::from_iter(new_papers.into_values())).await?;

    let mut to_rate = Vec::from_iter(cases.values_mut().filter(|case| case.is_to_rate));
    let mut players = lock_players(&mut transaction, &to_rate).await?;
    let mut placings = Vec::new();
    for case in &mut to_rate {
        placings.extend(case.rate(&mut players, now)?);
    }
    transaction.put(&Vec::from_iter(players.into_values())).await?;
    transaction.put(&placings).await?;
    let changed = cases.values().filter(|case| case.is_changed);
    transaction.put(&Vec::from_iter(changed.map(|case| case.race.clone()))).await?;
    transaction.commit().await?;

    for case in cases.values().filter(|case| case.is_to_rate) {
        let state = json(&case.race.state).trim_matches('"').into();
        metrics.rated.get_or_create(&[("state", state)]).inc();
    }
    Ok(ids.iter().map(|id| cases[id].race.clone()).collect())
}

async fn open(transaction: &mut Transaction, ids: &[String]) -> Result<BTreeMap<String, Case>> {
    let sql = "SELECT * FROM races WHERE id IN LIST($1) ORDER BY id FOR UPDATE";
    let mut cases = BTreeMap::new();
    for race in transaction.select::<Race>(sql, [list(ids)]).await? {
        let (papers, placings, is_changed, is_to_rate) = Default::default();
        cases.insert(race.id.clone(), Case { race, papers, placings, is_changed, is_to_rate });
    }
    let known = cases.values().filter(|case| case.race.state != RaceState::Open);
    let known = Vec::from_iter(known.map(|case| case.race.id.clone()));
    if !known.is_empty() {
        let sql = "SELECT * FROM papers WHERE race IN LIST($1)";
        for paper in transaction.select::<Paper>(sql, [list(&known)]).await? {
            cases.get_mut(&paper.race).context("a stray paper")?.papers.push(paper);
        }
        let sql = "SELECT * FROM placings WHERE race IN LIST($1)";
        for placing in transaction.select::<Placing>(sql, [list(&known)]).await? {
            cases.get_mut(&placing.race).context("a stray placing")?.placings.push(placing);
        }
    }
    Ok(cases)
}

/// Only a row can be locked, so new players get theirs first.
async fn lock_players(
    transaction: &mut Transaction,
    cases: &[&mut Case],
) -> Result<BTreeMap<PublicKey, Player>> {
    let mut keys = BTreeSet::new();
    for case in cases {
        keys.extend(case.race.keys()?);
    }
    if keys.is_empty() {
        return Ok(BTreeMap::new());
    }
    transaction
        .insert::<_, Value>(&Vec::from_iter(keys.iter().copied().map(Player::new)), "NOTHING")
        .await?;
    let sql = "SELECT * FROM players WHERE key IN LIST($1) ORDER BY key FOR UPDATE";
    let players: Vec<Player> = transaction.select(sql, [list(&keys)]).await?;
    Ok(players.into_iter().map(|it| (it.key, it)).collect())
}

impl Case {
    fn is_news(&self, paper: &Paper) -> bool {
        let earlier = self.papers.iter().find(|it| it.slot == paper.slot).map(|it| &it.gist);
        let results = self.papers.iter().filter(|it| matches!(it.gist, Gist::Result(..))).count();
        match (&paper.gist, earlier) {
            (Gist::Result(..), earlier) => earlier.is_none() && results < MOST_RESULTS,
            (Gist::Record(new), Some(Gist::Record(old))) => {
                results == 0 && new.progress > old.progress
            }
            (Gist::Record(_), _) => results == 0,
        }
    }

    fn add(&mut self, paper: Paper, now: i64, hearing_ms: i64) {
        let race = &mut self.race;
        match (&paper.gist, race.state) {
            (Gist::Result(..), _) => {
                race.result = race.result.or(paper.slot.parse().ok());
                self.is_to_rate = true;
            }
            // A seat can sign a record at any time, even of a race that goes on without it.
            (Gist::Record(_), RaceState::Open) => {
                (race.state, race.since, race.due) =
                    (RaceState::Reported, now, race.due.max(now) + hearing_ms);
            }
            (Gist::Record(_), state) => self.is_to_rate |= state == RaceState::Abandoned,
        }
        self.papers.retain(|it| it.slot != paper.slot);
        self.papers.push(paper);
        self.is_changed = true;
    }

    fn rate(
        &mut self,
        players: &mut BTreeMap<PublicKey, Player>,
        now: i64,
    ) -> Result<Vec<Placing>> {
        let keys = self.race.keys()?;
        for placing in &self.placings {
            players.get_mut(&placing.key).context("a player has gone")?.form.undo(&placing.change);
        }
        let forms: Option<Vec<_>> = keys.iter().map(|key| Some(players.get(key)?.form)).collect();
        let forms = forms.context("a player has gone")?;
        let (state, fates) = judge(&self.race, &self.papers, &forms)?;
        (self.race.state, self.race.since, self.is_changed) = (state, now, true);

        let mut placings = Vec::new();
        for (seat, change) in rate(&forms, &fates).into_iter().enumerate() {
            let (key, note) = (keys[seat], fates[seat].note);
            let player = players.get_mut(&key).context("a player has gone")?;
            player.form.apply(&change);
            player.score = player.form.score();
            let is_new_note = !self.placings.iter().any(|it| (it.key, it.note) == (key, note));
            player.barred_until = player.barred_until.max(match note {
                Note::NoShow if is_new_note => now + NO_SHOW_BAR_MS,
                Note::Cheated if is_new_note => now + CHEAT_BAR_MS,
                _ => 0,
            });
            if self.placings.is_empty() {
                player.name.clone_from(&self.race.names[seat]);
                player.met.extend(keys.iter().filter(|&&it| it != key).map(face));
                player.met.drain(..player.met.len().saturating_sub(RIVALS_KEPT));
            }
            placings.push(Placing { race: self.race.id.clone(), key, note, change, at: now });
        }
        Ok(placings)
    }
}
