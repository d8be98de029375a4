//! The one transaction that changes ratings.
//!
//! It locks each race's row before it looks at the race's papers, so a paper counts once whichever copies it is sent to.
//! A race that gets a new paper is rated anew from all that it has, and by its players as they then were, so nothing depends on their order.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, Result};
use serde::Deserialize;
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

pub struct Filing {
    pub race: String,
    /// None asks whether the race's hearing is over.
    pub paper: Option<Arc<Paper>>,
    /// For rows that another copy holds.
    pub waits: bool,
}

/// A locked race, and what is to be done with it.
struct Case {
    race: Race,
    /// In seat order.
    keys: Vec<PublicKey>,
    papers: Vec<Paper>,
    /// Of the papers that are yet to be saved.
    new_slots: BTreeSet<String>,
    /// What it has done to its players so far.
    placings: Vec<Placing>,
    is_to_rate: bool,
}

/// Gives each filing's race as it then is, or None if another copy held the race or one of its players.
///
/// It waits for such rows only if a filing says so. Or else a few busy players, who are in every batch, would have
/// all copies count one after another.
pub async fn file(
    database: Database,
    filings: Vec<Filing>,
    hearing_ms: i64,
    metrics: Metrics,
) -> Result<Vec<Option<Race>>> {
    let lock =
        if filings.iter().any(|it| it.waits) { "FOR UPDATE" } else { "FOR UPDATE SKIP LOCKED" };
    let mut transaction = database.begin().await?;
    let (mut cases, now) = (open(&mut transaction, &filings, lock).await?, unix_ms());
    for filing in &filings {
        match (cases.get_mut(&filing.race), &filing.paper) {
            (Some(case), Some(paper)) if case.is_news(paper) => case.add(paper, now, hearing_ms),
            (Some(Case { race, is_to_rate, .. }), None) => {
                *is_to_rate |= race.state == RaceState::Reported && race.due <= now;
            }
            _ => {}
        }
    }
    let keys = cases.values().filter(|it| it.is_to_rate).flat_map(|it| it.keys.clone()).collect();
    let mut players = lock_players(&mut transaction, keys, lock).await?;
    cases.retain(|_, it| !it.is_to_rate || it.keys.iter().all(|key| players.contains_key(key)));

    let (mut papers, mut placings, mut races) = (Vec::new(), Vec::new(), Vec::new());
    for case in cases.values_mut().filter(|it| it.is_to_rate || !it.new_slots.is_empty()) {
        if case.is_to_rate {
            placings.extend(case.rate(&mut players, now)?);
        }
        papers.extend(case.papers.drain(..).filter(|it| case.new_slots.contains(&it.slot)));
        races.push(case.race.clone());
    }
    let rated = BTreeSet::from_iter(placings.iter().map(|it| it.key));
    transaction.put(&Vec::from_iter(rated.iter().filter_map(|key| players.remove(key)))).await?;
    transaction.put(&papers).await?;
    transaction.put(&placings).await?;
    transaction.put(&races).await?;
    transaction.commit().await?;

    for case in cases.values().filter(|case| case.is_to_rate) {
        let state = json(&case.race.state).trim_matches('"').into();
        metrics.rated.get_or_create(&[("state", state)]).inc();
    }
    Ok(filings.iter().map(|it| Some(cases.get(&it.race)?.race.clone())).collect())
}

async fn open(
    transaction: &mut Transaction,
    filings: &[Filing],
    lock: &str,
) -> Result<BTreeMap<String, Case>> {
    let sql = format!("SELECT * FROM races WHERE id IN LIST($1) ORDER BY id {lock}");
    let mut cases = BTreeMap::new();
    for race in transaction.select::<Race>(&sql, [list(filings.iter().map(|it| &it.race))]).await? {
        let (keys, (papers, new_slots, placings, is_to_rate)) = (race.keys()?, Default::default());
        cases.insert(race.id.clone(), Case { race, keys, papers, new_slots, placings, is_to_rate });
    }
    // Nearly every race is either new, or has just this result already.
    let needs_its_past = |filing: &&Filing| {
        cases.get(&filing.race).is_some_and(|case| {
            case.race.state != RaceState::Open
                && !filing.paper.as_ref().is_some_and(|it| case.is_counted(it))
        })
    };
    let known = Vec::from_iter(filings.iter().filter(needs_its_past).map(|it| &it.race));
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
    keys: BTreeSet<PublicKey>,
    lock: &str,
) -> Result<BTreeMap<PublicKey, Player>> {
    #[derive(Deserialize)]
    struct Known {
        key: PublicKey,
    }
    if keys.is_empty() {
        return Ok(BTreeMap::new());
    }
    // An insert would wait for a row that is being changed, even to do nothing.
    let sql = "SELECT key FROM players WHERE key IN LIST($1)";
    let known = transaction.select::<Known>(sql, [list(&keys)]).await?;
    let new = &keys - &known.into_iter().map(|it| it.key).collect();
    transaction
        .insert::<_, Value>(&Vec::from_iter(new.into_iter().map(Player::new)), "NOTHING")
        .await?;
    let sql = format!("SELECT * FROM players WHERE key IN LIST($1) ORDER BY key {lock}");
    let players: Vec<Player> = transaction.select(&sql, [list(&keys)]).await?;
    Ok(players.into_iter().map(|it| (it.key, it)).collect())
}

impl Case {
    fn is_counted(&self, paper: &Paper) -> bool {
        self.race.result.is_some_and(|id| id.to_string() == paper.slot)
    }

    fn is_news(&self, paper: &Paper) -> bool {
        let earlier = self.papers.iter().find(|it| it.slot == paper.slot).map(|it| &it.gist);
        let results = self.papers.iter().filter(|it| matches!(it.gist, Gist::Result(..))).count();
        match (&paper.gist, earlier) {
            (Gist::Result(..), earlier) => {
                !self.is_counted(paper) && earlier.is_none() && results < MOST_RESULTS
            }
            (Gist::Record(new), Some(Gist::Record(old))) => {
                results == 0 && new.progress > old.progress
            }
            (Gist::Record(_), _) => results == 0,
        }
    }

    fn add(&mut self, paper: &Paper, now: i64, hearing_ms: i64) {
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
        self.papers.push(paper.clone());
        self.new_slots.insert(paper.slot.clone());
    }

    fn rate(
        &mut self,
        players: &mut BTreeMap<PublicKey, Player>,
        now: i64,
    ) -> Result<Vec<Placing>> {
        let keys = &self.keys;
        let earlier = |key: &PublicKey| self.placings.iter().find(|it| it.key == *key);
        let form = |key| earlier(key).map(|it| it.before).or(players.get(key).map(|it| it.form));
        let forms: Option<Vec<_>> = keys.iter().map(form).collect();
        let forms = forms.context("a player has gone")?;
        let (state, fates) = judge(&self.race, &self.papers, &forms)?;
        (self.race.state, self.race.since) = (state, now);

        let mut placings = Vec::new();
        for (seat, change) in rate(&forms, &fates).into_iter().enumerate() {
            let (key, note) = (keys[seat], fates[seat].note);
            let player = players.get_mut(&key).context("a player has gone")?;
            let before = forms[seat];
            match earlier(&key) {
                Some(earlier) => player.form.amend(&before, &earlier.change, &change),
                None => player.form.apply(&change),
            }
            player.score = player.form.score();
            let is_new_note = earlier(&key).is_none_or(|it| it.note != note);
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
            placings.push(Placing {
                race: self.race.id.clone(),
                key,
                note,
                before,
                change,
                at: now,
            });
        }
        Ok(placings)
    }
}
