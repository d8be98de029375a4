//! Bugs that are open. Each of these must fail, at its one assertion that says "known issue".

use std::time::Duration;

use skidline_league::League;
use skidline_league::trials::Notary;
use skidline_league_client::{Client, Credentials, RaceState, http_client, unix_ms};
use skidline_net::fresh_key;
use skidline_protocol::wire::{Ruling, Strike};
use skidline_sync::{Frame, Outcome, Seats};
use tokio::time::timeout;

use crate::field::*;
use crate::requests::send;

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

#[tokio::test]
#[should_panic(expected = "known issue L8")]
async fn one_who_looks_at_a_roster_and_stays_away_pays_for_it() {
    let field = Field::open("").await;
    let race = field.race().await;
    let without = Notary::start(&race.roster, race.keys.clone(), seats("0123456"));
    field.result(&race, &without.finish(order("01234567"))).await.unwrap();
    assert!(field.moves(&race).await.ends_with('-'), "known issue L8: dodging costs no score");
}

#[tokio::test]
#[should_panic(expected = "known issue L7")]
async fn free_keys_cannot_have_the_league_keep_a_long_paper_for_good() {
    let field = Field::open("").await;
    let race = field.race().await;
    let mut notary = race.start();
    (0..400).for_each(|_| notary.rule(Ruling::Strike(Strike::bare(Frame(0), Seats::NONE))));
    field.result(&race, &notary.finish(order("01234567"))).await.unwrap();
    let path = format!("/v1/races/{}/result", race.id());
    let kept = field.copies[0].get::<serde_json::Value>(&path).await.unwrap().to_string().len();
    assert!(kept < 100_000, "known issue L7: {kept} bytes are kept for one race");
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

#[tokio::test]
#[should_panic(expected = "known issue L8")]
async fn two_addresses_cannot_have_most_seats_of_a_race() {
    let field = Field::open("--behind-proxy").await;
    let called =
        timeout(Duration::from_secs(120), field.call_from(&[1, 1, 1, 2, 2, 2, 3, 4])).await;
    assert!(called.is_err(), "known issue L8: they have six of eight, and need never come");
}

/// The league never sees a race, so it can't tell one that has been held up from one that was called off.
#[tokio::test]
#[should_panic(expected = "known issue L8")]
async fn a_key_is_not_called_again_while_its_race_runs_over_its_time() {
    let field = Field::open("--seats 2 --seconds 1").await;
    let first = field.race().await;
    let second = timeout(Duration::from_secs(120), field.race_of(&first.keys)).await;
    assert!(second.is_err(), "known issue L8: one key may be in two races");
}

/// It dies between two requests, so it hangs up on nothing.
#[tokio::test]
#[should_panic(expected = "known issue L8")]
async fn a_process_that_has_died_in_the_queue_unnoticed_is_not_called() {
    let field = Field::open("--seats 2").await;
    // On a busy machine its ticket may lapse before the rival comes.
    for _ in 0..20 {
        field.ask_once(&fresh_key()).await;
        let called = timeout(Duration::from_secs(4), field.call(&keys(1))).await;
        assert!(called.is_err(), "known issue L8: a dead process is called");
    }
}

/// The status that a request gets from the second copy, once the first has carried it out and `sql` has run.
async fn sent_again_after(sql: &str) -> u16 {
    let (field, leave) = (Field::open("").await, "DELETE /v1/queue");
    // However slow this machine is, one request is sent twice while it is fresh.
    loop {
        let league = field.copies[0].league();
        let signed = Credentials::sign(&fresh_key(), &league, unix_ms(), leave, b"").to_string();
        let first = send(&field.urls[0], leave, ("authorization", &signed), b"").await;
        field.sql(sql).await;
        let again = send(&field.urls[1], leave, ("authorization", &signed), b"").await;
        if [&first, &again].iter().all(|it| it.1 != "stale" && it.0 != 503) {
            assert_eq!(first.0, 204);
            return again.0;
        }
    }
}

/// As when its machine goes back to a snapshot, with its memory. The request names no copy, and the second has never seen it.
#[tokio::test]
#[should_panic(expected = "known issue L28")]
async fn a_request_is_good_once_though_the_database_goes_back_under_running_copies() {
    let again = sent_again_after("DELETE FROM nonces").await;
    assert_ne!(again, 204, "known issue L28: it is carried out twice");
}

/// Three of four were killed. The second race is as the commands for a restore leave one that was under way.
#[tokio::test]
#[should_panic(expected = "known issue L319")]
async fn a_restore_unrates_no_race_of_which_a_quorum_never_had_a_paper() {
    let (field, mut places) = (Field::open("--seats 4 --hearing 0 --seconds 1").await, Vec::new());
    for lost in 0..2 {
        let race = field.race().await;
        field.sql(&format!("UPDATE races SET lost = {lost}")).await;
        let record = race.start().abandon(seat(0), Seats::NONE, Frame(120), &order("0123"));
        field.record(&race, &record).await.unwrap();
        field.until_rated(&race).await;
        places.push(field.places(&race).await);
    }
    assert_eq!(
        places, ["1234"; 2],
        "known issue L319: all its papers are back, and it rates nobody"
    );
}

/// Two keys of three write that the leader timed out, after the void's standings. No replay confirms that.
#[tokio::test]
#[should_panic(expected = "known issue W11")]
async fn a_void_ranks_nobody_by_a_removal_that_nothing_confirms() {
    let field = Field::open("--seats 3").await;
    let race = field.race().await;
    let mut notary = race.start();
    let (tally, fork) =
        (notary.certify(Frame(120), &order("210")).body.tally(), notary.fork(seat(0)));
    notary.rule(removal(seat(2), None));
    field
        .result(&race, &notary.end(Outcome::Void { cheater: seat(0) }, tally, Some(fork)))
        .await
        .unwrap();
    assert_eq!(field.places(&race).await, "321", "known issue W11: the leader loses its place");
}

/// The stored file is spoilt, to show that the page reads it.
#[tokio::test]
#[should_panic(expected = "known issue L322")]
async fn a_races_page_reads_no_whole_result() {
    let field = Field::open("--seats 2").await;
    let race = field.race().await;
    field.result(&race, &race.start().finish(order("01"))).await.unwrap();
    field.sql("UPDATE papers SET file = unhex('00')").await;
    let status =
        send(&field.urls[0], &format!("GET /races/{}", race.id()), ("accept", "*/*"), b"").await.0;
    assert_eq!(status, 200, "known issue L322: each view reads what may be megabytes");
}

#[tokio::test]
#[should_panic(expected = "known issue L218")]
async fn the_last_seats_second_result_moves_no_photo_finish_of_two_others() {
    let places = crate::verdicts::places_after_a_photo_finish(&["012", "102"]).await;
    assert_eq!(places, "123", "known issue L218: their pair is no longer rated");
}

/// The third copy turns a result away while it can write nothing, and is stopped. The hearing stands for one that another ended meanwhile.
#[tokio::test]
#[should_panic(expected = "known issue L882")]
async fn a_hearing_is_rated_anew_though_the_copy_that_turned_players_away_dies() {
    let field = Field::open("--seats 4 --hearing 0 --seconds 1").await;
    let race = field.race().await;
    let record = race.start().abandon(seat(3), Seats::NONE, Frame(120), &order("3210"));
    field.record(&race, &record).await.unwrap();
    field.until_rated(&race).await;
    field.sql("UPDATE races SET due = due + 3600000").await;
    let third = League::open(field.settings.clone()).await.unwrap();
    let listener = listen().await;
    let url = format!("http://{}", listener.local_addr().unwrap());
    let client = Client::new(http_client(None).unwrap(), &url, third.public_key());
    field.sql("ALTER TABLE league RENAME TO away").await;
    field.sql("ALTER TABLE papers RENAME TO gone").await;
    let result = race.start().finish(order("0123"));
    let refuse = async {
        assert_eq!(refusal(client.hand_in_result(&race.keys[0], race.id(), &result).await).0, 503);
    };
    let _cut_off = third.serve_until(listener, refuse).await;
    field.sql("ALTER TABLE gone RENAME TO papers").await;
    field.sql("ALTER TABLE away RENAME TO league").await;
    field.until_up().await;
    let later = unix_ms() + 3000;
    field.until_found(&format!("SELECT id FROM league WHERE up_at > {later}")).await;
    assert_eq!(field.places(&race).await, "----", "known issue L882: the quitter keeps its win");
}
