//! Holds what the league confirmed against what it now shows, through its public interface alone.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::Result;
use skidline_league_client::{Leaderboard, PlayerPage, RacePage, RaceState, Standing};
use skidline_sync::{PublicKey, RaceResult};
use skidline_terminal::say;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use super::{Books, Load};
use crate::counting::signers;
use crate::http::PAGES_KEPT;
use crate::rating::Form;
use crate::trials::fill;

pub async fn check(load: &Arc<Load>, books: Books) -> Result<bool> {
    let Books { players: ours, confirmed, mut faults, .. } = books;
    let readers = Arc::new(Semaphore::new(64));
    let before = |key: &PublicKey| ours[key].number.map(fill::form).unwrap_or_default();
    // So that no page is from before the last result.
    tokio::time::sleep(PAGES_KEPT).await;
    let read = |race: &String| {
        let (load, readers, path) = (load.clone(), readers.clone(), format!("/v1/races/{race}"));
        let client = load.client();
        async move {
            let page = load.insist(&readers, || client.get::<RacePage>(&path)).await?;
            let path = format!("{path}/result");
            let result = load.insist(&readers, || client.get::<RaceResult>(&path)).await?;
            anyhow::Ok((page, signers(&result)))
        }
    };
    let (mut pages, mut due) =
        (JoinSet::from_iter(confirmed.keys().map(read)), HashMap::<PublicKey, Form>::new());
    while let Some(page) = pages.join_next().await {
        let Ok((page, kept)) =
            page?.inspect_err(|error| faults.push(format!("a race is lost: {error}")))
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
        if kept != race.signers {
            let (name, sent) = (&race.receipt.race, &race.signers);
            faults.push(format!("race {name} has the signers {kept:?}, and was sent {sent:?}"));
        }
        for (place, key) in (1..).zip(&race.ranking) {
            let form = due.entry(*key).or_insert_with(|| before(key));
            (form.races, form.wins) = (form.races + 1, form.wins + i64::from(place == 1));
            match page.placings.iter().find(|it| (it.key, it.place) == (*key, Some(place))) {
                Some(placing) => form.rating += placing.change,
                None => faults.push(format!("race {} lacks place {place}", race.receipt.race)),
            }
        }
    }
    let (players, busiest) = (due.len(), due.values().map(|it| it.races).max().unwrap_or(0));
    let standings = match load.filled.is_empty() {
        true => leaderboard(load, &readers).await?,
        false => own_pages(load, &readers, Vec::from_iter(due.keys().copied())).await?,
    };
    for shown in standings.iter().filter(|it| ours.contains_key(&it.key)) {
        let due = due.remove(&shown.key).unwrap_or_default();
        if (shown.races, shown.wins) != (due.races, due.wins)
            || (shown.rating - due.rating).abs() > 1e-6
        {
            faults.push(format!("the races confirmed add up to {due:?}, but there is {shown:?}"));
        }
    }
    faults.extend(due.keys().map(|key| format!("{key} is not on the leaderboard")));
    faults.iter().take(10).for_each(|fault| say!("{fault}"));
    let (races, wrong) = (confirmed.len(), faults.len());
    say!(
        "{races} races confirmed, of {players} players, the busiest in {busiest}. Lost, counted twice or refused: {wrong}"
    );
    Ok(races > 0 && wrong == 0)
}

async fn leaderboard(load: &Load, readers: &Semaphore) -> Result<Vec<Standing>> {
    let (client, mut next, mut all) = (load.client(), Some(String::new()), Vec::new());
    while let Some(after) = next {
        let path = format!("/v1/leaderboard?limit=1000{after}");
        let page: Leaderboard = load.insist(readers, || client.get(&path)).await?;
        all.extend(page.players);
        next = page.next.map(|it| format!("&after={it}"));
    }
    Ok(all)
}

/// For a league whose leaderboard is mostly of others.
async fn own_pages(
    load: &Arc<Load>,
    readers: &Arc<Semaphore>,
    keys: Vec<PublicKey>,
) -> Result<Vec<Standing>> {
    let read = |keys: &[PublicKey]| {
        let (load, readers, keys) = (load.clone(), readers.clone(), keys.to_vec());
        async move {
            let (client, mut some) = (load.client(), Vec::new());
            for path in keys.iter().map(|it| format!("/v1/players/{it}")) {
                some.push(
                    load.insist(&readers, || client.get::<PlayerPage>(&path)).await?.standing,
                );
            }
            anyhow::Ok(some)
        }
    };
    let all = JoinSet::from_iter(keys.chunks(100).map(read)).join_all().await;
    Ok(all.into_iter().collect::<Result<Vec<_>>>()?.concat())
}
