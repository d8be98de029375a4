//! Holds what the league confirmed against what it now shows, through its public interface alone.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::Result;
use skidline_league_client::{Leaderboard, RacePage, RaceState};
use skidline_sync::PublicKey;
use skidline_terminal::say;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use super::{Books, Load};
use crate::rating::Form;

pub async fn check(load: &Arc<Load>, books: Books) -> Result<bool> {
    let Books { keys, confirmed, mut faults, .. } = books;
    let readers = Arc::new(Semaphore::new(8 * load.copies.len()));
    let read = |race: &String| {
        let (load, readers, path) = (load.clone(), readers.clone(), format!("/v1/races/{race}"));
        async move { load.insist(&readers, |copy| copy.get::<RacePage>(&path)).await }
    };
    let (mut pages, mut due) =
        (JoinSet::from_iter(confirmed.keys().map(read)), HashMap::<PublicKey, Form>::new());
    while let Some(page) = pages.join_next().await {
        let Ok(page) = page?.inspect_err(|error| faults.push(format!("a race is lost: {error}")))
        else {
            continue;
        };
        let race = &confirmed[page.roster.race()];
        if (page.state, page.since) != (RaceState::Finished, race.receipt.since) {
            faults.push(format!(
                "{:?} was confirmed, and is {:?} since {}",
                race.receipt, page.state, page.since
            ));
        }
        for (place, key) in (1..).zip(&race.ranking) {
            let form = due.entry(*key).or_default();
            (form.races, form.wins) = (form.races + 1, form.wins + i64::from(place == 1));
            match page.placings.iter().find(|it| (it.key, it.place) == (*key, Some(place))) {
                Some(placing) => form.rating += placing.change,
                None => faults.push(format!("race {} lacks place {place}", race.receipt.race)),
            }
        }
    }
    let (players, busiest) = (due.len(), due.values().map(|it| it.races).max().unwrap_or(0));
    let mut next = Some(String::new());
    while let Some(after) = next {
        let path = format!("/v1/leaderboard?limit=1000{after}");
        let page: Leaderboard = load.insist(&readers, |copy| copy.get(&path)).await?;
        for shown in page.players.iter().filter(|it| keys.contains_key(&it.key)) {
            let due = due.remove(&shown.key).unwrap_or_default();
            if (shown.races, shown.wins) != (due.races, due.wins)
                || (shown.rating - due.rating).abs() > 1e-6
            {
                faults
                    .push(format!("the races confirmed add up to {due:?}, but there is {shown:?}"));
            }
        }
        next = page.next.map(|it| format!("&after={it}"));
    }
    faults.extend(due.keys().map(|key| format!("{key} is not on the leaderboard")));
    faults.iter().take(10).for_each(|fault| say!("{fault}"));
    let (races, wrong) = (confirmed.len(), faults.len());
    say!(
        "{races} races confirmed, of {players} players, the busiest in {busiest}. Lost, counted twice or refused: {wrong}"
    );
    Ok(races > 0 && wrong == 0)
}
