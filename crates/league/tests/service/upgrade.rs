//! Players, papers and databases of another version.

mod rows;

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde_json::{Map, Value, json};
use skidline_league::League;
use skidline_league_client::{
    Entry, Error, KeptPaper, Paper, RacePage, RaceState, Receipts, Signed, http_client,
};
use skidline_net::{DataFolder, fresh_key, read_key};
use skidline_sync::{Abandonment, PROTOCOL_VERSION, RaceResult, Roster};

use crate::field::*;

fn fixture(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../fixtures/protocol-3").join(path)
}

fn text(path: &str) -> String {
    fs::read_to_string(fixture(path)).unwrap()
}

#[tokio::test]
async fn a_player_of_another_version_is_told_so_and_is_not_matched() {
    let field = Field::open("--seats 2").await;
    for (protocol, words) in
        [(PROTOCOL_VERSION - 1, "upgrade your game"), (PROTOCOL_VERSION + 1, "yet to be upgraded")]
    {
        let why = field.copies[0]
            .queue(&fresh_key(), &Entry { protocol, ..entry("") })
            .await
            .unwrap_err();
        assert!(
            why.is("other_version") && !why.is_passing() && why.to_string().contains(words),
            "{why}"
        );
    }
}

/// It would match the player, refuse the result, and fine those who finished.
#[tokio::test]
async fn a_player_will_not_queue_in_a_league_of_protocol_3() {
    let field = Field::open("").await;
    let old = field.answered_with(json!({ "key": field.copies[0].league(), "time": 0 })).await;
    assert!(matches!(old.greet().await, Err(Error::OldLeague)));
}

/// The last race of that database is still open. Three players finished it, and the line of the fourth failed.
#[tokio::test]
async fn a_database_of_protocol_3_goes_on_and_nobody_is_fined_for_a_version() {
    let folder = tempfile::tempdir().unwrap();
    copy_folder(&fixture("league"), folder.path());
    let field = rows::migrate(folder, "--seats 2").await;
    let (copy, data) = (&field.copies[0], &field.settings.data);
    let board: Value = copy.get("/v1/leaderboard").await.unwrap();
    assert_eq!(board, serde_json::from_str::<Value>(&text("league/leaderboard.json")).unwrap());

    let races = fs::read_dir(data.join(format!("player/league-{:?}", copy.league()))).unwrap();
    let mut races = Vec::from_iter(races.map(|it| it.unwrap().path()));
    races.sort();
    let name = |race: &Path| race.file_name().unwrap().to_str().unwrap().to_owned();
    let record = Abandonment::from_json(&text("league/dropouts-record.json")).unwrap();
    let [dropout, key] =
        ["dropout.key", "player/player.key"].map(|it| read_key(&data.join(it)).unwrap());
    copy.hand_in_abandonment(&dropout, &name(&races[3]), &record).await.unwrap();
    let mut states = Vec::new();
    for race in &races {
        let receipt = copy.hand_in_saved(&key, &name(race), &DataFolder::new(race)).await;
        states.push(receipt.unwrap().unwrap().state);
    }
    use RaceState::{Abandoned, Finished};
    assert_eq!(states, [Finished, Finished, Abandoned, Finished]);
    let page: RacePage = copy.get(&format!("/v1/races/{}", name(&races[3]))).await.unwrap();
    assert!(page.placings.len() == 4 && page.placings.iter().all(|it| it.fine == 0.0));

    let race = field.race_of(&[key, dropout]).await;
    field.result(&race, &race.start().finish(order("01"))).await.unwrap();
}

/// An upgraded player hands in its old papers again, since their receipts named none.
#[tokio::test]
async fn a_record_that_a_database_of_protocol_3_has_already_moves_nobody() {
    let folder = tempfile::tempdir().unwrap();
    copy_folder(&fixture("league"), folder.path());
    let field = rows::migrate(folder, "").await;
    let (copy, data) = (&field.copies[0], &field.settings.data);
    let races = fs::read_dir(data.join(format!("player/league-{:?}", copy.league()))).unwrap();
    let mut races = Vec::from_iter(races.map(|it| it.unwrap().path()));
    races.sort();
    let (name, its) = (races[2].file_name().unwrap().to_str().unwrap(), DataFolder::new(&races[2]));
    let key = read_key(&data.join("player/player.key")).unwrap();
    copy.hand_in_saved(&key, name, &its).await.unwrap().unwrap();
    let board: Value = copy.get("/v1/leaderboard").await.unwrap();
    assert_eq!(board, serde_json::from_str::<Value>(&text("league/leaderboard.json")).unwrap());
    let receipt = Paper::read(&its).unwrap().unwrap().receipt(&copy.league()).unwrap();
    assert!(copy.lost(&key, &[receipt]).await.unwrap().is_empty());
}

#[tokio::test]
async fn an_old_race_is_judged_by_its_own_rules_and_a_new_one_never_by_those() {
    let key = read_key(&fixture("two-results/seat-0.key")).unwrap();
    let [first, second] = ["first", "second"]
        .map(|it| RaceResult::from_json(&text(&format!("two-results/{it}.json"))).unwrap());
    for protocol in [3, PROTOCOL_VERSION] {
        let field = Field::open("").await;
        let mut roster: Value = serde_json::from_str(&text("two-results/roster.json")).unwrap();
        roster["protocol"] = protocol.into();
        let (id, names) = (roster["race"].as_str().unwrap(), json!(["A", "B", "C", "D"]));
        field
            .sql(&format!(
                "INSERT INTO races (id, roster, names, state, since, due) VALUES ('{id}', {}, '{names}', 'open', 0, 0)",
                bytes_of(&roster.to_string())
            ))
            .await;
        for (result, due) in [(&first, RaceState::Finished), (&second, RaceState::Conflict)] {
            let answer = field.copies[0].hand_in_result(&key, id, result).await;
            match protocol {
                3 => assert_eq!(answer.unwrap().state, due),
                _ => assert_eq!(refusal(answer), (422, "invalid".into())),
            }
        }
    }
}

#[tokio::test]
async fn a_database_of_protocol_4_is_migrated_whole_and_goes_on() {
    let (saved, folder) = (fixture("../saved-by-96d1da74"), tempfile::tempdir().unwrap());
    copy_folder(&saved.join("league"), folder.path());
    copy_folder(&saved.join("player"), &folder.path().join("player"));
    let field = rows::migrate(folder, "--seats 2").await;
    let (copy, data) = (&field.copies[0], field.settings.data.join("player"));
    let key = read_key(&data.join("player.key")).unwrap();
    let races = fs::read_dir(data.join(format!("league-{:?}", copy.league()))).unwrap();
    let races = Vec::from_iter(races.map(|it| it.unwrap().path()));
    let (mut receipts, mut renewed) = (Receipts::default(), 0);
    let receipt = |race: &Path| {
        Paper::read(&DataFolder::new(race)).unwrap().unwrap().receipt(&copy.league()).unwrap()
    };
    races.iter().for_each(|race| receipts.keep(race, receipt(race)));
    for doubted in receipts.check(copy, &key).await.unwrap() {
        let (race, name) = (doubted.paper, doubted.paper.file_name().unwrap().to_str().unwrap());
        assert!(!doubted.is_lost);
        copy.hand_in_saved(&key, name, &DataFolder::new(race)).await.unwrap().unwrap();
        receipts.keep(race, receipt(race));
        renewed += 1;

        let path = format!("/v1/races/{name}");
        let roster: Roster = copy.get(&format!("{path}/roster")).await.unwrap();
        let papers: Vec<KeptPaper> = copy.get(&format!("{path}/papers")).await.unwrap();
        let result: RaceResult =
            copy.get(&format!("{path}/papers/{}", papers[0].name)).await.unwrap();
        assert!(result.protocol() == 4 && result.verify(&roster).is_ok());
    }
    assert!(renewed == 3 && receipts.check(copy, &key).await.unwrap().is_empty());
    let board: Value = copy.get("/v1/leaderboard").await.unwrap();
    assert_eq!(
        board,
        serde_json::from_str::<Value>(&text("../saved-by-96d1da74/leaderboard.json")).unwrap()
    );
    let search = http_client(None).unwrap().get(format!("{}/players?q=aD", field.urls[0]));
    assert!(search.send().await.unwrap().text().await.unwrap().contains(&key.public().to_string()));

    let race = field.race_of(&[key.clone(), fresh_key()]).await;
    field.result(&race, &race.start().finish(order("01"))).await.unwrap();
    assert!(field.standings(&race).await.iter().any(|it| it.key == key.public() && it.races == 4));
}

#[tokio::test]
async fn a_database_of_protocol_5_is_migrated_whole_and_its_papers_move_nobody_again() {
    only_the_open_race_moves_anybody(migrate_whole("../saved-by-5b4cea25", "player").await).await;
}

#[tokio::test]
async fn a_database_of_protocol_6_is_migrated_whole_and_its_papers_move_nobody_again() {
    let field = migrate_whole("../saved-by-054b4d11/sqlite", "ada").await;
    only_the_open_race_moves_anybody(field).await;
}

#[tokio::test]
async fn after_that_no_receipt_is_in_doubt_and_all_is_served_as_it_was() {
    let field = migrate_whole("../saved-by-054b4d11/sqlite", "ada").await;
    let saved = |file| text(&format!("../saved-by-054b4d11/sqlite/{file}"));
    let (copy, mut receipts) = (&field.copies[0], Receipts::default());
    let signed: Vec<Signed> = serde_json::from_str(&saved("receipts.json")).unwrap();
    assert!(signed.len() > 10 && copy.lost(&fresh_key(), &signed).await.unwrap().is_empty());
    signed.into_iter().enumerate().for_each(|(at, it)| receipts.keep(at, it));
    assert!(receipts.check(copy, &fresh_key()).await.unwrap().is_empty());
    let served: Map<String, Value> = serde_json::from_str(&saved("served.json")).unwrap();
    for (path, was) in served {
        let is: Value = copy.get(&path).await.unwrap();
        assert!(has(&is, &was), "{path} was {was}, and is {is}");
    }
}

/// It may have more fields.
fn has(is: &Value, was: &Value) -> bool {
    match (is, was) {
        (Value::Object(is), Value::Object(was)) => {
            was.iter().all(|(name, was)| is.get(name).is_some_and(|is| has(is, was)))
        }
        (Value::Array(is), Value::Array(was)) => {
            is.len() == was.len() && is.iter().zip(was).all(|(is, was)| has(is, was))
        }
        _ => is == was,
    }
}

#[tokio::test]
async fn no_table_is_rewritten_while_an_older_copy_runs() {
    beside_an_older_copy(Duration::ZERO).await;
}

/// It has closed the connection that it began with, and has yet to open its next.
#[tokio::test]
async fn nor_beside_one_that_has_only_just_started() {
    beside_an_older_copy(Duration::from_millis(100)).await;
}

/// Its reads stand for a copy of any release.
async fn beside_an_older_copy(first_read: Duration) {
    let folder = tempfile::tempdir().unwrap();
    copy_folder(&fixture("../saved-by-96d1da74/league"), folder.path());
    let old = rows::Old::in_(folder).await;
    let settings = old.settings();
    if settings.database.is_none() {
        old.run("PRAGMA journal_mode = WAL").await;
    }
    let pool = old.pool().await;
    if first_read.is_zero() {
        sqlx::raw_sql("SELECT key FROM league").execute(&pool).await.unwrap();
    }
    let matching = async {
        tokio::time::sleep(first_read).await;
        loop {
            sqlx::raw_sql("SELECT key FROM tickets").execute(&pool).await.unwrap();
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    let opened =
        tokio::select! { opened = League::open(settings) => opened, never = matching => never };
    assert!(opened.is_err_and(|it| format!("{it:#}").contains("Stop every older copy")));
    let migrations = sqlx::raw_sql("SELECT version FROM _sqlx_migrations").fetch_all(&pool).await;
    assert_eq!(migrations.unwrap().len(), 3, "the older copies could not start again");
    pool.close().await;
    old.migrate("").await;
}

/// Each release keeps a connection only if this statement gives its key.
#[tokio::test]
async fn an_older_copy_that_was_missed_gets_no_connection() {
    let field = migrate_whole("../saved-by-054b4d11/sqlite", "ada").await;
    let pool = field.pool().await;
    assert!(sqlx::raw_sql("SELECT key FROM league").execute(&pool).await.is_err());
}

#[tokio::test]
async fn placings_that_would_go_to_other_players_or_be_lost_stop_the_migration() {
    for by_hand in [
        "DELETE FROM placings WHERE key = (SELECT MIN(key) FROM placings)",
        "DELETE FROM races WHERE id = (SELECT MIN(race) FROM placings)",
        "UPDATE placings SET key = replace(key, substr(key, 1, 8), '00000000') WHERE key = (SELECT MIN(key) FROM placings)",
    ] {
        let folder = tempfile::tempdir().unwrap();
        copy_folder(&fixture("../saved-by-054b4d11/sqlite/league"), folder.path());
        let old = rows::Old::in_(folder).await;
        old.run(by_hand).await;
        let refusal = League::open(old.settings()).await.err().expect(by_hand);
        assert!(format!("{refusal:#}").contains("a_placing_lacks_its_race"), "{refusal:#}");
        old.run("SELECT key, form FROM placings").await;
    }
}

/// A table is in the way of its last statements.
#[tokio::test]
async fn a_migration_that_is_cut_short_changes_nothing_and_can_be_run_again() {
    let folder = tempfile::tempdir().unwrap();
    copy_folder(&fixture("../saved-by-054b4d11/sqlite/league"), folder.path());
    let old = rows::Old::in_(folder).await;
    old.run("CREATE TABLE builds (name TEXT)").await;
    assert!(
        League::open(old.settings()).await.is_err_and(|it| format!("{it:#}").contains("builds"))
    );
    old.run("DROP TABLE builds").await;
    old.migrate("").await;
}

/// A roster's text has its build, which is the player's to name.
#[tokio::test]
async fn twelve_seats_keep_their_places_whatever_their_build_is_called() {
    let folder = tempfile::tempdir().unwrap();
    copy_folder(&fixture("../saved-by-054b4d11/sqlite/league"), folder.path());
    let (keys, id) = (Vec::from_iter(keys(12).iter().map(|it| it.public())), "1".repeat(27));
    let roster = json!({ "build": keys[11], "keys": keys, "race": id });
    let mut sql = format!(
        "INSERT INTO races (id, roster, names, state, since, due) VALUES ('{id}', '{roster}', '[]', 'finished', 0, 0);"
    );
    for (place, key) in (1..).zip(&keys) {
        sql += &format!(
            "INSERT INTO players (key, name, rating, uncertainty, fine, score, suspicion, races, wins, barred_until, met)
                VALUES ('{key}', '', 25, 8, 0, 1, 0, 1, 0, 0, '[]');
            INSERT INTO placings SELECT '{id}', '{key}', {place}, 0, '', form, 0.1, 0, 0, 0, 7, 0, 'null' FROM placings LIMIT 1;"
        );
    }
    sqlx::any::install_default_drivers();
    let file = format!("sqlite://{}", folder.path().join("league.sqlite").display());
    let pool = sqlx::AnyPool::connect(&file).await.unwrap();
    sqlx::raw_sql(sqlx::AssertSqlSafe(sql)).execute(&pool).await.unwrap();
    pool.close().await;
    rows::migrate(folder, "").await;
}

async fn migrate_whole(saved: &str, player: &str) -> Field {
    let (saved, folder) = (fixture(saved), tempfile::tempdir().unwrap());
    copy_folder(&saved.join("league"), folder.path());
    copy_folder(&saved.join(player), &folder.path().join("player"));
    rows::migrate(folder, "--seats 2").await
}

async fn only_the_open_race_moves_anybody(field: Field) {
    let (copy, data) = (&field.copies[0], field.settings.data.join("player"));
    let key = read_key(&data.join("player.key")).unwrap();
    let races = fs::read_dir(data.join(format!("league-{:?}", copy.league()))).unwrap();
    let mut races = Vec::from_iter(races.map(|it| it.unwrap().path()));
    races.sort();
    // Only the last was never handed in.
    for race in &races {
        let before: Value = copy.get("/v1/leaderboard").await.unwrap();
        let name = race.file_name().unwrap().to_str().unwrap();
        copy.hand_in_saved(&key, name, &DataFolder::new(race)).await.unwrap().unwrap();
        let after: Value = copy.get("/v1/leaderboard").await.unwrap();
        assert_eq!(before != after, Some(race) == races.last(), "{name}");
    }
    let race = field.race_of(&[key, fresh_key()]).await;
    field.result(&race, &race.start().finish(order("01"))).await.unwrap();
}
