use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use axum::response::Redirect;
use axum::{Json, Router, routing};
use serde_json::{Value, json};
use skidline_league::League;
use skidline_league::trials::Notary;
use skidline_league_client::{Client, Credentials, Entry, Error, Party, PlayerPage, http_client};
use skidline_net::fresh_key;
use skidline_sync::Config;

use crate::field::*;

#[tokio::test]
async fn each_player_is_called_to_one_race_whichever_copy_they_ask() {
    let field = Field::open("").await;
    let rosters = field.call(&keys(64)).await;
    assert_eq!(BTreeSet::from_iter(rosters.iter().map(|it| it.race())).len(), 8);
    let is_whole = |it: &skidline_sync::Roster| it.seats().len() == 8 && it.start_by().is_some();
    assert!(rosters.iter().all(|it| is_whole(it) && it.build() == Some("test")));
}

#[tokio::test]
async fn a_lost_call_is_given_again_and_is_believed_only_from_the_pinned_league() {
    let field = Field::open("--seats 2").await;
    let ([one, other], key, its) = (&field.copies, fresh_key(), entry("Ann"));
    let ask = async |copy: &Client| loop {
        if let Some(call) = copy.queue(&key, &its).await.unwrap() {
            break call;
        }
    };
    let rival = keys(1);
    let (first, _) = tokio::join!(ask(one), field.call(&rival));
    assert_eq!(ask(other).await.text, first.text);
    assert_eq!(refusal(one.leave(&key).await), (409, "called".into()));

    let misled = Client::new(http_client(None).unwrap(), &field.urls[0], fresh_key().public());
    assert!(matches!(misled.open_call(&first, &key.public()), Err(Error::NotTheLeague)));
    assert!(matches!(misled.greet().await, Err(Error::NotTheLeague)));
}

#[tokio::test]
async fn one_who_has_left_the_queue_is_not_called() {
    let (field, leaver) = (Field::open("--seats 2").await, fresh_key());
    assert!(field.copies[0].queue(&leaver, &entry("")).await.unwrap().is_none());
    field.copies[1].leave(&leaver).await.unwrap();
    assert!(field.copies[0].queue(&fresh_key(), &entry("")).await.unwrap().is_none());
    assert_eq!(field.count("SELECT id FROM races").await, 0);
}

/// A paused copy held the request.
#[tokio::test]
async fn nor_is_it_for_a_request_from_before_it_left() {
    let (field, key) = (Field::open("--seats 2").await, fresh_key());
    let (copy, body) = (&field.copies[0], serde_json::to_vec(&entry("")).unwrap());
    let signed = Credentials::sign(&key, &copy.league(), copy.now_ms(), "POST /v1/queue", &body);
    field.copies[0].leave(&key).await.unwrap();
    let request = http_client(None).unwrap().post(format!("{}/v1/queue", field.urls[1]));
    let late = request.header("authorization", signed.to_string()).body(body).send();
    let (rival, its) = (fresh_key(), entry(""));
    let (_, called) = tokio::join!(late, copy.queue(&rival, &its));
    assert!(called.unwrap().is_none());
    assert_eq!(field.count("SELECT id FROM races").await, 0);
    copy.leave(&rival).await.unwrap();
    field.race_of(&[key, rival]).await;
}

/// The same, for a key whose row is still that of its last race. And a request that is older than that race's is no better.
#[tokio::test]
async fn an_old_request_of_one_who_has_raced_is_not_called() {
    let (field, key) = (Field::open("--seats 2").await, fresh_key());
    let (copy, body) = (&field.copies[0], serde_json::to_vec(&entry("")).unwrap());
    let sign = || Credentials::sign(&key, &copy.league(), copy.now_ms(), "POST /v1/queue", &body);
    let older = sign();
    field.race_of(&[key.clone(), fresh_key()]).await;
    field.sql("UPDATE tickets SET race = '0', held_until = 0").await;
    for signed in [older, sign()] {
        let request = http_client(None).unwrap().post(format!("{}/v1/queue", field.urls[0]));
        let late = request.header("authorization", signed.to_string()).body(body.clone()).send();
        let (rival, its) = (fresh_key(), entry(""));
        assert!(tokio::join!(late, copy.queue(&rival, &its)).1.unwrap().is_none());
        copy.leave(&rival).await.unwrap();
        copy.leave(&key).await.unwrap();
    }
}

#[tokio::test]
async fn one_who_is_barred_while_it_waits_is_not_called() {
    let (field, key) = (Field::open("--seats 2").await, fresh_key());
    let race = field.race_of(&[key.clone(), fresh_key()]).await;
    field.result(&race, &race.start().finish(order("01"))).await.unwrap();
    assert!(field.copies[0].queue(&key, &entry("")).await.unwrap().is_none());
    let end = field.copies[0].now_ms() + 3_600_000;
    field.sql(&format!("UPDATE players SET barred_until = {end}")).await;
    let (rivals, its) = (keys(2), entry(""));
    // However slow this machine is, its ticket has not lapsed when the rival comes.
    let asks_on = async {
        loop {
            match field.copies[0].queue(&key, &its).await {
                Ok(None) => {}
                answer => return refusal(answer),
            }
        }
    };
    let rival = async { field.copies[0].queue(&rivals[0], &entry("")).await.unwrap() };
    let (refused, called) = tokio::join!(asks_on, rival);
    assert!(called.is_none() && refused == (403, "barred".into()));
    assert_eq!(field.count("SELECT id FROM races").await, 1);
    // Or that life could be called in the place of its next.
    field.copies[0].leave(&rivals[0]).await.unwrap();
    field.race_of(&rivals).await;
}

#[tokio::test]
async fn the_ticket_of_a_process_that_dies_in_the_queue_lapses_at_once() {
    let field = Field::open("--seats 2").await;
    // On a busy machine the league may have answered before it dies, and can't then know.
    for _ in 0..20 {
        let (copy, key) = (field.copies[0].clone(), fresh_key());
        let (entry, began) =
            (Entry { build: key.public().to_string(), ..entry("") }, copy.now_ms());
        let process = tokio::spawn(async move { while copy.queue(&key, &entry).await.is_ok() {} });
        field.until_waiting(1).await;
        process.abort();
        let now = || field.copies[0].now_ms();
        field.until_waiting(0).await;
        // By itself, a ticket lasts for 5 s.
        if now() < began + 4900 {
            return;
        }
    }
    panic!("it may be called until its time is up");
}

#[tokio::test]
async fn the_studios_accounts_admit_name_and_ban() {
    let accounts = async |Json(asked): Json<Value>| match asked["token"].as_str() {
        Some("good") => (StatusCode::OK, Json(json!({ "name": "Verified Ann" }))),
        Some("down") => (StatusCode::BAD_GATEWAY, Json(json!({}))),
        _ => (StatusCode::FORBIDDEN, Json(json!({ "reason": "banned for ramming" }))),
    };
    let url = pose(Router::new().route("/", routing::post(accounts))).await;
    let field = Field::open(&format!("--seats 2 --accounts {url}")).await;
    let (copy, [ann, bob]) = (&field.copies[0], [(); 2].map(|()| fresh_key()));
    let with = |token: &str| Entry { token: Some(token.into()), ..entry("Impostor") };
    let banned = copy.queue(&ann, &with("bad")).await.unwrap_err();
    assert!(banned.is("not_admitted") && banned.to_string().contains("ramming"));
    assert_eq!(refusal(copy.queue(&ann, &with("down")).await), (503, "unavailable".into()));
    let ask = async |key, entry: Entry| loop {
        if let Some(call) = copy.queue(key, &entry).await.unwrap() {
            break call;
        }
    };
    let (call, _) = tokio::join!(ask(&ann, with("good")), ask(&bob, with("good")));
    assert_eq!(copy.open_call(&call, &ann.public()).unwrap().entrants[0].name, "Verified Ann");
}

#[tokio::test]
async fn a_copy_with_another_key_will_not_serve_the_database() {
    let (field, folder) = (Field::open("").await, tempfile::tempdir().unwrap());
    let mut settings = field.settings.clone();
    settings.key = Some(folder.path().join("other.key"));
    skidline_net::create_key(settings.key.as_ref().unwrap()).unwrap();
    assert!(
        League::open(settings).await.is_err_and(|error| format!("{error:#}").contains("--key"))
    );
}

/// Each names a build of its own. The matcher's own tests have 10,000.
#[tokio::test]
async fn old_tickets_that_match_nobody_do_not_keep_the_rest_from_racing() {
    let field = Field::open("--seats 2").await;
    let wait = |key: skidline_sync::SecretKey| {
        let (copy, its) =
            (field.copies[0].clone(), Entry { build: key.public().to_string(), ..entry("") });
        async move { while copy.queue(&key, &its).await.is_ok() {} }
    };
    let _crowd = tokio::task::JoinSet::from_iter(keys(50).into_iter().map(wait));
    field.until_waiting(50).await;
    // The limit only turns a hang into a failure.
    let race = tokio::time::timeout(Duration::from_secs(60), field.race()).await;
    assert!(race.is_ok(), "no race is made");
}

/// Many gateways answer a bad token so.
#[tokio::test]
async fn a_redirect_from_the_accounts_admits_nobody() {
    for redirect in [Redirect::to, Redirect::temporary, Redirect::permanent] {
        let accounts = Router::new()
            .route("/", routing::post(async move || redirect("/login")))
            .route("/login", routing::any(async || "<h1>Please sign in</h1>"));
        let field = Field::open(&format!("--accounts {}", pose(accounts).await)).await;
        let answer = field.copies[0].queue(&fresh_key(), &entry("Admin")).await;
        assert_eq!(refusal(answer), (503, "unavailable".into()));
    }
}

#[tokio::test]
async fn an_old_call_does_not_pass_for_a_new_one() {
    let field = Field::open("--seats 2").await;
    let race = field.race().await;
    let on_the_path = field.answered_with(race.call.clone()).await;
    let answer = on_the_path.queue(&race.keys[0], &entry("Ann")).await;
    assert!(matches!(answer, Err(Error::NotTheLeague)), "{answer:?}");
}

#[tokio::test]
async fn a_key_is_not_called_again_while_its_race_is_starting() {
    let field = Field::open("--seats 2").await;
    let race = field.race().await;
    // However slow this machine is.
    field.sql("UPDATE tickets SET held_until = 2 * held_until WHERE held_until > 0").await;
    let (spoiler, rival, its) = (&race.keys[0], fresh_key(), entry(""));
    let (one, other) = (&field.copies[0], &field.copies[1]);
    let answers = tokio::join!(one.queue(spoiler, &its), other.queue(&rival, &its));
    assert!(matches!(answers, (Ok(None), Ok(None))), "{answers:?}");
    assert_eq!(field.count("SELECT id FROM races").await, 1);

    field.result(&race, &race.start().finish(order("01"))).await.unwrap();
    // The rival comes back with a new life. Its old ticket could be matched first, and it would wait out that race.
    other.leave(&rival).await.unwrap();
    field.race_of(&[spoiler.clone(), rival]).await;
}

/// Its player is cut off for as long as a call is kept, and the race's hold is over.
#[tokio::test]
async fn a_life_is_not_called_again_by_the_copy_that_has_called_it() {
    let field = Field::open("--seats 2 --seconds 1").await;
    let race = field.race().await;
    let life = race.roster.first_life(seat(0)).unwrap();
    tokio::time::sleep(Duration::from_secs(21)).await;
    let again = field.copies[0].queue(&race.keys[0], &Entry { life, ..entry("") }).await;
    assert_eq!(refusal(again), (409, "missed".into()));
    field.race_of(&race.keys).await;
}

/// The league is down from the call until it is too late to start.
#[tokio::test]
async fn one_life_is_never_in_two_rosters() {
    let mut field = Field::open("--seats 2").await;
    let race = field.race().await;
    let life = race.roster.first_life(seat(0)).unwrap();
    field.sql("UPDATE tickets SET race = '0', held_until = 0, expires = expires - 60000").await;
    field.restart().await;
    tokio::time::sleep(Duration::from_secs(3)).await;
    let again = field.copies[0].queue(&race.keys[0], &Entry { life, ..entry("") }).await;
    assert_eq!(refusal(again), (409, "missed".into()));
    field.race_of(&race.keys).await;
}

/// A start can be ruled until `start_by`, and a seat that is cut off just then has its whole window.
#[tokio::test]
async fn a_race_is_not_called_off_while_a_seat_could_still_come_back_to_it() {
    let field = Field::open("--seats 2").await;
    let (race, copy) = (field.race().await, &field.copies[0]);
    let call = copy.open_call(&race.call, &race.keys[0].public()).unwrap();
    let (began, began_ms) = (Instant::now(), copy.now_ms());
    let waits = copy.by_own_clock(&call).unwrap().1 - began;
    let after_the_start_ms =
        began_ms + waits.as_millis() as i64 - race.roster.start_by().unwrap() as i64 * 1000;
    assert!(after_the_start_ms > Config::default().rejoin_window.as_millis() as i64);
}

/// The call may be made at once, and its `start_by` is 9 s later.
#[tokio::test]
async fn a_request_that_hangs_is_made_again_and_one_that_is_slow_is_not_given_up() {
    let (hung, waits) = ((3600, StatusCode::ACCEPTED), (0, StatusCode::ACCEPTED));
    let (slow, fails) = ((6, StatusCode::ACCEPTED), (0, StatusCode::BAD_GATEWAY));
    for answers in [[hung, waits, hung], [slow, hung, hung], [hung, fails, waits]] {
        let asked = Arc::new(AtomicUsize::new(0));
        let answer = async move || {
            let (delay, status) = answers[asked.fetch_add(1, Ordering::Relaxed)];
            tokio::time::sleep(Duration::from_secs(delay)).await;
            status
        };
        let url = pose(Router::new().fallback(answer)).await;
        let client = Client::new(http_client(None).unwrap(), &url, fresh_key().public());
        assert!(client.queue(&fresh_key(), &entry("")).await.unwrap().is_none());
    }
}

#[tokio::test]
async fn a_key_is_not_called_again_while_its_race_runs() {
    let field = Field::open("--seats 2 --seconds 3600").await;
    let race = field.race().await;
    let pass = |ms: u32| {
        format!("UPDATE tickets SET held_until = held_until - {ms}, expires = expires - {ms}")
    };
    field.sql(&pass(3_700_000)).await;
    let ([one, other], its) = (&field.copies, entry(""));
    let answers = tokio::join!(one.queue(&race.keys[0], &its), other.queue(&race.keys[1], &its));
    assert!(matches!(answers, (Ok(None), Ok(None))), "{answers:?}");
    assert_eq!(field.count("SELECT id FROM races").await, 1);

    // A race that was called off never has a result.
    field.sql(&pass(700_000)).await;
    field.race_of(&race.keys).await;
}

#[tokio::test]
async fn a_refusal_is_not_hidden_by_a_request_that_hangs() {
    let asked = Arc::new(AtomicUsize::new(0));
    let answer = async move || {
        if asked.fetch_add(1, Ordering::Relaxed) == 0 {
            std::future::pending::<()>().await;
        }
        (StatusCode::CONFLICT, Json(json!({ "error": "missed", "message": "" })))
    };
    let url = pose(Router::new().fallback(answer)).await;
    let client = Client::new(http_client(None).unwrap(), &url, fresh_key().public());
    assert_eq!(refusal(client.queue(&fresh_key(), &entry("")).await), (409, "missed".into()));
}

/// As when the copy that it waits at is paused, and it has no other to ask.
#[tokio::test]
async fn a_player_who_was_never_given_its_call_is_not_barred() {
    let (field, all) = (Field::open("--fewest 8").await, keys(8));
    let Race { roster, keys: seated, .. } = field.race_without_the_first(&all).await;
    let untold = roster.seat_of(&all[0].public()).unwrap();
    let result =
        Notary::start(&roster, seated, roster.seats().without(untold)).finish(order("01234567"));
    field.copies[0].hand_in_result(&all[1], roster.race(), &result).await.unwrap();
    let page: PlayerPage =
        field.copies[0].get(&format!("/v1/players/{}", all[0].public())).await.unwrap();
    assert_eq!(page.standing.barred_until, 0, "it is barred for the league's fault");
}

/// An overloaded league gets to its second request only after `start_by`, and the rest have raced without it.
#[tokio::test]
async fn a_player_whose_call_comes_too_late_is_neither_barred_nor_rated() {
    let (field, all) = (Field::open("--seats 3").await, keys(3));
    let race = field.race_without_the_first(&all).await;
    let late = race.roster.seat_of(&all[0].public()).unwrap();
    tokio::time::sleep(Duration::from_secs(9)).await;
    let its = Entry { life: race.roster.first_life(late).unwrap(), ..entry("") };
    // On a busy machine the call may be gone by then.
    while field.copies[0].queue(&all[0], &its).await.is_ok_and(|it| it.is_none()) {}
    // Long enough for a note of that to be saved.
    tokio::time::sleep(Duration::from_secs(1)).await;
    let without = Notary::start(&race.roster, race.keys.clone(), race.roster.seats().without(late));
    field.result(&race, &without.finish(order("012"))).await.unwrap();
    let it = field.standings(&race).await.remove(late.index());
    assert_eq!((it.barred_until, it.races, it.rating), (0, 0, 25.0));
}

/// Seven keys at one address need never come. They are too few for a race of their own.
#[tokio::test]
async fn one_address_cannot_keep_the_race_of_strangers_from_starting() {
    let field = Field::open("--behind-proxy").await;
    let called = field.call_from(&[1, 1, 1, 1, 1, 1, 1, 2, 3, 4, 5, 6]).await;
    assert_eq!(called.iter().filter(|&&it| it == 1).count(), 3, "{called:?}");
}

#[tokio::test]
async fn a_key_that_is_still_in_a_race_asks_no_more_often_than_any_and_enters_once_that_is_over() {
    let field = Field::open("--seats 2 --seconds 3600").await;
    let (race, its, began) = (field.race().await, entry(""), Instant::now());
    let ask = || field.copies[0].queue(&race.keys[0], &its);
    assert!(ask().await.unwrap().is_none() && began.elapsed() >= Duration::from_millis(2900));

    // On a busy machine the result may come after a request's last try.
    for _ in 0..20 {
        let end_the_race = async {
            tokio::time::sleep(Duration::from_millis(400)).await;
            field.sql("UPDATE tickets SET held_until = 0").await;
        };
        tokio::join!(ask(), end_the_race).0.unwrap();
        if field.waiting().await == 1 {
            return;
        }
        field.sql("UPDATE tickets SET held_until = 9e15").await;
    }
    panic!("it enters only with its next request");
}

#[tokio::test]
async fn players_who_hide_behind_different_relays_are_not_matched() {
    let (field, keys) = (Field::open("--seats 2").await, keys(3));
    let behind = |relay: &str| Entry { only_via: Some(relay.into()), ..entry("") };
    let ask = async |at: usize, entry: Entry| loop {
        if let Some(call) = field.copies[0].queue(&keys[at], &entry).await.unwrap() {
            break field.copies[0].open_call(&call, &keys[at].public()).unwrap().roster;
        }
    };
    let latecomer = async {
        field.until_waiting(2).await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        ask(2, behind("one")).await
    };
    tokio::select! {
        roster = ask(1, behind("another")) => panic!("it is called to {roster:?}"),
        (first, last) = async { tokio::join!(ask(0, behind("one")), latecomer) } => assert_eq!(first.race(), last.race()),
    }
}

/// A paused copy held the request.
#[tokio::test]
async fn one_who_has_raced_is_not_entered_by_a_request_from_before_it_left() {
    let field = Field::open("--seats 2").await;
    let (race, copy) = (field.race().await, &field.copies[0]);
    field.sql("UPDATE tickets SET race = '0', held_until = 0").await;
    let (key, body) = (&race.keys[0], serde_json::to_vec(&entry("")).unwrap());
    let signed = Credentials::sign(key, &copy.league(), copy.now_ms(), "POST /v1/queue", &body);
    copy.leave(key).await.unwrap();
    let request = http_client(None).unwrap().post(format!("{}/v1/queue", field.urls[1]));
    request.header("authorization", signed.to_string()).body(body).send().await.unwrap();
    assert_eq!(field.waiting().await, 0);
    field.race_of(&race.keys).await;
}

#[tokio::test]
async fn a_life_is_not_called_again_after_a_later_one_has_raced() {
    let (field, keys) = (Field::open("--seats 2 --seconds 1").await, keys(2));
    let (first, _) = (field.race_of(&keys).await, field.race_of(&keys).await);
    let again = Entry { life: first.roster.first_life(seat(0)).unwrap(), ..entry("") };
    assert_eq!(
        refusal(field.copies[0].queue(&first.keys[0], &again).await),
        (409, "missed".into())
    );
}

/// Its line is cut as it waits, so it never asks again.
#[tokio::test]
async fn nobody_is_barred_for_a_call_that_was_made_after_its_last_request() {
    let (field, all) = (Field::open("--seats 3").await, keys(3));
    let Race { roster, keys: seated, .. } = field.race_without_the_first(&all).await;
    let cut_off = roster.seat_of(&all[0].public()).unwrap();
    field.until_found("SELECT race FROM handouts").await;
    let result =
        Notary::start(&roster, seated, roster.seats().without(cut_off)).finish(order("012"));
    field.copies[0].hand_in_result(&all[1], roster.race(), &result).await.unwrap();
    assert_eq!(field.count("SELECT key FROM players WHERE barred_until > 0").await, 0);
}

/// The accounts are asked just before the ticket is saved. They lock its table, and the player hangs up meanwhile.
#[tokio::test]
async fn a_ticket_lapses_if_its_player_hangs_up_while_it_is_being_saved() {
    let (asked, mut askings) = tokio::sync::mpsc::unbounded_channel();
    let accounts = async move || {
        let (answer, wait) = tokio::sync::oneshot::channel::<()>();
        asked.send(answer).unwrap();
        _ = wait.await;
        Json(json!({}))
    };
    let field =
        Field::open(&format!("--accounts {}", pose(Router::new().fallback(accounts)).await)).await;
    let a_moment = || tokio::time::sleep(Duration::from_millis(300));
    // On a busy machine its time may be up anyway.
    for _ in 0..10 {
        let (copy, now) = (field.copies[0].clone(), || field.copies[0].now_ms());
        let (began, pool) = (now(), field.pool().await);
        let process = tokio::spawn(async move { copy.queue(&fresh_key(), &entry("")).await });
        let answer = askings.recv().await;
        let is_sqlite = field.settings.database.is_none();
        let lock = if is_sqlite { "BEGIN IMMEDIATE" } else { "BEGIN; LOCK TABLE tickets" };
        let lock = pool.begin_with(lock).await.unwrap();
        drop(answer);
        a_moment().await;
        process.abort();
        a_moment().await;
        lock.commit().await.unwrap();
        a_moment().await;
        field.until_waiting(0).await;
        if now() < began + 4900 {
            return;
        }
    }
    panic!("it may be called until its time is up");
}

/// One has raced, and one has left the queue, while the league's clock was an hour ahead.
#[tokio::test]
async fn a_clock_that_is_set_back_keeps_nobody_out_of_the_queue() {
    tokio::join!(set_the_clock_back(false), set_the_clock_back(true));
}

async fn set_the_clock_back(restarts: bool) {
    let (mut field, leaver) = (Field::open("--seats 2").await, fresh_key());
    let race = field.race().await;
    field.result(&race, &race.start().finish(order("01"))).await.unwrap();
    field.copies[0].leave(&leaver).await.unwrap();
    let ahead = ["signed_at", "held_until", "expires"].map(|it| format!("{it} = {it} + 3600000"));
    field.sql(&format!("UPDATE tickets SET {}", ahead.join(", "))).await;
    if restarts {
        field.restart().await;
    }
    let keys = [race.keys[0].clone(), leaver];
    // The limit only turns a hang into a failure.
    let next = tokio::time::timeout(Duration::from_secs(60), field.race_of(&keys)).await;
    assert!(next.is_ok(), "they are shut out for an hour");
}

#[tokio::test]
async fn a_party_is_called_together_whichever_copies_it_asks() {
    let (field, friends) = (Field::open("").await, keys(3));
    let of = |size| Entry { party: Some(Party { code: "ours".into(), size }), ..entry("") };
    assert_eq!(
        refusal(field.copies[0].queue(&friends[0], &of(4)).await),
        (403, "party_size".into())
    );
    let ask = async |at: usize| {
        let (copy, its) = (&field.copies[at % 2], of(3));
        loop {
            if let Some(call) = copy.queue(&friends[at], &its).await.unwrap() {
                break call.text;
            }
        }
    };
    // Eight strangers race while the third is still to come.
    let the_rest = async {
        field.until_waiting(2).await;
        let race = tokio::time::timeout(Duration::from_secs(60), field.race()).await;
        assert!(race.is_ok(), "two of the party have taken their seats");
        let strangers = keys(5);
        tokio::join!(ask(2), field.call(&strangers)).0
    };
    let calls = tokio::join!(ask(0), ask(1), the_rest);
    assert!(calls.0 == calls.1 && calls.1 == calls.2);
}
