//! Races that have been moved out of the database.

use std::io::Read;

use serde_json::Value;
use skidline_league::{Archive, League};
use skidline_league_client::{Call, Entrant, PaperKind, RaceState, Signed, unix_ms};
use skidline_net::{fresh_life, read_key};
use skidline_sync::{Frame, RaceResult, Roster};

use crate::field::*;

const DAY_MS: i64 = 86_400_000;

/// A race that the league called so long ago, and has yet to be shown.
fn called(field: &Field, days_ago: i64) -> Race {
    let (keys, id) = (keys(2), format!("{:011x}{}", unix_ms() - days_ago * DAY_MS, fresh_life()));
    let public = Vec::from_iter(keys.iter().map(|it| it.public()));
    let roster = Roster::new(id, &public, &[fresh_life(), fresh_life()]).unwrap();
    let entrants =
        vec![Entrant { name: "Ann".into(), address: String::new(), choice: String::new() }; 2];
    let call = serde_json::json!({ "roster": roster, "seconds": 60, "entrants": entrants });
    let league = read_key(&field.settings.data.join("league.key")).unwrap();
    Race {
        call: Signed::seal(&league, &serde_json::from_value::<Call>(call).unwrap()),
        roster,
        keys,
    }
}

#[tokio::test]
async fn an_archived_race_is_in_its_days_file_keeps_its_receipt_and_is_never_counted_again() {
    let (field, folder) = (Field::open("--seats 2").await, tempfile::tempdir().unwrap());
    let (races, copy) = ([5, 4, 4, 0].map(|it| called(&field, it)), &field.copies[0]);
    let hand_in = async |race: &Race| {
        let (file, call) =
            (race.start().finish(order("01")).to_json(), || Ok(Some(race.call.clone())));
        copy.hand_in_called(&race.keys[0], race.id(), PaperKind::Result, file.as_bytes(), call)
            .await
    };
    let mut receipts = Vec::new();
    for race in &races {
        receipts.push(hand_in(race).await.unwrap().1);
    }
    let (late, board) = (called(&field, 4), copy.get::<Value>("/v1/leaderboard").await.unwrap());
    // One that has no result so far.
    assert_eq!(
        refusal(
            copy.hand_in_called(
                &late.keys[0],
                late.id(),
                PaperKind::Result,
                races[0].start().finish(order("01")).to_json().as_bytes(),
                || Ok(Some(late.call.clone()))
            )
            .await
        )
        .0,
        422
    );

    let operator = League::open_existing(field.settings.clone()).await.unwrap();
    let archive = |days_ago: i64| {
        operator
            .archive(Archive { before: unix_ms() - days_ago * DAY_MS, to: folder.path().into() })
    };
    assert!(archive(0).await.is_err());
    for _ in 0..2 {
        archive(2).await.unwrap();
    }
    let (mut text, mut files) = (String::new(), 0);
    for file in std::fs::read_dir(folder.path()).unwrap() {
        let file = std::fs::File::open(file.unwrap().path()).unwrap();
        flate2::read::MultiGzDecoder::new(file).read_to_string(&mut text).unwrap();
        files += 1;
    }
    assert_eq!((files, text.lines().count()), (2, 3));
    for line in text.lines().map(|it| serde_json::from_str::<Value>(it).unwrap()) {
        let roster: Roster = serde_json::from_str(line["roster"].as_str().unwrap()).unwrap();
        let file = line["papers"][line["result"].as_str().unwrap()].as_str().unwrap();
        assert!(RaceResult::from_json(file).unwrap().verify(&roster).is_ok());
    }
    assert_eq!(field.count("SELECT race FROM papers UNION ALL SELECT race FROM placings").await, 2);
    assert!(copy.lost(&races[0].keys[0], &receipts).await.unwrap().is_empty());
    assert_eq!(refusal(hand_in(&races[0]).await), (410, "archived".into()));
    assert_eq!(copy.get::<Value>("/v1/leaderboard").await.unwrap(), board);
    assert_eq!(field.standings(&races[0]).await[0].wins, 1);
    assert_eq!(hand_in(&late).await.unwrap().0.state, RaceState::Finished);
}

/// A restore loses a race, and its day is archived before any of its players is back.
#[tokio::test]
async fn a_race_that_a_restore_has_lost_comes_back_though_its_day_is_archived() {
    let (field, folder) = (Field::open("--seats 2").await, tempfile::tempdir().unwrap());
    let (race, copy) = (called(&field, 3), &field.copies[0]);
    let (file, call) = (race.start().finish(order("01")).to_json(), || Ok(Some(race.call.clone())));
    let sent =
        copy.hand_in_called(&race.keys[0], race.id(), PaperKind::Result, file.as_bytes(), call);
    let receipt = sent.await.unwrap().1;
    let tables = ["races", "papers", "placings", "players", "books"];
    field.sql(&tables.map(|it| format!("DELETE FROM {it}")).join(";")).await;
    let operator = League::open_existing(field.settings.clone()).await.unwrap();
    let before = unix_ms() - 2 * DAY_MS;
    operator.archive(Archive { before, to: folder.path().into() }).await.unwrap();
    assert_eq!(std::fs::read_dir(folder.path()).unwrap().count(), 0);
    let lost = async || copy.lost(&race.keys[0], std::slice::from_ref(&receipt)).await.unwrap();
    assert_eq!(lost().await, [race.id()], "it is in no file, and passes for archived");
    let hand_in =
        || copy.hand_in_called(&race.keys[0], race.id(), PaperKind::Result, file.as_bytes(), call);
    assert_eq!(hand_in().await.unwrap().0.state, RaceState::Finished);
    operator.archive(Archive { before, to: folder.path().into() }).await.unwrap();
    assert!(lost().await.is_empty());
    assert_eq!(refusal(hand_in().await), (410, "archived".into()));
    assert_eq!(field.standings(&race).await[0].races, 1);
}

/// The database is as after a restore from between the end of its hearing and its late result.
#[tokio::test]
async fn a_race_with_no_result_is_not_archived() {
    let (field, folder) = (Field::open("--seats 2").await, tempfile::tempdir().unwrap());
    let (race, copy) = (called(&field, 3), &field.copies[0]);
    let record = race.start().abandon(seat(0), seats("0"), Frame(120), &order("01")).to_json();
    let call = || Ok(Some(race.call.clone()));
    copy.hand_in_called(&race.keys[0], race.id(), PaperKind::Abandonment, record.as_bytes(), call)
        .await
        .unwrap();
    field.sql("UPDATE races SET state = 'abandoned'").await;
    let operator = League::open_existing(field.settings.clone()).await.unwrap();
    let before = unix_ms() - 2 * DAY_MS;
    operator.archive(Archive { before, to: folder.path().into() }).await.unwrap();
    let receipt = field.result(&race, &race.start().finish(order("10"))).await.unwrap();
    assert_eq!(receipt.state, RaceState::Finished);
}
