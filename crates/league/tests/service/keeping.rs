//! What the league has confirmed is kept, or is got back.

use std::fs;
use std::process::Command;

use skidline_league::{League, Settings};
use skidline_league_client::{
    Client, Error, Paper, RaceState, Receipts, Signed, http_client, save_call,
};
use skidline_net::DataFolder;
use skidline_sync::{Frame, Seats};
use tempfile::TempDir;

use crate::field::*;

/// One seat's folder for one race.
struct Kept {
    race: Race,
    data: DataFolder,
    _folder: TempDir,
}

impl Kept {
    fn new(race: Race, name: &str, paper: String) -> Kept {
        let folder = tempfile::tempdir().unwrap();
        let data = DataFolder::new(folder.path());
        save_call(&data, &race.call).unwrap();
        fs::write(folder.path().join(name), paper).unwrap();
        Kept { race, data, _folder: folder }
    }

    fn finished(race: Race) -> Kept {
        let result = race.start().finish(order("01")).to_json();
        Kept::new(race, "result.json", result)
    }

    fn abandoned(race: Race, by: usize) -> Kept {
        let record = race.start().abandon(seat(by), Seats::NONE, Frame(120), &order("01"));
        Kept::new(race, "abandonment.json", record.to_json())
    }

    async fn hand_in(&self, field: &Field) -> RaceState {
        let answer = field.copies[0].hand_in_saved(&self.race.keys[0], self.race.id(), &self.data);
        answer.await.unwrap().unwrap().state
    }

    fn receipt(&self, field: &Field) -> Signed {
        let paper = Paper::read(&self.data).unwrap().unwrap();
        paper.receipt(&field.copies[0].league()).expect("a signed receipt lies beside it")
    }

    async fn is_lost(&self, field: &Field) -> bool {
        let receipts = [self.receipt(field)];
        field.copies[1].lost(&self.race.keys[0], &receipts).await.unwrap() == [self.race.id()]
    }
}

async fn why_not(settings: &Settings) -> String {
    format!("{:#}", League::open(settings.clone()).await.err().expect("it must not open"))
}

#[tokio::test]
async fn a_copy_with_the_leagues_key_and_an_empty_database_will_not_serve() {
    let (field, elsewhere) = (Field::open("").await, tempfile::tempdir().unwrap());
    let key = field.settings.data.join("league.key");
    // One of several copies is not told of the database that they share.
    let (data, database) = (elsewhere.path().to_owned(), None);
    let stray = Settings { key: Some(key.clone()), data, database, ..field.settings.clone() };
    assert!(why_not(&stray).await.contains("is empty"));

    // The key is kept, and the database is lost or emptied.
    fs::copy(key, elsewhere.path().join("league.key")).unwrap();
    fs::write(elsewhere.path().join("league.sqlite"), "").unwrap();
    let emptied = Settings { key: None, database: fresh_database().await, ..stray };
    for _ in 0..2 {
        assert!(why_not(&emptied).await.contains("is empty"));
    }
    League::init(emptied.clone()).await.unwrap();
    assert_eq!(League::open(emptied).await.unwrap().public_key(), field.copies[0].league());
}

#[tokio::test]
async fn a_first_start_that_fails_can_be_repeated() {
    let (field, folder) = (Field::open("").await, tempfile::tempdir().unwrap());
    let database = Some("postgres://127.0.0.1:1/down".into());
    let first = Settings { data: folder.path().into(), database, ..field.settings.clone() };
    why_not(&first).await;
    let second = Settings { database: fresh_database().await, ..first };
    let key = League::open(second.clone()).await.unwrap().public_key();
    assert_eq!(League::open(second).await.unwrap().public_key(), key);
}

#[tokio::test]
async fn the_two_files_of_a_league_that_was_stopped_have_all_that_it_confirmed() {
    let field = Field::open_in(tempfile::tempdir().unwrap(), None, "--seats 2").await;
    let kept = Kept::finished(field.race().await);
    kept.hand_in(&field).await;
    let league = League::open(field.settings.clone()).await.unwrap();
    league.serve_until(listen().await, async {}).await.unwrap();
    let backup = tempfile::tempdir().unwrap();
    for name in ["league.key", "league.sqlite"] {
        // To open the file in this process would let go of SQLite's locks on it, which only the field would mind.
        fs::copy(field.settings.data.join(name), backup.path().join(name)).unwrap();
    }
    assert!(!kept.is_lost(&Field::open_in(backup, None, "").await).await);
}

#[tokio::test]
async fn players_give_an_old_database_what_it_lacks_and_a_second_result_is_found_out() {
    let field = Field::open("--seats 2").await;
    let (before, open) = (Kept::finished(field.race().await), Kept::finished(field.race().await));
    before.hand_in(&field).await;
    let tables = ["races", "papers", "placings", "players"];
    field
        .sql(&tables.map(|it| format!("CREATE TABLE old_{it} AS SELECT * FROM {it};")).concat())
        .await;
    let (after, broken) =
        (Kept::finished(field.race().await), Kept::abandoned(field.race().await, 0));
    for kept in [&open, &after, &broken] {
        kept.hand_in(&field).await;
        assert!(!kept.is_lost(&field).await);
    }

    let restore = |it| format!("DELETE FROM {it}; INSERT INTO {it} SELECT * FROM old_{it};");
    field.sql(&tables.map(restore).concat()).await;
    assert!(!before.is_lost(&field).await);
    let second = open.race.start().finish(order("10"));
    field.result(&open.race, &second).await.unwrap();
    let due = [RaceState::Conflict, RaceState::Finished, RaceState::Reported];
    for (kept, due) in [&open, &after, &broken].into_iter().zip(due) {
        assert!(kept.is_lost(&field).await);
        assert_eq!((kept.hand_in(&field).await, kept.is_lost(&field).await), (due, false));
    }
    let metrics = skidline_league_client::http_client(None)
        .unwrap()
        .get(format!("{}/metrics", field.urls[1]));
    assert!(metrics.send().await.unwrap().text().await.unwrap().contains("league_lost_total 3"));
}

#[tokio::test]
async fn only_its_own_call_gives_the_league_a_race() {
    let (field, other) = (Field::open("--seats 2").await, Field::open("--seats 2").await);
    let Kept { race, data, _folder } = Kept::finished(other.race().await);
    let answer = field.copies[0].hand_in_saved(&race.keys[0], race.id(), &data).await;
    assert_eq!(refusal(answer), (400, "malformed".into()));
}

#[tokio::test]
async fn a_rivals_receipt_passes_neither_on_the_path_nor_on_the_disk() {
    let field = Field::open("--seats 2").await;
    let theirs = Kept::abandoned(field.race().await, 1);
    theirs.hand_in(&field).await;
    let (receipt, race) = (theirs.receipt(&field), &theirs.race);
    let ours = race.start().abandon(seat(0), Seats::NONE, Frame(3000), &order("01"));
    let on_the_path = field.answered_with(receipt).await;
    let answer = on_the_path.hand_in_abandonment(&race.keys[0], race.id(), &ours).await;
    assert!(matches!(answer, Err(Error::NotTheLeague)), "{answer:?}");

    fs::write(theirs.data.abandonment_path(), ours.to_json()).unwrap();
    let paper = Paper::read(&theirs.data).unwrap().unwrap();
    assert!(paper.receipt(&field.copies[0].league()).is_none());
}

#[tokio::test]
async fn a_paper_that_cannot_be_read_is_not_taken_for_none() {
    let field = Field::open("--seats 2").await;
    let Kept { race, data, _folder } =
        Kept::new(field.race().await, "result.json", "{\"stat".into());
    let answer = field.copies[0].hand_in_saved(&race.keys[0], race.id(), &data).await;
    assert!(matches!(answer, Err(Error::Unreadable(..))), "{answer:?}");
}

#[tokio::test]
async fn a_copy_that_cannot_write_is_not_healthy() {
    let field = Field::open("").await;
    field.sql("ALTER TABLE nonces RENAME TO gone").await;
    assert_eq!(refusal(field.copies[0].get::<()>("/health").await).0, 503);
}

/// Seat 0 was cut off, and is the first to come back. Its rival may have had a result confirmed, or a record.
#[tokio::test]
async fn nobody_is_fined_for_a_paper_that_the_league_has_lost() {
    let field = Field::open("--seats 2 --hearing 0 --seconds 1").await;
    for has_the_roster in [true, false] {
        let kept = Kept::abandoned(field.race().await, 0);
        let race = &kept.race;
        field.result(race, &race.start().finish(order("10"))).await.unwrap();
        kept.hand_in(&field).await;
        let races = match has_the_roster {
            true => "UPDATE races SET state = 'open', result = NULL",
            false => "DELETE FROM races",
        };
        field
            .sql(&format!("DELETE FROM papers; DELETE FROM placings; DELETE FROM players; {races}"))
            .await;
        assert!(kept.is_lost(&field).await);
        kept.hand_in(&field).await;
        field.until_rated(race).await;
        assert_eq!(field.moves(race).await, "==");
    }
}

#[tokio::test]
async fn a_race_is_handed_in_from_where_a_later_one_has_moved_it() {
    let field = Field::open("--seats 2").await;
    let (first, second) = (field.race().await, Kept::finished(field.race().await));
    let earlier = second.data.result_path().with_file_name("earlier-1");
    fs::create_dir(&earlier).unwrap();
    let owner = serde_json::json!({ "race": first.id(), "tag": "0".repeat(16) });
    fs::write(earlier.join("race.json"), owner.to_string()).unwrap();
    fs::write(earlier.join("result.json"), first.start().finish(order("01")).to_json()).unwrap();
    field.copies[0].hand_in_saved(&first.keys[0], first.id(), &second.data).await.unwrap();
    assert!(earlier.join("result.receipt.json").exists());
}

/// The next race's process was killed as it took the folder over, between moving `race.json` and moving the rest.
#[tokio::test]
async fn a_record_is_handed_in_though_it_was_parted_from_its_label() {
    let field = Field::open("--seats 2").await;
    let kept = Kept::abandoned(field.race().await, 0);
    let earlier = kept.data.result_path().with_file_name("earlier-1");
    fs::create_dir(&earlier).unwrap();
    let owner = serde_json::json!({ "race": kept.race.id(), "tag": "0".repeat(16) });
    fs::write(earlier.join("race.json"), owner.to_string()).unwrap();
    assert_eq!(kept.hand_in(&field).await, RaceState::Reported);
}

/// It runs itself again, on a disk that never opens a result.
#[tokio::test]
#[ignore = "needs a C compiler"]
async fn a_disk_that_is_slow_to_find_a_paper_is_asked_again() {
    if let Some(folder) = std::env::var_os("STUCK_FOLDER") {
        let (key, data) = (keys(1).remove(0), DataFolder::new(folder));
        let client = Client::new(http_client(None).unwrap(), "http://127.0.0.1:9", key.public());
        let answer = client.hand_in_saved(&key, "a", &data).await;
        return assert!(
            matches!(&answer, Err(it @ Error::Unreadable(..)) if it.is_passing()),
            "{answer:?}"
        );
    }
    let folder = tempfile::tempdir().unwrap();
    let (earlier, shim) = (folder.path().join("earlier-1"), folder.path().join("stuck.so"));
    fs::create_dir(&earlier).unwrap();
    fs::write(earlier.join("result.json"), "").unwrap();
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tools/league/stuck.c");
    let built =
        Command::new("cc").args(["-shared", "-fPIC", source, "-ldl", "-o"]).arg(&shim).status();
    assert!(built.unwrap().success());
    let mut again = Command::new(std::env::current_exe().unwrap());
    again.args(["--ignored", "a_disk_that_is_slow_to_find_a_paper_is_asked_again"]);
    let said = again.env("LD_PRELOAD", shim).env("STUCK_FOLDER", folder.path()).output().unwrap();
    let said = String::from_utf8_lossy(&said.stdout);
    assert!(said.contains("ok. 1 passed"), "{said}");
}

#[tokio::test]
async fn one_races_paper_is_never_sent_for_another() {
    let field = Field::open("--seats 2").await;
    let (first, second) = (field.race().await, Kept::finished(field.race().await));
    let answer = field.copies[0].hand_in_saved(&first.keys[0], first.id(), &second.data).await;
    assert!(matches!(answer, Ok(None)), "{answer:?}");
}

/// As when PostgreSQL fails over to a replica that lags by a second. Seat 0 was cut off, and its rival had a receipt.
#[tokio::test]
async fn a_database_that_goes_back_by_a_moment_fines_nobody() {
    let field = Field::open("--seats 2 --hearing 0 --seconds 1").await;
    let race = field.race().await;
    field.result(&race, &race.start().finish(order("10"))).await.unwrap();
    let forget = "DELETE FROM papers; DELETE FROM placings; DELETE FROM players; UPDATE races SET state = 'open', result = NULL";
    field.sql(forget).await;
    let record = race.start().abandon(seat(0), Seats::NONE, Frame(120), &order("01"));
    field.record(&race, &record).await.unwrap();
    field.until_rated(&race).await;
    assert_eq!(field.placings(&race).await[1].fine, 0.0);
}

const TABLES: [&str; 5] = ["races", "papers", "placings", "players", "books"];

async fn back_up(field: &Field) {
    let save = |it| format!("CREATE TABLE old_{it} AS SELECT * FROM {it};");
    field.sql(&format!("BEGIN; {} COMMIT", TABLES.map(save).concat())).await;
}

/// Under copies that keep running, and so can't know of it.
async fn restore(field: &Field) {
    let restore = |it| format!("DELETE FROM {it}; INSERT INTO {it} SELECT * FROM old_{it};");
    field.sql(&format!("BEGIN; {} COMMIT", TABLES.map(restore).concat())).await;
}

/// The database is restored twice. Each time a rival hands in the latest race first, and the copy then commits more than it has lost.
#[tokio::test]
async fn a_player_finds_every_lost_paper_whatever_has_been_handed_in_since() {
    let (field, mut receipts, mut races) =
        (Field::open("--seats 2").await, Receipts::default(), Vec::new());
    for at in 0..4 {
        if at == 1 {
            back_up(&field).await;
        }
        races.push(Kept::finished(field.race().await));
        races[at].hand_in(&field).await;
        receipts.keep(at, races[at].receipt(&field));
    }
    let (copy, key) = (&field.copies[1], &races[0].race.keys[0]);
    assert!(receipts.check(copy, key).await.unwrap().is_empty());
    for _ in 0..2 {
        restore(&field).await;
        races[3].hand_in(&field).await;
        for _ in 0..5 {
            Kept::finished(field.race().await).hand_in(&field).await;
        }
        let doubted = receipts.check(copy, key).await.unwrap();
        let found = Vec::from_iter(doubted.iter().map(|it| (it.paper, it.is_lost)));
        assert_eq!(found, [(1, true), (2, true), (3, false)]);
        for (at, _) in found {
            races[at].hand_in(&field).await;
            receipts.keep(at, races[at].receipt(&field));
        }
        assert!(receipts.check(copy, key).await.unwrap().is_empty());
    }
}

#[tokio::test]
async fn while_nothing_is_lost_a_check_is_one_request_that_looks_at_no_paper() {
    let (field, mut receipts) = (Field::open("--seats 2").await, Receipts::default());
    let kept = Kept::finished(field.race().await);
    kept.hand_in(&field).await;
    (0..1000).for_each(|at| receipts.keep(at, kept.receipt(&field)));
    field.sql("ALTER TABLE papers RENAME TO gone").await;
    assert!(receipts.check(&field.copies[0], &kept.race.keys[0]).await.unwrap().is_empty());
    let metrics = http_client(None).unwrap().get(format!("{}/metrics", field.urls[0]));
    let metrics = metrics.send().await.unwrap().text().await.unwrap();
    assert!(
        metrics.lines().any(|it| it.ends_with(r#"/v1/books/{books}",status="200"} 1"#)),
        "{metrics}"
    );
    assert!(!metrics.contains("/v1/receipts"), "{metrics}");
}

/// Each race is filed in a book of its own, as if by a copy that was started for it.
#[tokio::test]
async fn many_books_are_asked_about_once_and_a_loss_among_them_is_still_found() {
    let (field, mut receipts) = (Field::open("--seats 2").await, Receipts::default());
    let mut races = Vec::new();
    for at in 0..7 {
        if at == 6 {
            back_up(&field).await;
        }
        races.push(Kept::finished(field.race().await));
        races[at].hand_in(&field).await;
        receipts.keep(at, races[at].receipt(&field));
        field.sql("UPDATE books SET number = number + 1").await;
    }
    let (copy, key) = (&field.copies[1], &races[0].race.keys[0]);
    assert!(receipts.check(copy, key).await.unwrap().is_empty());
    // Only the cover has the number 1.
    field.sql("DELETE FROM books WHERE number > 1").await;
    assert!(receipts.check(copy, key).await.unwrap().is_empty());
    restore(&field).await;
    let doubted = receipts.check(copy, key).await.unwrap();
    assert_eq!(Vec::from_iter(doubted.iter().map(|it| (it.paper, it.is_lost))), [(6, true)]);
}

/// A copy of protocol 4 takes the second paper, after the backup, and leaves the race's folio as it was.
#[tokio::test]
async fn a_receipts_folio_covers_a_paper_that_an_old_copy_has_filed() {
    for is_a_result in [true, false] {
        let (field, mut receipts) = (Field::open("--seats 2").await, Receipts::default());
        let first = Kept::abandoned(field.race().await, 1);
        first.hand_in(&field).await;
        back_up(&field).await;
        let second =
            if is_a_result { Kept::finished(first.race) } else { Kept::abandoned(first.race, 0) };
        second.hand_in(&field).await;
        field.sql("UPDATE races SET folio = (SELECT folio FROM old_races)").await;
        second.hand_in(&field).await;
        receipts.keep((), second.receipt(&field));
        restore(&field).await;
        let doubted = receipts.check(&field.copies[1], &second.race.keys[0]).await.unwrap();
        assert!(doubted.iter().any(|it| it.is_lost), "the loss goes unnoticed");
    }
}

/// Seat 1 was killed, and never had a record.
#[tokio::test]
#[should_panic(expected = "known issue L319")]
async fn an_abandoned_race_is_rated_again_once_its_papers_are_back() {
    let field = Field::open("--seats 2 --hearing 0 --seconds 1").await;
    back_up(&field).await;
    let kept = Kept::abandoned(field.race().await, 0);
    for failure in ["before the restore", "known issue L319"] {
        kept.hand_in(&field).await;
        field.until_rated(&kept.race).await;
        assert_eq!(field.places(&kept.race).await, "12", "{failure}");
        restore(&field).await;
        assert!(kept.is_lost(&field).await);
    }
}

/// A link to itself stands for any error of the disk.
#[cfg(unix)]
#[tokio::test]
async fn a_key_that_cannot_be_looked_at_is_not_replaced() {
    let (field, folder) = (Field::open("").await, tempfile::tempdir().unwrap());
    std::os::unix::fs::symlink("league.key", folder.path().join("league.key")).unwrap();
    let (data, database) = (folder.path().into(), fresh_database().await);
    assert!(
        why_not(&Settings { data, database, ..field.settings.clone() })
            .await
            .contains("league.key")
    );
}

/// The commands for a restore have marked the race. Its winner, who had a receipt for the result, is away.
#[tokio::test]
async fn a_restore_gives_a_duels_loser_no_win() {
    let field = Field::open("--seats 2 --hearing 0 --seconds 1").await;
    let kept = Kept::abandoned(field.race().await, 0);
    field.sql("UPDATE races SET lost = 1").await;
    kept.hand_in(&field).await;
    field.until_rated(&kept.race).await;
    assert_eq!(field.places(&kept.race).await, "--");
}

/// The loser's record and the winner's result both had a receipt, and only the loser is back.
#[tokio::test]
async fn nor_does_a_receipt_for_the_losers_record() {
    let field = Field::open("--seats 2 --hearing 0 --seconds 1").await;
    back_up(&field).await;
    let kept = Kept::abandoned(field.race().await, 0);
    kept.hand_in(&field).await;
    field.result(&kept.race, &kept.race.start().finish(order("10"))).await.unwrap();
    restore(&field).await;
    assert!(kept.is_lost(&field).await);
    kept.hand_in(&field).await;
    field.until_rated(&kept.race).await;
    assert_eq!(field.places(&kept.race).await, "--");
}

#[tokio::test]
async fn a_newer_record_that_returns_takes_back_the_win_of_an_older_one() {
    let field = Field::open("--seats 4 --hearing 0 --seconds 1").await;
    let race = field.race().await;
    let older = race.start().abandon(seat(3), Seats::NONE, Frame(120), &order("3210"));
    field.record(&race, &older).await.unwrap();
    field.until_rated(&race).await;
    assert_eq!(field.places(&race).await, "4321");
    field.sql("UPDATE races SET lost = 1").await;
    let newer = race.start().abandon(seat(0), Seats::NONE, Frame(240), &order("0123"));
    field.record(&race, &newer).await.unwrap();
    assert_eq!(field.places(&race).await, "----");
}

#[tokio::test]
async fn a_copy_that_can_keep_no_paper_is_not_healthy() {
    let field = Field::open("--seats 2").await;
    let health = async || {
        crate::requests::send(&field.urls[0], "GET /health", ("accept", "*/*"), b"").await.0
    };
    let race = field.race().await;
    // At first it has never tried. Then it has, and a player is turned away.
    for is_refused in [false, true] {
        field.sql("ALTER TABLE papers RENAME TO gone").await;
        if is_refused {
            assert_eq!(
                refusal(field.result(&race, &race.start().finish(order("01"))).await).0,
                503
            );
        }
        for _ in 0..10 {
            assert_eq!(health().await, 503);
        }
        field.sql("ALTER TABLE gone RENAME TO papers").await;
        assert_eq!((health().await, field.count("SELECT slot FROM papers").await), (200, 0));
    }
}
