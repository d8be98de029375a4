use std::time::Duration;

use skidline_league::League;
use skidline_league_client::{Client, Entry, PlayerPage, http_client, unix_ms};
use skidline_net::fresh_key;
use tokio::net::TcpStream;
use tokio::task::JoinSet;

use crate::field::*;

#[tokio::test]
async fn a_copy_that_is_stopped_answers_the_requests_that_it_has() {
    let field = Field::open("").await;
    let league = League::open(field.settings.clone()).await.unwrap();
    let listener = listen().await;
    let address = listener.local_addr().unwrap();
    let client =
        Client::new(http_client(None).unwrap(), &format!("http://{address}"), league.public_key());
    let (key, its, stop) = (fresh_key(), entry(""), field.until_found("SELECT key FROM tickets"));
    let (served, answer) =
        tokio::join!(league.serve_until(listener, stop), client.queue(&key, &its));
    assert!(served.is_ok() && matches!(answer, Ok(None)), "{served:?}, {answer:?}");
    assert!(TcpStream::connect(address).await.is_err());
}

/// Player `n` has rank `n`, and three share each score.
#[tokio::test]
async fn a_rank_is_right_however_far_down_it_is() {
    let field = Field::open("").await;
    let key = |n: i64| format!("{:064x}", 30_000 - n);
    let rows = (1..=25_000)
        .map(|n| format!("(unhex('{}'), '', 25, 3, 0, {}, 0, 1, 0, 0, unhex(''))", key(n), -n / 3));
    let columns =
        "key, name, rating, uncertainty, fine, score, suspicion, races, wins, barred_until, met";
    field
        .sql(&format!("INSERT INTO players ({columns}) VALUES {}", Vec::from_iter(rows).join(",")))
        .await;
    let rank = async |n| {
        field.copies[0]
            .get::<PlayerPage>(&format!("/v1/players/{}", key(n)))
            .await
            .unwrap()
            .standing
            .rank
    };
    let ladder = async {
        while rank(25_000).await.is_none() {
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    };
    // The limit only turns a hang into a failure.
    tokio::time::timeout(Duration::from_secs(120), ladder).await.expect("there is never a ladder");
    for n in [1, 2, 1999, 2000, 2001, 4001, 12_345, 24_000, 25_000] {
        assert_eq!(rank(n).await, Some(n));
    }
}

#[tokio::test]
async fn a_race_frees_its_players_once_too_many_have_given_up_for_it_to_run() {
    let field = Field::open("--seconds 3600").await;
    let race = field.race().await;
    field.until_told(&race, race.roster.seats()).await;
    // As if it were called a minute ago.
    let id = format!("{:011x}", unix_ms() - 60_000);
    let sql = format!(
        "UPDATE races SET id = '{id}'; UPDATE tickets SET race = '{id}'; UPDATE handouts SET race = '{id}'"
    );
    field.sql(&sql).await;
    let give_up = async |keys: &[skidline_sync::SecretKey]| {
        let ask = |key| {
            let (copy, its) =
                (field.copies[0].clone(), Entry { gave_up: Some(id.clone()), ..entry("") });
            async move { copy.queue(&key, &its).await.unwrap() }
        };
        JoinSet::from_iter(keys.iter().cloned().map(ask)).join_all().await;
        field.waiting().await
    };
    assert_eq!(give_up(&[&race.keys[..3], &keys(3)].concat()).await.saturating_sub(3), 0);
    field.until_waiting(0).await;
    assert_eq!(give_up(&race.keys[..3]).await, 0);
    // On a busy machine a request may be over before it is freed.
    for _ in 0..20 {
        if give_up(&race.keys[..4]).await == 4 {
            return;
        }
    }
    panic!("they wait for the race's likely end");
}

/// Their reads go in batches. One race's rows are spoilt.
#[tokio::test]
async fn pages_that_are_read_at_once_are_each_their_own() {
    let (field, all) = (Field::open("--seats 2").await, keys(4));
    let mut races = Vec::new();
    for pair in [&all[..2], &all[1..3], &all[..2], &[all[3].clone(), fresh_key()]] {
        let race = field.race_of(pair).await;
        field.result(&race, &race.start().finish(order("01"))).await.unwrap();
        races.push(race);
    }
    let spoil = format!("UPDATE placings SET seats = unhex('00') WHERE race = '{}'", races[3].id());
    field.sql(&spoil).await;
    let mut paths = Vec::from_iter(all.iter().map(|it| format!("/v1/players/{}", it.public())));
    paths.push(format!("/v1/players/{}", fresh_key().public()));
    for id in races.iter().map(Race::id).chain(["00"]) {
        paths.extend([format!("/v1/races/{id}"), format!("/v1/races/{id}/papers")]);
    }
    let read = |path: &String| {
        let (client, path) = (field.copies[0].clone(), path.clone());
        async move {
            let page = client.get::<serde_json::Value>(&path).await;
            (path, page.map_err(|it| refusal::<()>(Err(it)).0))
        }
    };
    let mut alone = std::collections::BTreeMap::new();
    for path in &paths {
        alone.extend([read(path).await]);
    }
    let history = |at: usize| {
        let page: PlayerPage = serde_json::from_value(alone[&paths[at]].clone().unwrap()).unwrap();
        Vec::from_iter(page.placings.into_iter().map(|it| it.race))
    };
    assert_eq!(history(0), [2, 0].map(|it| races[it].id()));
    assert_eq!(history(1), [2, 1, 0].map(|it| races[it].id()));
    assert_eq!([&alone[&paths[3]], &alone[&paths[4]]], [&Err(503), &Err(404)]);
    let crowd = JoinSet::from_iter(paths.iter().cycle().take(5 * paths.len()).map(read));
    crowd.join_all().await.into_iter().for_each(|(path, page)| assert_eq!(page, alone[&path]));
}
