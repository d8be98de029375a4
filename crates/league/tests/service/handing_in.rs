//! The player's end: every paper reaches the league, and nothing that answers in its place ends the client.

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use skidline_league_client::save_link;
use skidline_league_client::{
    Call, Client, Link, LinkKind, Receipt, Receipts, Signed, http_client, save_call,
};
use skidline_net::{DataFolder, fresh_key, fresh_life, read_key};
use skidline_sync::{Frame, Roster, Seats};

use crate::field::*;

fn put(folder: &Path, name: &str, text: &str) {
    fs::create_dir_all(folder.join(name).parent().unwrap()).unwrap();
    fs::write(folder.join(name), text).unwrap();
}

#[tokio::test]
async fn a_proof_that_a_later_one_has_moved_aside_is_handed_in_and_another_races_is_not() {
    let (field, folder) = (Field::open("--seats 4").await, tempfile::tempdir().unwrap());
    let (race, other, folder) = (field.race().await, field.race().await, folder.path());
    let proof = |race: &Race, cheater| {
        let notary = race.start();
        notary.late_proof(vec![notary.fork(seat(cheater))]).to_json()
    };
    put(folder, "race.json", &serde_json::to_string(&race.roster).unwrap());
    put(folder, "result.json", &race.start().finish(order("0123")).to_json());
    put(folder, "proof.json", &proof(&race, 1));
    put(folder, "earlier-1/proof.json", &proof(&other, 3));
    put(folder, "earlier-2/proof.json", &proof(&race, 2));
    field.copies[0]
        .hand_in_saved(&race.keys[0], race.id(), &DataFolder::new(folder))
        .await
        .unwrap();
    let fined = Vec::from_iter(field.standings(&race).await.iter().map(|it| it.fine > 0.0));
    assert_eq!(fined, [false, true, true, false]);
}

#[tokio::test]
async fn a_record_that_a_slow_disk_left_partial_is_handed_in_unless_it_is_torn() {
    let (field, folder) = (Field::open("--seats 2").await, tempfile::tempdir().unwrap());
    let (race, data) = (field.race().await, DataFolder::new(folder.path()));
    let record = race.start().abandon(seat(0), Seats::NONE, Frame(120), &order("01")).to_json();
    for (text, is_whole) in [(&record[..100], false), (&record, true)] {
        put(folder.path(), "abandonment.json.partial", text);
        let receipt = field.copies[0].hand_in_saved(&race.keys[0], race.id(), &data).await.unwrap();
        assert_eq!(receipt.is_some(), is_whole);
    }
}

#[tokio::test]
async fn a_link_comes_back_with_its_race() {
    let (field, folder) = (Field::open("--seats 2").await, tempfile::tempdir().unwrap());
    let (race, data, copy) = (field.race().await, DataFolder::new(folder.path()), &field.copies[0]);
    let link = Link { kind: LinkKind::Replay, url: "https://ann.example/replay".into() };
    save_call(&data, &race.call).unwrap();
    save_link(&data, &link).unwrap();
    copy.offer_link(&race.keys[0], race.id(), &link).await.unwrap();
    put(folder.path(), "result.json", &race.start().finish(order("01")).to_json());
    field.sql("DELETE FROM links; DELETE FROM races").await;
    copy.hand_in_saved(&race.keys[0], race.id(), &data).await.unwrap();
    assert_eq!(field.page(&race).await.links, [(0, link)]);
}

#[tokio::test]
async fn a_link_that_cannot_be_read_keeps_no_other_back() {
    let (field, folder) = (Field::open("--seats 2").await, tempfile::tempdir().unwrap());
    let (race, data) = (field.race().await, DataFolder::new(folder.path()));
    let link = Link { kind: LinkKind::Live, url: "https://ann.example/".into() };
    save_link(&data, &link).unwrap();
    put(folder.path(), "replay-link.json", "");
    field.copies[0].offer_saved_links(&race.keys[0], race.id(), &data).await.unwrap();
    assert_eq!(field.page(&race).await.links, [(0, link)]);
}

#[tokio::test]
async fn thousands_of_old_receipts_hide_no_loss_however_low_the_rate() {
    let field = Field::open("--seats 2").await;
    let (race, league) =
        (field.race().await, read_key(&field.settings.data.join("league.key")).unwrap());
    let receipt = field.result(&race, &race.start().finish(order("01"))).await.unwrap();
    let mut receipts = Receipts::default();
    let old = Signed::seal(&league, &Receipt { folio: None, ..receipt.clone() });
    (0..5000).for_each(|at| receipts.keep(at, old.clone()));
    receipts.keep(2500, Signed::seal(&league, &receipt));
    field
        .sql("DELETE FROM papers; DELETE FROM placings; DELETE FROM races; DELETE FROM books")
        .await;
    let stingy =
        skidline_league::Settings { rate: 1.try_into().unwrap(), ..field.settings.clone() };
    let (_, stingy) = serve(&stingy).await;
    for _ in 0..20 {
        if let Ok(doubted) = receipts.check(&stingy, &race.keys[0]).await {
            return assert!(doubted.iter().any(|it| it.paper == 2500 && it.is_lost));
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    panic!("no check gets through");
}

#[tokio::test]
async fn a_proxys_page_about_an_outage_is_an_outage() {
    let (key, entry) = (fresh_key(), entry("Ann"));
    let json = r#"{"error": "Not Found", "message": "no route"}"#;
    for (status, text) in [(200, "down"), (302, "down"), (403, json), (404, "down"), (404, json)] {
        let page = async move || (StatusCode::from_u16(status).unwrap(), text);
        let url = pose(axum::Router::new().fallback(page)).await;
        let client = Client::new(http_client(None).unwrap(), &url, key.public());
        let queued = client.queue(&key, &entry).await.map(drop);
        for answer in [client.greet().await, queued, client.leave(&key).await] {
            assert!(answer.as_ref().is_err_and(|it| it.is_passing()), "{status}: {answer:?}");
        }
    }
}

#[test]
fn a_start_in_the_far_future_is_not_taken_for_one_that_is_past() {
    let keys = [fresh_key().public(), fresh_key().public()];
    let roster = Roster::new("a", &keys, &[fresh_life(), fresh_life()]).unwrap();
    let client = Client::new(http_client(None).unwrap(), "http://127.0.0.1:9", keys[0]);
    for start_by in [u64::MAX, i64::MAX as u64, i64::MAX as u64 / 1000] {
        let call = Call {
            roster: roster.clone().with_start_by(start_by),
            seconds: 60,
            entrants: Vec::new(),
            board: Default::default(),
            input_delay: None,
            relays: Vec::new(),
            introducer: None,
        };
        let (_, called_off_at) = client.by_own_clock(&call).unwrap();
        assert!(called_off_at > Instant::now() + Duration::from_secs(86_400));
    }
}

#[tokio::test]
async fn a_link_that_the_league_fails_on_keeps_no_paper_back() {
    let (field, folder) = (Field::open("--seats 2").await, tempfile::tempdir().unwrap());
    let (race, data) = (field.race().await, DataFolder::new(folder.path()));
    save_link(&data, &Link { kind: LinkKind::Live, url: "https://ann.example/".into() }).unwrap();
    put(folder.path(), "result.json", &race.start().finish(order("01")).to_json());
    field.sql("ALTER TABLE links RENAME TO gone").await;
    field.copies[0].hand_in_saved(&race.keys[0], race.id(), &data).await.unwrap().unwrap();
}

#[tokio::test]
async fn a_disk_that_refuses_a_receipt_too_hides_none() {
    let (field, folder) = (Field::open("--seats 2").await, tempfile::tempdir().unwrap());
    let (race, data) = (field.race().await, DataFolder::new(folder.path()));
    put(folder.path(), "result.json.partial", &race.start().finish(order("01")).to_json());
    put(folder.path(), "result.json.partial.receipt.json/in-the-way", "");
    field.copies[0].hand_in_saved(&race.keys[0], race.id(), &data).await.unwrap().unwrap();
}

#[tokio::test]
async fn a_link_comes_back_with_a_player_who_has_no_paper() {
    let (field, folder) = (Field::open("--seats 2").await, tempfile::tempdir().unwrap());
    let (race, data, copy) = (field.race().await, DataFolder::new(folder.path()), &field.copies[0]);
    let link = Link { kind: LinkKind::Replay, url: "https://ann.example/replay".into() };
    save_call(&data, &race.call).unwrap();
    save_link(&data, &link).unwrap();
    copy.offer_link(&race.keys[0], race.id(), &link).await.unwrap();
    field.sql("DELETE FROM links; DELETE FROM races").await;
    copy.hand_in_saved(&race.keys[0], race.id(), &data).await.unwrap();
    assert_eq!(field.page(&race).await.links, [(0, link)]);
}

/// A file in the folder's place stands for a full disk.
#[tokio::test]
async fn a_call_that_the_disk_refused_gives_the_league_its_race_back_and_is_saved_later() {
    let (field, folder) = (Field::open("--seats 2").await, tempfile::tempdir().unwrap());
    let (race, path) = (field.race().await, folder.path().join("race"));
    let data = DataFolder::new(&path);
    fs::write(&path, "").unwrap();
    save_call(&data, &race.call).unwrap_err();
    fs::remove_file(&path).unwrap();
    put(&path, "result.json", &race.start().finish(order("01")).to_json());
    field.sql("DELETE FROM races").await;
    field.copies[0].hand_in_saved(&race.keys[0], race.id(), &data).await.unwrap().unwrap();
    let saved: Signed = serde_json::from_slice(&fs::read(path.join("call.json")).unwrap()).unwrap();
    assert_eq!(saved.text, race.call.text);
}

/// The league takes the connection and never answers, and the player quits.
#[tokio::test]
async fn a_call_that_the_disk_refused_is_saved_though_the_league_hangs() {
    let (field, folder) = (Field::open("--seats 2").await, tempfile::tempdir().unwrap());
    let (race, path) = (field.race().await, folder.path().join("race"));
    let data = DataFolder::new(&path);
    fs::write(&path, "").unwrap();
    save_call(&data, &race.call).unwrap_err();
    fs::remove_file(&path).unwrap();
    put(&path, "result.json", &race.start().finish(order("01")).to_json());
    let dead = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", dead.local_addr().unwrap());
    let client = Client::new(http_client(None).unwrap(), &url, field.copies[0].league());
    tokio::select! {
        _ = client.hand_in_saved(&race.keys[0], race.id(), &data) => {}
        _ = dead.accept() => {}
    }
    until("the call on the disk", async || path.join("call.json").exists()).await;
}
