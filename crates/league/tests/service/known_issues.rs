//! Bugs that are open. Each of these must fail, at its one assertion that says "known issue".

use std::time::Duration;

use skidline_league::trials::Notary;
use skidline_league_client::{PlayerPage, RaceState};
use skidline_sync::wire::Ruling;
use skidline_sync::{Frame, PROTOCOL_VERSION, Seats};
use tokio::time::timeout;

use crate::field::*;

/// The keys name a build of their own, so they meet only one another, and can sign any result.
#[tokio::test]
#[should_panic(expected = "known issue X")]
async fn free_keys_that_meet_nobody_else_do_not_top_the_leaderboard() {
    let (field, farmer) = (Field::open("").await, keys(1).remove(0));
    let honest = field.race().await;
    field.result(&honest, &honest.start().finish(order("01234567"))).await.unwrap();
    let mut rank = None;
    for _ in 0..3 {
        let race = field.race_of(&[keys(7), vec![farmer.clone()]].concat()).await;
        let (its, mut ranking) =
            (race.roster.seat_of(&farmer.public()).unwrap(), order("01234567"));
        ranking.sort_by_key(|&seat| seat != its);
        field.result(&race, &race.start().finish(ranking)).await.unwrap();
        rank = field.standings(&race).await[its.index()].rank;
    }
    assert_ne!(rank, Some(1), "known issue X: free keys can farm a rating");
}

/// Its rival's record looks just like that of a liar who kept the start to itself.
#[tokio::test]
#[should_panic(expected = "known issue L4")]
async fn a_duellist_that_signs_no_checkpoint_and_quits_is_fined() {
    let field = Field::open("--seats 2 --hearing 0 --seconds 1").await;
    let race = field.race().await;
    field.record(&race, &race.start().record(seat(0), Seats::NONE, None, None)).await.unwrap();
    field.until_rated(&race).await;
    assert!(field.standings(&race).await[1].fine > 0.0, "known issue L4: it quits for nothing");
}

/// The league never sees a race, so it can't tell one that runs from one that was called off.
#[tokio::test]
#[should_panic(expected = "known issue L8")]
async fn a_key_is_not_called_again_while_its_race_runs() {
    let field = Field::open("--seats 2 --seconds 3600").await;
    let first = field.race().await;
    let second = timeout(Duration::from_secs(120), field.race_of(&first.keys)).await;
    assert!(second.is_err(), "known issue L8: one key is in two races");
}

#[tokio::test]
#[should_panic(expected = "known issue L8")]
async fn one_who_looks_at_a_roster_and_stays_away_pays_for_it() {
    let field = Field::open("").await;
    let race = field.race().await;
    let without = Notary::start(&race.roster, race.keys.clone(), seats("0123456"));
    field.result(&race, &without.finish(order("01234567"))).await.unwrap();
    assert!(field.moves(&race).await.ends_with('-'), "known issue L8: dodging costs no score");
}

/// None of them need come to the start, so no race that they are in can begin.
#[tokio::test]
#[should_panic(expected = "known issue L8")]
async fn one_address_cannot_fill_the_queue_with_free_keys() {
    let field = Field::open("").await;
    let called = timeout(Duration::from_secs(120), field.call(&keys(64))).await;
    assert!(called.is_err(), "known issue L8: one address has 64 seats");
}

#[tokio::test]
#[should_panic(expected = "known issue L7")]
async fn free_keys_cannot_have_the_league_keep_a_long_paper_for_good() {
    let field = Field::open("").await;
    let race = field.race().await;
    let mut notary = race.start();
    (0..400).for_each(|_| notary.rule(Ruling::Strike { after: Frame(0), out: Seats::NONE }));
    field.result(&race, &notary.finish(order("01234567"))).await.unwrap();
    let path = format!("/v1/races/{}/result", race.id());
    let kept = field.copies[0].get::<serde_json::Value>(&path).await.unwrap().to_string().len();
    assert!(kept < 100_000, "known issue L7: {kept} bytes are kept for one race");
}

/// As when the copy that it waits at is paused, and it has no other to ask.
#[tokio::test]
#[should_panic(expected = "known issue L12")]
async fn a_player_who_was_never_given_its_call_is_not_barred() {
    let (field, all) = (Field::open("--fewest 8").await, keys(8));
    let life = entry("").life;
    field.sql(&format!(
        "INSERT INTO tickets (key, life, name, build, delays, address, rating, met, since, expires)
         VALUES ('{}', '{life}', '', '[\"test\",{PROTOCOL_VERSION}]', '{{}}', '', 25, '[]', 0, 9e15)",
        all[0].public()
    )).await;
    let roster = field.call(&all[1..]).await.remove(0);
    let (untold, mut seated) = (roster.seat_of(&all[0].public()).unwrap(), all.clone());
    seated.sort_by_key(|key| roster.seat_of(&key.public()));
    let result =
        Notary::start(&roster, seated, roster.seats().without(untold)).finish(order("01234567"));
    field.copies[0].hand_in_result(&all[1], roster.race(), &result).await.unwrap();
    let page: PlayerPage =
        field.copies[0].get(&format!("/v1/players/{}", all[0].public())).await.unwrap();
    assert_eq!(
        page.standing.barred_until, 0,
        "known issue L12: it is barred for the league's fault"
    );
}

/// The database is then just as if the first had never been sent. `keeping.rs` shows the second undone when a player is back.
#[tokio::test]
#[should_panic(expected = "known issue L1")]
async fn an_old_database_counts_no_second_result_before_any_player_is_back() {
    let field = Field::open("--seats 2").await;
    let race = field.race().await;
    field.result(&race, &race.start().finish(order("01"))).await.unwrap();
    let forget = "DELETE FROM papers; DELETE FROM placings; DELETE FROM players; UPDATE races SET state = 'open', result = NULL";
    field.sql(forget).await;
    let second = field.result(&race, &race.start().finish(order("10"))).await.unwrap();
    assert_eq!(second.state, RaceState::Conflict, "known issue L1: the second result is counted");
}

/// Three of four are paused for over a minute. The fourth gives up, and they wake and hear only one another.
#[tokio::test]
#[should_panic(expected = "known issue L13")]
async fn one_who_gave_up_on_a_paused_quorum_is_not_blamed_most() {
    let field = Field::open("--seats 4 --hearing 0 --seconds 1").await;
    let race = field.race().await;
    for (by, in_touch) in [(0, ""), (1, "23"), (2, "13"), (3, "12")] {
        let record = race.start().abandon(seat(by), seats(in_touch), Frame(240), &order("0123"));
        field.record(&race, &record).await.unwrap();
    }
    field.until_rated(&race).await;
    let placings = field.placings(&race).await;
    assert!(placings[0].fine <= placings[1].fine, "known issue L13: it is taken for the quitter");
}
