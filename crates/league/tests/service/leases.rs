//! What holds though a key's requests go to any copy, and copies die.

use std::collections::BTreeSet;
use std::time::Duration;

use skidline_league::trials::Notary;
use skidline_league_client::{
    COPY_HEADER, CopyName, Credentials, Entry, Error, Signed, http_client, unix_ms,
};
use skidline_net::{fresh_key, fresh_life};
use skidline_sync::{RaceResult, SecretKey};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::field::*;
use crate::requests::send;

async fn name_of(url: &str) -> CopyName {
    let answer = http_client(None).unwrap().get(format!("{url}/ready")).send().await.unwrap();
    answer.headers()[COPY_HEADER].to_str().unwrap().parse().unwrap()
}

/// Until then a pool may move, and its keys leave the copy that has called them.
async fn until_each_knows_the_other(field: &Field) {
    let (league, target) = (field.copies[0].league(), "DELETE /v1/queue");
    for (one, other) in [(0, 1), (1, 0)] {
        let name = Some(name_of(&field.urls[other]).await);
        until("that each knows the other", async || {
            let signed = Credentials::sign_for(name, &fresh_key(), &league, unix_ms(), target, b"");
            send(&field.urls[one], target, ("authorization", &signed.to_string()), b"").await.0
                == 204
        })
        .await;
    }
}

/// Asks until it is called or refused, beside a rival.
async fn ask_on(field: &Field, key: &SecretKey, entry: &Entry) -> Result<Signed, Error> {
    let ask = async {
        loop {
            if let Some(call) = field.copies[0].queue(key, entry).await? {
                return Ok(call);
            }
        }
    };
    let rival = async {
        field.call(&keys(1)).await;
        std::future::pending().await
    };
    tokio::select! { answer = ask => answer, never = rival => never }
}

#[tokio::test]
async fn a_request_that_names_a_copy_is_good_once_though_the_database_goes_back() {
    let (mut field, target) = (Field::open("").await, "DELETE /v1/queue");
    let (league, name) = (field.copies[0].league(), name_of(&field.urls[0]).await);
    let sign = |name| {
        Credentials::sign_for(Some(name), &fresh_key(), &league, unix_ms(), target, b"").to_string()
    };
    let word =
        async |url: &str, signed: &str| send(url, target, ("authorization", signed), b"").await.1;
    until("that the second knows the first", async || {
        word(&field.urls[1], &sign(name)).await.is_empty()
    })
    .await;
    let signed = sign(name);
    assert_eq!(word(&field.urls[0], &signed).await, "");
    field.sql("DELETE FROM nonces").await;
    assert_eq!(word(&field.urls[0], &signed).await, "replayed");
    assert!(["replayed", "misdirected"].contains(&&*word(&field.urls[1], &signed).await));
    assert_eq!(word(&field.urls[1], signed.rsplit_once('.').unwrap().0).await, "bad_signature");
    assert_eq!(word(&field.urls[1], &sign(fresh_life())).await, "misdirected");
    field.restart().await;
    assert_eq!(word(&field.urls[0], &sign(name)).await, "misdirected");
}

#[tokio::test]
async fn only_a_copy_may_ask_what_copies_ask() {
    let field = Field::open("").await;
    let (body, name) = (br#"{"ping": {"term": null, "saved": 0}}"#, name_of(&field.urls[0]).await);
    let key = skidline_net::read_key(&field.settings.data.join("league.key")).unwrap();
    let pass = skidline_sync::Bytes::<16>::of(&key.sign(b"skidline league pass").0).to_string();
    for (pass, by, due) in [("guess", &key, 404), (&pass, &fresh_key(), 401), (&pass, &key, 200)] {
        let signed =
            Credentials::sign_for(Some(name), by, &key.public(), unix_ms(), "/copies", body);
        let request = http_client(None).unwrap().post(format!("{}/copies", field.urls[0]));
        let request =
            request.header("skidline-pass", pass).header("authorization", signed.to_string());
        assert_eq!(request.body(&body[..]).send().await.unwrap().status(), due);
    }
}

/// A player's call is lost on its way, and then with the database. So it asks again with the same life.
#[tokio::test]
async fn an_old_database_calls_no_life_that_has_been_called_before() {
    let (mut field, key, its) = (Field::open("--seats 2").await, fresh_key(), entry(""));
    until_each_knows_the_other(&field).await;
    let (began, first) = (unix_ms(), ask_on(&field, &key, &its).await.unwrap());
    field.sql("DELETE FROM tickets; DELETE FROM calls; DELETE FROM races").await;
    let again = ask_on(&field, &key, &its).await;
    let is_no_other = again.as_ref().map_or_else(|it| it.is("missed"), |it| it.text == first.text);
    assert!(is_no_other, "{again:?}");
    field.restart().await;
    let its = Entry { waited_ms: Some((unix_ms() - began) as u32), ..its };
    assert_eq!(refusal(ask_on(&field, &key, &its).await), (409, "missed".into()));
}

#[tokio::test]
async fn the_copies_that_come_after_a_kill_know_its_calls_its_holds_and_its_lives() {
    let (mut field, all) = (Field::open("--seats 2 --seconds 3600").await, keys(2));
    let first = field.race_of(&all).await;
    field.result(&first, &first.start().finish(order("01"))).await.unwrap();
    let (second, called_at) = (field.race_of(&all).await, unix_ms());
    field.restart().await;
    let ask = async |race: &Race| {
        let its = Entry { life: race.roster.first_life(seat(0)).unwrap(), ..entry("") };
        field.copies[1].queue(&race.keys[0], &its).await
    };
    let again = ask(&second).await;
    if unix_ms() < called_at + 10_000 {
        assert_eq!(again.unwrap().unwrap().text, second.call.text);
    }
    assert_eq!(refusal(ask(&first).await), (409, "missed".into()));
    assert!(timeout(Duration::from_secs(5), field.race_of(&all)).await.is_err());
    assert_eq!(field.count("SELECT id FROM races").await, 2);
}

/// Each build is a pool, so some are at either copy.
#[tokio::test]
async fn a_key_that_asks_in_many_pools_at_once_is_called_in_one() {
    for flags in ["", "--outage 60"] {
        let field = Field::open(&format!("--seats 2 --seconds 3600 {flags}")).await;
        let (spoilers, mut asking) = (keys(4), JoinSet::new());
        for (at, spoiler) in spoilers.iter().flat_map(|key| (0..6).map(move |at| (at, key))) {
            for key in [spoiler.clone(), fresh_key()] {
                let its = Entry { build: format!("{at} {}", spoiler.public()), ..entry("") };
                let copy = field.copies[at % 2].clone();
                asking.spawn(async move {
                    while !matches!(copy.queue(&key, &its).await, Ok(Some(_))) {}
                });
            }
        }
        until("a race for each", async || field.count("SELECT id FROM races").await >= 4).await;
        sleep(Duration::from_secs(7)).await;
        assert_eq!(field.count("SELECT id FROM races").await, 4, "{flags}");
    }
}

#[tokio::test]
async fn players_of_places_that_are_at_different_copies_meet_in_the_end() {
    let field = Field::open("--seats 2 --pool-by-place --region a --region b").await;
    let ask = |(near, far): (&str, &str)| {
        let its = Entry { delays: [(near.into(), 5), (far.into(), 20)].into(), ..entry("") };
        let client = skidline_league_client::Client::new(
            http_client(None).unwrap(),
            &field.urls[0],
            field.copies[0].league(),
        );
        let key = fresh_key();
        let mut seeker = skidline_league_client::Seeker::new(&client, &key, its);
        async move {
            loop {
                if let skidline_league_client::Step::Called(call, _) = seeker.step().await.unwrap()
                {
                    return call.text;
                }
            }
        }
    };
    // The limit only turns a hang into a failure.
    let both = JoinSet::from_iter([("a", "b"), ("b", "a")].map(ask)).join_all();
    let calls = timeout(Duration::from_secs(120), both).await.unwrap();
    assert_eq!(BTreeSet::from_iter(calls).len(), 1);
}

/// One seat's copy has a signature that is no good.
#[tokio::test]
async fn copies_that_come_together_are_filed_together_and_a_bad_one_spoils_none() {
    let field = Field::open("").await;
    // On a busy machine they may come far apart.
    for _ in 0..20 {
        let race = field.race().await;
        let mut copies =
            Notary::finish_at_each_seat(&race.roster, race.keys.clone(), order("01234567"));
        copies[0].signatures[0].1 = Default::default();
        let before = field.metric(0, "filings_total").await;
        let hand_in = |(key, copy): (&SecretKey, RaceResult)| {
            let (client, key, id) = (field.copies[0].clone(), key.clone(), race.id().to_owned());
            async move { client.hand_in_result(&key, &id, &copy).await.is_ok() }
        };
        let confirmed =
            JoinSet::from_iter(race.keys.iter().zip(copies).map(hand_in)).join_all().await;
        assert!(confirmed.iter().filter(|&&it| it).count() >= 7);
        let kept: RaceResult =
            field.copies[1].get(&format!("/v1/races/{}/result", race.id())).await.unwrap();
        assert!(kept.verify(&race.roster).is_ok() && kept.signers().len() >= 7);
        if field.metric(0, "filings_total").await == before + 1 {
            return;
        }
    }
    panic!("each is filed by itself");
}

/// One of a duel is never given the call, and the other gives up. The copy that called it has died by then.
#[tokio::test]
async fn any_copy_frees_the_players_of_a_race_that_too_few_were_told_of() {
    let (mut field, all) = (Field::open("--seats 2 --seconds 3600").await, keys(2));
    until_each_knows_the_other(&field).await;
    field.race_without_the_first(&all).await;
    field.until_found("SELECT race FROM handouts WHERE kind = 2").await;
    // As if it were called a minute ago.
    let id = format!("{:011x}", unix_ms() - 60_000);
    let sql = format!(
        "UPDATE races SET id = '{id}'; UPDATE tickets SET race = '{id}'; UPDATE handouts SET race = '{id}'"
    );
    field.sql(&sql).await;
    field.restart().await;
    let its = Entry { gave_up: Some(id), ..entry("") };
    // The limit only turns a hang into a failure.
    let next = timeout(Duration::from_secs(60), ask_on(&field, &all[1], &its)).await;
    next.expect("it waits for the race's likely end").unwrap();
}
