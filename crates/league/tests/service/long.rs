//! Races whose papers liars have made long.

use std::time::Instant;

use skidline_league::trials::Notary;
use skidline_league_client::{RaceState, http_client};
use skidline_protocol::wire::{Ruling, Strike};
use skidline_sync::{Frame, Seats};
use tokio::task::JoinSet;

use crate::field::*;
use crate::requests::text;

/// Its papers have about 400 kB.
fn long(race: &Race) -> Notary {
    let mut notary = race.start();
    (0..700).for_each(|_| notary.rule(Ruling::Strike(Strike::bare(Frame(0), Seats::NONE))));
    notary
}

async fn seconds_in_filings(url: &str) -> f64 {
    let answer = http_client(None).unwrap().get(format!("{url}/metrics")).send().await.unwrap();
    let (text, name) =
        (answer.text().await.unwrap(), r#"league_database_seconds_sum{work="filings"} "#);
    text.lines().find_map(|it| it.strip_prefix(name)).unwrap().parse().unwrap()
}

/// Or a few such requests would have the batch's transaction time out, which counts as an outage.
#[tokio::test]
async fn long_results_are_judged_outside_the_transaction() {
    let field = Field::open("--seats 4").await;
    let race = field.race().await;
    for ranking in ["0123", "1023", "2013"] {
        field.result(&race, &long(&race).finish(order(ranking))).await.unwrap();
    }
    let (fourth, mut shares) = (race.start().finish(order("3012")), Vec::new());
    // A busy machine may stall anywhere, but not in the same place most times.
    while shares.iter().filter(|&&it| it < 0.5).count() < 5 {
        assert!(shares.len() < 60, "the transaction has these shares of the time: {shares:.2?}");
        let (before, began) = (seconds_in_filings(&field.urls[0]).await, Instant::now());
        assert_eq!(refusal(field.result(&race, &fourth).await).1, "enough");
        let took = began.elapsed().as_secs_f64();
        shares.push((seconds_in_filings(&field.urls[0]).await - before) / took);
    }
}

/// Each is short enough to be packed, to under half of its length.
#[tokio::test]
async fn many_packed_records_are_judged_outside_the_transaction_too() {
    let field = Field::open("--seats 6 --seconds 3600").await;
    let race = field.race().await;
    let mut notary = race.start();
    (0..16).for_each(|_| notary.rule(Ruling::Strike(Strike::bare(Frame(0), Seats::NONE))));
    let mut bytes = 0;
    for (by, frame) in race.roster.seats().iter().flat_map(|by| (1..=4).map(move |n| (by, 120 * n)))
    {
        let record = notary.abandon(by, Seats::NONE, Frame(frame), &order("012345"));
        bytes += record.to_json().len();
        field.record(&race, &record).await.unwrap();
    }
    assert!(bytes > 300 << 10 && bytes / 24 < 16 << 10, "{bytes}");
    assert!(text(&field.urls[1], "/metrics").await.contains(r#"work="long races""#));
}

/// Both copies make their drafts from the same papers.
#[tokio::test]
async fn long_records_that_come_together_are_all_kept_and_rated() {
    let field = Field::open("--seats 4 --hearing 0 --seconds 3600").await;
    let race = field.race().await;
    let notary = long(&race);
    let record =
        |by, frame, ranking| notary.abandon(seat(by), Seats::NONE, Frame(frame), &order(ranking));
    field.record(&race, &record(0, 120, "0123")).await.unwrap();
    let mut sending = JoinSet::new();
    for (by, frame, ranking) in
        [(1, 240, "1023"), (1, 360, "2013"), (2, 480, "3210"), (3, 240, "1023")]
    {
        let (copy, key) = (field.copies[sending.len() % 2].clone(), race.keys[by].clone());
        let (id, record) = (race.id().to_owned(), record(by, frame, ranking));
        sending.spawn(async move { copy.hand_in_abandonment(&key, &id, &record).await.unwrap() });
    }
    sending.join_all().await;
    assert_eq!(field.count("SELECT slot FROM papers").await, 5);
    field.sql("UPDATE races SET due = 1").await;
    field.until_rated(&race).await;
    assert_eq!(field.places(&race).await, "4321");

    let receipt = field.result(&race, &notary.finish(order("0123"))).await.unwrap();
    assert_eq!((receipt.state, &*field.places(&race).await), (RaceState::Finished, "1234"));
    assert!(field.standings(&race).await.iter().all(|it| it.races == 1));
}
