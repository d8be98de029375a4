//! Getting back what an old database lacks.
//!
//! After a restore, or with an old disk, nothing in the database says that it is old. But its players hold the league's own
//! signature on each roster and for each paper. So they ask whether it still has those, and hand in what it has not.

use std::collections::BTreeSet;

use anyhow::Result;
use serde::Deserialize;
use serde_json::Value;
use skidline_league_client::{Call, Receipt, Signed, unix_ms};
use skidline_sync::Seats;
use skidline_terminal::warn;

use crate::counting::Gist;
use crate::database::{Database, list};
use crate::tables::Race;
use crate::{League, archive};

/// The races for which the league has signed one of `receipts`, and lacks its paper.
pub async fn find(league: &League, receipts: &[(Receipt, Signed)]) -> Result<Vec<String>> {
    let races = list(receipts.iter().map(|(it, _)| &it.race));
    let sql = "SELECT race, slot, gist FROM papers WHERE race IN LIST($1)";
    let mut connection = league.database.connect_for_request().await?;
    let kept: Vec<Kept> = connection.select(sql, [races]).await?;
    let is_kept = |receipt: &Receipt| {
        // A record that came after a result was of no use, and that result stands for it.
        let ids = [Some(receipt.paper), receipt.result.filter(|_| receipt.is_for_a_record)];
        let ids = Vec::from_iter(ids.into_iter().flatten().map(|it| it.to_string()));
        let kept = || kept.iter().filter(|it| it.race == receipt.race);
        // And any proof stands for another of the same cheater.
        let is_a_proof = !receipt.is_for_a_record && !receipt.cheaters.is_empty();
        let is_proved =
            |&seat: &usize| kept().any(|it| it.cheaters().iter().any(|it| it.index() == seat));
        (is_a_proof || kept().any(|it| ids.contains(&it.id())))
            && receipt.cheaters.iter().all(is_proved)
    };
    let is_ours = |signed: &Signed| signed.open::<Receipt>(&league.public_key()).is_some();
    let lost = receipts.iter().filter(|(receipt, signed)| !is_kept(receipt) && is_ours(signed));
    let mut lost = BTreeSet::from_iter(lost.map(|(it, _)| it.race.clone()));
    if !lost.is_empty() {
        let sql = "UPDATE races SET lost = $2 WHERE id IN LIST($1)";
        connection.run(sql, [list(&lost), Race::LOST.into()]).await?;
        lost = &lost - &archive::among(&mut connection, &lost).await?;
    }
    lost.iter().for_each(|race| tell(league, "a confirmed paper", race));
    Ok(Vec::from_iter(lost))
}

/// Takes back the race of a call that the league has signed, if it lacks it. Says whether it now has it, and has not archived it.
pub async fn recall(league: &League, call: &Call) -> Result<bool> {
    let race = Race { lost: Race::LOST, ..Race::called(call, unix_ms()) };
    let Back { new, archived } = put_back(&league.database, &[race]).await?;
    new.iter().for_each(|race| tell(league, "the roster", race));
    Ok(archived.is_empty())
}

pub struct Back {
    new: BTreeSet<String>,
    archived: BTreeSet<String>,
}

/// Saves those of `races` that the database lacks, and has not archived.
pub async fn put_back(database: &Database, races: &[Race]) -> Result<Back> {
    #[derive(Deserialize)]
    struct Id {
        id: String,
    }
    let mut transaction = database.begin().await?;
    let new: Vec<Id> = transaction.insert(races, "NOTHING RETURNING id").await?;
    let new = BTreeSet::from_iter(new.into_iter().map(|it| it.id));
    let archived = archive::among(&mut transaction, &new).await?;
    transaction.run("DELETE FROM races WHERE id IN LIST($1)", [list(&archived)]).await?;
    transaction.vouch().await?;
    transaction.commit().await.map(|()| Back { new: &new - &archived, archived })
}

#[derive(Deserialize)]
struct Kept {
    race: String,
    slot: String,
    gist: String,
}

impl Kept {
    /// The gist is only searched, so that one which can't be read fails no other race's check.
    fn id(&self) -> String {
        let gist: Value = serde_json::from_str(&self.gist).unwrap_or_default();
        gist["record"]["id"].as_str().unwrap_or(&self.slot).into()
    }

    fn cheaters(&self) -> Seats {
        serde_json::from_str(&self.gist).map_or(Seats::NONE, |it: Gist| it.cheaters())
    }
}

fn tell(league: &League, what: &str, race: &str) {
    let losses = league.metrics.lost.inc() + 1;
    // A restore must not fill the log.
    if losses.is_power_of_two() || losses.is_multiple_of(1000) {
        warn!(
            "warning: the database is older than what the league has signed, {losses} times so far: it lacked {what} of race {race}"
        );
    }
}
