//! Holds what the league confirmed against what it now shows, by its public interface or else in its database.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use skidline_league_client::{Board, Leaderboard, PlayerPage, RacePage, RaceState, Standing};
use skidline_sync::{PublicKey, RaceResult, Seats};
use skidline_terminal::say;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use super::{Books, Load};
use crate::board;
use crate::counting::signers;
use crate::database::{Database, list};
use crate::http::PAGES_KEPT;
use crate::rating::Form;
use crate::tables::{Paper, Player};
use crate::trials::fill;

/// The races or players in one read of the database.
const AT_A_TIME: usize = 200;

/// A race's page, and the signers of its result.
type Shown = (RacePage, Vec<Seats>);

type Forms = HashMap<PublicKey, Form>;

/// How those `filled` players stand in the `database`, if there is one. An earlier load may have used them.
pub async fn before(
    database: Option<&str>,
    league: PublicKey,
    filled: &Range<u64>,
) -> Result<Option<Forms>> {
    let Some(url) = database else { return Ok(None) };
    let (database, numbers) =
        (Database::open(url, league, false).await?, Vec::from_iter(filled.clone()));
    let mut keys = JoinSet::new();
    for some in numbers.chunks(50 * AT_A_TIME).map(Vec::from) {
        keys.spawn(async { Vec::from_iter(some.into_iter().map(|it| fill::key(it).public())) });
    }
    let mut keys = keys.join_all().await.concat();
    keys.sort_unstable();
    let form = |Standing { key, rating, races, wins, .. }| {
        (key, Form { rating, races, wins, ..Form::default() })
    };
    Ok(Some(stored_players(&database, &keys).await?.into_iter().map(form).collect()))
}

/// `database` is its URL, and what it had [`before`].
pub async fn check(
    load: &Arc<Load>,
    books: Books,
    database: Option<(String, Forms)>,
) -> Result<bool> {
    let (database, forms) = match database {
        Some((url, forms)) => (Some(Database::open(&url, load.league, false).await?), forms),
        None => (None, Forms::new()),
    };
    let Books { players: ours, confirmed, mut faults, .. } = books;
    let readers = Arc::new(Semaphore::new(64));
    let before = |key: &PublicKey| {
        forms.get(key).copied().or_else(|| ours[key].number.map(fill::form)).unwrap_or_default()
    };
    // So that no page is from before the last result.
    tokio::time::sleep(PAGES_KEPT).await;
    let (names, mut due) = (Vec::from_iter(confirmed.keys().cloned()), Forms::new());
    let (mut unread, mut reads) =
        (names.chunks(if database.is_some() { AT_A_TIME } else { 1 }), JoinSet::new());
    let mut shown = Vec::new();
    loop {
        let Some((page, kept)) = shown.pop() else {
            let room = if database.is_some() { 3 } else { 64 } - reads.len();
            for some in unread.by_ref().take(room) {
                match database.clone() {
                    Some(database) => reads.spawn(stored_races(database, some.to_vec())),
                    None => reads.spawn(shown_race(load.clone(), readers.clone(), some[0].clone())),
                };
            }
            match reads.join_next().await.transpose()? {
                Some(Ok(some)) => shown = some,
                Some(Err(error)) => faults.push(format!("a race is lost: {error}")),
                None => break,
            }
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
    let standings = match (&database, Vec::from_iter(due.keys().copied())) {
        (Some(database), keys) => stored_players(database, &keys).await?,
        (None, _) if load.filled.is_empty() => leaderboard(load, &readers).await?,
        (None, keys) => own_pages(load, &readers, keys).await?,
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

async fn shown_race(load: Arc<Load>, readers: Arc<Semaphore>, race: String) -> Result<Vec<Shown>> {
    let (client, path) = (load.client(), format!("/v1/races/{race}"));
    let page = load.insist(&readers, || client.get::<RacePage>(&path)).await?;
    let path = format!("{path}/result");
    let result = load.insist(&readers, || client.get::<RaceResult>(&path)).await?;
    Ok(vec![(page, signers(&result))])
}

async fn stored_races(database: Database, races: Vec<String>) -> Result<Vec<Shown>> {
    let pages = board::races(&database, &races).await?;
    ensure!(pages.len() == races.len(), "it is one of {races:?}");
    let sql = "SELECT * FROM papers WHERE race IN LIST($1)";
    let papers: Vec<Paper> = database.connect().await?.select(sql, [list(&races)]).await?;
    let with_signers = |page: RacePage| {
        let paper = papers.iter().find(|it| it.race == page.roster.race());
        let file = &paper.with_context(|| format!("{} has no paper", page.roster.race()))?.file;
        Ok((page, signers(&RaceResult::from_json(file)?)))
    };
    pages.into_iter().map(with_signers).collect()
}

async fn stored_players(database: &Database, keys: &[PublicKey]) -> Result<Vec<Standing>> {
    let (sql, mut all) = (format!("SELECT * FROM {}", Player::AMONG), Vec::new());
    for some in keys.chunks(10 * AT_A_TIME) {
        let its = Player::among(some, &Board::default());
        let players: Vec<Player> = database.connect().await?.select(&sql, its).await?;
        all.extend(players.into_iter().map(|it| board::standing(None, it)));
    }
    Ok(all)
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
