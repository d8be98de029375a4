//! What rides on a request for a race, and what the operator sees of races.

use std::time::Duration;

use axum::Router;
use axum::http::Uri;
use axum::response::Redirect;
use axum::routing::get;
use serde_json::json;
use skidline_league::trials::Notary;
use skidline_league::{League, Switch};
use skidline_league_client::{
    BlockingClient, CHECK_EVERY, Client, Credentials, Entry, Error, ICE, MOST_RECEIPTS, PaperKind,
    RECENT, Receipt, Receipts, Signed, http_client, unix_ms,
};
use skidline_net::{DataFolder, fresh_key, read_key};
use skidline_sync::{Config, Finality, RaceResult, Roster, SecretKey, Summary};
use tokio::task::JoinSet;

use crate::field::*;

struct Member {
    key: SecretKey,
    client: Client,
    receipts: Receipts<String>,
}

fn member(field: &Field, key: SecretKey) -> Member {
    let http = http_client(None).unwrap();
    let client = Client::new(http.clone(), &field.urls[0], field.copies[0].league()).courier(http);
    Member { key, client, receipts: Receipts::default() }
}

async fn queue(
    Member { key, client, .. }: &Member,
    entry: &Entry,
) -> (Roster, skidline_league_client::Signed) {
    loop {
        if let Some(call) = client.queue(key, entry).await.unwrap() {
            return (client.open_call(&call, &key.public()).unwrap().roster, call);
        }
    }
}

/// Each hands in the result of the `last` race, and queues at once.
async fn next_race(members: &mut Vec<Member>, last: Option<&Race>, its: &Entry) -> Race {
    let file = |it: &Race| it.start().finish(it.roster.seats().iter().collect()).to_json();
    let paper = last.map(|it| (it.id().to_owned(), file(it).into_bytes()));
    let play = |mut member: Member| {
        let (paper, its) = (paper.clone(), Entry { life: entry("").life, ..its.clone() });
        async move {
            let Member { key, client, receipts } = &mut member;
            assert!(receipts.check_if_due(client, key).await.unwrap().is_empty());
            let hand_in = async {
                let (race, file) = paper?;
                Some(
                    member
                        .client
                        .hand_in(&member.key, &race, PaperKind::Result, file)
                        .await
                        .unwrap(),
                )
            };
            let (receipt, called) = tokio::join!(biased; hand_in, queue(&member, &its));
            receipt.into_iter().for_each(|(it, signed)| member.receipts.keep(it.race, signed));
            (member, called)
        }
    };
    let mut all = JoinSet::from_iter(members.drain(..).map(play)).join_all().await;
    let (roster, call) = all[0].1.clone();
    all.sort_by_key(|it| roster.seat_of(&it.0.key.public()).unwrap());
    members.extend(all.into_iter().map(|it| it.0));
    Race { roster, call, keys: members.iter().map(|it| it.key.clone()).collect() }
}

fn members(field: &Field) -> Vec<Member> {
    keys(field.settings.seats.into()).into_iter().map(|it| member(field, it)).collect()
}

async fn metrics(field: &Field) -> String {
    let answer = http_client(None).unwrap().get(format!("{}/metrics", field.urls[0])).send().await;
    answer.unwrap().text().await.unwrap()
}

/// The sum of the first copy's series that begin so.
async fn sum(field: &Field, start: &str) -> f64 {
    let value = |line: &str| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap();
    metrics(field).await.lines().filter(|it| it.starts_with(start)).map(value).sum()
}

async fn requests(field: &Field, route: &str) -> f64 {
    sum(field, &format!("league_requests_total{{route=\"/v1/{route}")).await
}

/// The limit only turns a hang into a failure.
async fn until(is_so: impl AsyncFn() -> bool) {
    let waiting = async {
        while !is_so().await {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), waiting).await.unwrap();
}

async fn switch(field: &Field, name: &str, close: Option<&str>, open: bool) {
    let switch = Switch { name: Some(name.into()), close: close.map(String::from), open };
    League::open_existing(field.settings.clone()).await.unwrap().switch(switch).await.unwrap();
}

/// Each signature may convict the signer of a second result.
#[tokio::test]
async fn a_copy_that_rides_gets_its_receipt_only_once_its_own_signatures_and_votes_are_kept() {
    let field = Field::open("--seats 4").await;
    let race = field.race().await;
    for (signers, round, due) in [("012", 0, (3, 1)), ("123", 0, (4, 1)), ("012", 1, (4, 2))] {
        let mut notary = race.start();
        (notary.signers, notary.round) = (seats(signers), round);
        field.by_errand(&race, &notary.finish(order("0123"))).await.unwrap();
        let papers = field.papers(&race).await;
        assert_eq!((papers[0]["signatures"].as_object().unwrap().len(), papers.len()), due);
    }
}

/// They are the load's.
#[tokio::test]
async fn each_seat_has_a_copy_of_its_own_and_all_their_signatures_are_kept() {
    let field = Field::open("--seats 8").await;
    let race = field.race().await;
    let copies = Notary::finish_at_each_seat(&race.roster, race.keys.clone(), order("01234567"));
    for (seat, copy) in race.roster.seats().iter().zip(&copies) {
        let rulings = copy.log.iter().map(|it| it.signers());
        assert!(rulings.chain([copy.signers()]).all(|it| it.len() == 5 && it.contains(seat)));
        field.by_errand(&race, copy).await.unwrap();
    }
    let path = format!("/v1/races/{}/result", race.id());
    let kept: RaceResult = field.copies[0].get(&path).await.unwrap();
    let rulings = kept.log.iter().map(|it| it.signers());
    assert!(rulings.chain([kept.signers()]).all(|it| it == race.roster.seats()));
}

#[tokio::test]
async fn a_full_batch_of_receipts_in_doubt_is_soon_followed_by_the_next() {
    let field = Field::open("--seats 2").await;
    let (race, league) =
        (field.race().await, read_key(&field.settings.data.join("league.key")).unwrap());
    let receipt = field.result(&race, &race.start().finish(order("01"))).await.unwrap();
    let old = Signed::seal(&league, &Receipt { folio: None, ..receipt });
    let mut receipts = Receipts::default();
    (0..=MOST_RECEIPTS).for_each(|at| receipts.keep(at, old.clone()));
    let doubted = receipts.check_if_due(&field.copies[0], &race.keys[0]).await.unwrap();
    assert_eq!(doubted.len(), MOST_RECEIPTS);
    assert!(receipts.due() <= std::time::Instant::now() + CHECK_EVERY / 10);
    tokio::time::sleep_until(receipts.due().into()).await;
    assert_eq!(receipts.check_if_due(&field.copies[0], &race.keys[0]).await.unwrap().len(), 1);
}

#[tokio::test]
async fn races_of_two_to_twelve_count_and_no_receipt_waits_for_an_entry() {
    let trial = |seats: usize| async move {
        let field = Field::open(&format!("--seats {seats}")).await;
        let mut members = members(&field);
        let first = next_race(&mut members, None, &entry("")).await;
        members.iter().for_each(|it| it.client.report(first.id(), Summary::default()));
        let file = first.start().finish(first.roster.seats().iter().collect()).to_json();
        let again = |(at, Member { key, client, .. }): (usize, Member)| {
            let (race, file) = (first.id().to_owned(), file.clone().into_bytes());
            async move {
                let alone = Entry { build: at.to_string(), ..entry("") };
                let hand_in = client.hand_in(&key, &race, PaperKind::Result, file);
                tokio::try_join!(biased; hand_in, client.queue(&key, &alone)).unwrap();
            }
        };
        JoinSet::from_iter(members.into_iter().enumerate().map(again)).join_all().await;
        let places = Vec::from_iter(field.placings(&first).await.iter().filter_map(|it| it.place));
        assert_eq!(places, Vec::from_iter(1..=seats as i64));
        assert_eq!(sum(&field, "league_summaries_total").await, seats as f64);
        assert_eq!(requests(&field, "races/{race}/result").await, seats as f64);
    };
    tokio::join!(trial(2), trial(9), trial(12));
}

#[tokio::test]
async fn a_loss_is_found_by_the_check_that_rides_on_an_entry() {
    let field = Field::open("--seats 2").await;
    let mut members = members(&field);
    let first = next_race(&mut members, None, &entry("")).await;
    next_race(&mut members, Some(&first), &entry("")).await;
    let Member { key, client, receipts } = &mut members[1];
    for is_lost in [false, true] {
        assert!(receipts.check_if_due(client, key).await.unwrap().is_empty());
        if is_lost {
            field.sql("DELETE FROM books; DELETE FROM papers").await;
        }
        client.queue(key, &entry("")).await.unwrap();
        let before = requests(&field, "books").await;
        let doubted = receipts.check_if_due(client, key).await.unwrap();
        let lost = Vec::from_iter(doubted.iter().filter(|it| it.is_lost).map(|it| &*it.paper));
        assert_eq!(lost, Vec::from_iter(is_lost.then(|| first.id())));
        assert_eq!(requests(&field, "books").await > before, is_lost);
    }
}

/// The second seat of a race that has run for 30 s, with that race and the one whose receipt it has.
async fn well_into_a_race(field: &Field) -> (Member, Race, Race) {
    let mut members = members(field);
    let last = next_race(&mut members, None, &entry("")).await;
    let race = next_race(&mut members, Some(&last), &entry("")).await;
    let mut it = members.remove(1);
    assert!(it.receipts.check_if_due(&it.client, &it.key).await.unwrap().is_empty());
    tokio::time::sleep(CHECK_EVERY).await;
    (it, race, last)
}

#[tokio::test]
async fn a_player_who_is_in_a_race_finds_a_loss_within_30_s() {
    let field = Field::open("--seats 2 --seconds 600").await;
    let (Member { key, client, mut receipts }, _, last) = well_into_a_race(&field).await;
    field.sql("DELETE FROM books; DELETE FROM papers").await;
    // The league closes the idle connection at just this time.
    let client = client.courier(http_client(None).unwrap());
    let doubted = receipts.check_if_due(&client, &key).await.unwrap();
    let lost = Vec::from_iter(doubted.iter().filter(|it| it.is_lost).map(|it| &*it.paper));
    assert_eq!(lost, [last.id()]);
}

/// What a proxy has kept says that all is well, though the paper has been lost since.
#[tokio::test]
async fn the_check_after_an_answer_that_may_be_old_is_that_much_sooner() {
    let field = Field::open("--seats 2 --seconds 600").await;
    let (Member { key, mut receipts, .. }, ..) = well_into_a_race(&field).await;
    let sql = sqlx::query_as::<_, (String, i64)>("SELECT book, number FROM books");
    let books = sql.fetch_all(&field.pool().await).await.unwrap();
    let folios = Vec::from_iter(books.iter().map(|it| json!({"book": it.0, "number": it.1})));
    let proxy = field.answered_with(json!({"folios": folios})).await;
    assert!(receipts.check_if_due(&proxy, &key).await.unwrap().is_empty());
    assert!(receipts.due() <= std::time::Instant::now() + CHECK_EVERY - RECENT);
}

#[tokio::test]
async fn an_answer_from_before_a_receipt_puts_it_in_no_doubt() {
    let field = Field::open("--seats 2 --seconds 600").await;
    let (Member { key, client, mut receipts }, ..) = well_into_a_race(&field).await;
    let league = field.urls[0].clone();
    let pass_on = async move |uri: Uri| Redirect::temporary(&format!("{league}{uri}"));
    let kept = Router::new().route("/v1/recent-books/{books}", get(async || r#"{"folios": []}"#));
    let http = reqwest::Client::builder().tls_certs_only([]).build().unwrap();
    let proxy = Client::new(http, &pose(kept.fallback(pass_on)).await, client.league());
    let before = requests(&field, "books").await;
    assert!(receipts.check_if_due(&proxy, &key).await.unwrap().is_empty());
    assert_eq!(requests(&field, "books").await, before + 1.0);
}

#[tokio::test]
async fn an_errand_of_the_wrong_form_costs_neither_the_race_nor_another_errand() {
    let field = Field::open("--seats 2").await;
    let enter = async |errands: &str| {
        let (key, entry) = (fresh_key(), json!(entry("")).to_string());
        let body = format!(r#"{{"errands": {errands}, {}"#, &entry[1..]);
        loop {
            let league = field.copies[0].league();
            let by = Credentials::sign(&key, &league, unix_ms(), "POST /v1/queue", body.as_bytes());
            let request = http_client(None).unwrap().post(format!("{}/v1/queue", field.urls[0]));
            let request = request.header("authorization", by.to_string()).body(body.clone());
            let answer = request.send().await.unwrap();
            if answer.status() != 202 {
                assert_eq!(answer.status(), 200, "{errands}");
                let text = answer.text().await.unwrap();
                assert_eq!(text.contains(r#""about":{"#), errands.contains("true"), "{errands}");
                return;
            }
        }
    };
    for errands in [
        r#"{"greets": true, "report": {"race": "1", "summary": {"frames": -1}}}"#,
        r#"{"greets": true, "report": {"race": "1", "summary": {"ending": "of_a_later_release"}}}"#,
        r#"{"greets": true, "report": {"race": "1", "summary": {"lag_ms": 1e999}}}"#,
        r#"{"greets": true, "result": 7, "books": ["no hex"]}"#,
        r#"{"greets": "yes"}"#,
        "null",
    ] {
        tokio::join!(enter(errands), enter(errands));
    }
}

#[tokio::test]
async fn a_player_who_queues_no_more_still_hands_in_and_reports_and_is_told_of_a_bad_result() {
    let field = Field::open("--seats 4").await;
    let mut members = members(&field);
    let race = next_race(&mut members, None, &entry("")).await;
    let file = race.start().finish(order("0123")).to_json();
    let hand_in = async |Member { key, client, .. }: &Member, file: &str| {
        client.report(race.id(), Summary::default());
        client.hand_in(key, race.id(), PaperKind::Result, file.into()).await
    };
    members[1..3].iter().for_each(|it| it.client.stop_waiting());
    let mut too_few = race.start();
    too_few.signers = seats("1");
    let forged = too_few.finish(order("1023")).to_json();
    assert_eq!(refusal(hand_in(&members[1], &forged).await), (422, "invalid".into()));
    hand_in(&members[2], &file).await.unwrap();
    // This one only looks at the result.
    hand_in(&members[3], &file).await.unwrap();
    assert_eq!(field.places(&race).await, "1234");
    members[0].client.report(race.id(), Summary::default());
    for Member { key, client, receipts } in &mut members {
        client.stop_waiting();
        receipts.check_if_due(client, key).await.unwrap();
    }
    let never_began =
        r#"league_summaries_total{build="other",region="other",ending="never_began"}"#;
    assert_eq!((sum(&field, never_began).await, requests(&field, "errands").await), (4.0, 4.0));
}

#[tokio::test]
async fn a_report_counts_once_and_only_from_a_seat_and_no_stranger_makes_a_label() {
    let field = Field::open("--seats 2 --region eu").await;
    switch(&field, "v\"2", None, false).await;
    until(async || metrics(&field).await.contains("league_build_closed{")).await;
    let summary = json!({"ending": "removed", "frames": 90, "stalled_frames": 10, "desyncs": 1, "freezes": u32::MAX, "phases": {"queue_ms": u32::MAX, "starting_ms": 250}});
    let summary: Summary = serde_json::from_value(summary).unwrap();
    for (build, region) in [("v\"2", "eu"), ("made-up", "made-up")] {
        let its = Entry { build: build.into(), region: Some(region.into()), ..entry("") };
        let mut members = members(&field);
        let race = next_race(&mut members, None, &its).await;
        for Member { key, client, .. } in [&members[0], &members[0], &member(&field, fresh_key())] {
            client.report(race.id(), summary);
            client.run_errands(key).await.unwrap();
        }
        assert!(field.placings(&race).await.is_empty());
    }
    for labels in [r#"{build="v\"2",region="eu""#, r#"{build="other",region="other""#] {
        for (name, value) in [
            ("seats_total", 2.0),
            ("summaries_total", 1.0),
            ("race_desyncs_total", 1.0),
            ("race_freezes_total", 10.0),
            ("race_stall_ratio_sum", 0.1),
            ("race_phase_seconds_sum", 60.25),
        ] {
            assert_eq!(
                sum(&field, &format!("league_{name}{labels}")).await,
                value,
                "{name}{labels}"
            );
        }
    }
    assert!(!metrics(&field).await.contains("made-up"));
}

#[tokio::test]
async fn a_blocking_client_sends_its_report_as_it_hands_in() {
    let field = Field::open("--seats 2").await;
    let (race, url, league) = (field.race().await, field.urls[0].clone(), field.copies[0].league());
    let play = move || {
        let client = BlockingClient::connect(&url, league, race.keys[0].clone()).unwrap();
        client.report(race.id(), Summary::default());
        client.hand_in(race.id(), &DataFolder::new(tempfile::tempdir().unwrap().path())).unwrap();
    };
    tokio::task::spawn_blocking(play).await.unwrap();
    assert_eq!(sum(&field, "league_summaries_total").await, 1.0);
}

#[tokio::test]
async fn entries_show_which_relay_does_not_answer() {
    let relays = "--relay a=turn:127.0.0.1:1 --relay b=turn:127.0.0.1:2 --relay-secret s";
    let field = Field::open(&format!("{relays} --introducer http://127.0.0.1:3")).await;
    let its = Entry { delays: [("a".into(), 9)].into(), only_via: Some(ICE.into()), ..entry("") };
    field.copies[0].queue(&fresh_key(), &its).await.unwrap();
    let all = metrics(&field).await;
    let has =
        |relay, answered| all.contains(&format!(r#"{{relay="{relay}",answered="{answered}"}}"#));
    assert!(has("a", true) && has("b", false) && !has("a", false) && !has("b", true), "{all}");
}

#[tokio::test]
async fn one_switch_closes_a_builds_queue_at_every_copy_and_its_races_still_count() {
    let field = Field::open("--seats 2").await;
    let race = field.race().await;
    switch(&field, "test", Some("get 1.1"), false).await;
    // Naming it again does not open it.
    switch(&field, "test", None, false).await;
    let is_told =
        |it: Error| it.is("closed") && !it.is_passing() && it.to_string().ends_with("get 1.1");
    for copy in &field.copies {
        until(async || copy.queue(&race.keys[0], &entry("")).await.is_err_and(is_told)).await;
    }
    field.result(&race, &race.start().finish(order("10"))).await.unwrap();
    next_race(&mut members(&field), None, &Entry { build: "1.1".into(), ..entry("") }).await;
    switch(&field, "test", None, true).await;
    until(async || field.copies[1].queue(&race.keys[0], &entry("")).await.is_ok()).await;
}

#[tokio::test]
async fn a_call_gives_no_setup_with_eager_finality() {
    let field = Field::open("--seats 2").await;
    let (race, client) = (field.race().await, &field.copies[0]);
    let call = client.open_call(&race.call, &race.keys[0].public()).unwrap();
    let life = race.roster.first_life(seat(0)).unwrap();
    let setup = |finality| {
        client.setup(&call, &race.keys[0], life, Config { finality, ..Config::default() })
    };
    assert!(matches!(setup(Finality::Eager), Err(Error::Unranked(_))));
    assert!(setup(Finality::Strict).is_ok());
}

#[tokio::test]
async fn a_page_from_any_origin_may_sign_requests_and_read_refusals() {
    let (field, http) = (Field::open("").await, http_client(None).unwrap());
    let ask = |method| {
        let request = http.request(method, format!("{}/v1/queue", field.urls[0]));
        request
            .header("origin", "https://game.example")
            .header("access-control-request-method", "POST")
            .send()
    };
    let before = ask(reqwest::Method::OPTIONS).await.unwrap();
    assert!(before.status().is_success());
    assert_eq!(before.headers()["access-control-allow-headers"], "authorization,content-type");
    let refused = ask(reqwest::Method::POST).await.unwrap();
    assert_eq!(refused.status(), 401);
    assert_eq!(refused.headers()["access-control-allow-origin"], "*");
}

#[tokio::test]
async fn a_crowd_shares_its_reads_of_a_page_and_soon_sees_a_change() {
    let field = Field::open("--seats 2").await;
    let race = field.race().await;
    let crowd = async || {
        let read = |_| {
            let (client, path) = (field.copies[0].clone(), format!("/v1/races/{}", race.id()));
            async move {
                client.get::<skidline_league_client::RacePage>(&path).await.unwrap().placings.len()
            }
        };
        JoinSet::from_iter((0..50).map(read)).join_all().await
    };
    let reads = r#"league_database_seconds_count{work="requests"}"#;
    until(async || {
        for _ in 0..10 {
            crowd().await;
        }
        requests(&field, "races").await > sum(&field, reads).await + 200.0
    })
    .await;
    field.result(&race, &race.start().finish(order("10"))).await.unwrap();
    until(async || crowd().await == [2; 50]).await;
}
