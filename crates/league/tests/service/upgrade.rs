//! Players, papers and databases of another version.

mod rows;

use std::fs;
use std::path::{Path, PathBuf};

use serde_json::{Value, json};
use skidline_league_client::{
    Entry, Error, KeptPaper, Paper, RacePage, RaceState, Receipts, http_client,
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

<<<<<<< HEAD
/// Copies a SQLite file of an earlier release into `database`, which it gives that release's tables. For each row that is kept
/// for good it gives a query, which finds it if it is as it was to the last column.
async fn move_in(file: &Path, database: Option<&str>) -> Vec<String> {
    let from = sqlx::SqlitePool::connect(&format!("sqlite://{}", file.display())).await.unwrap();
    let texts = async |sql: String| -> Vec<String> {
        sqlx::query_scalar(AssertSqlSafe(sql)).fetch_all(&from).await.unwrap()
    };
    let (mut inserts, mut finds) = (String::new(), Vec::new());
    for table in texts(
        "SELECT name FROM sqlite_master WHERE type = 'table' AND name NOT LIKE '%sqlx%'".into(),
    )
    .await
    {
        let columns = texts(format!("SELECT name FROM pragma_table_info('{table}')")).await;
        let row = |each: &dyn Fn(&String) -> String, between| {
            format!(
                "SELECT {} FROM {table}",
                Vec::from_iter(columns.iter().map(each)).join(between)
            )
        };
        for values in texts(row(&|it| format!("quote({it})"), " || ',' || ")).await {
            inserts += &format!("INSERT INTO {table} VALUES ({values});");
        }
        // The rest is swept, or says when the league was up.
        if ["players", "races", "papers", "placings", "links", "books"].contains(&&*table) {
            let is_same = |it: &String| format!("'{it} IS NOT DISTINCT FROM ' || quote({it})");
            let rows = texts(row(&is_same, " || ' AND ' || ")).await;
            finds
                .extend(rows.iter().map(|it| format!("SELECT 1 AS found FROM {table} WHERE {it}")));
        }
    }
    let migrations = texts("SELECT description FROM _sqlx_migrations".into()).await.len();
    from.close().await;
    if let Some(database) = database {
        let to = sqlx::PgPool::connect(database).await.unwrap();
        let migration = |(version, name): (i64, &'static str)| {
            let path = format!("{}/migrations/{version}_{name}.sql", env!("CARGO_MANIFEST_DIR"));
            let sql = AssertSqlSafe(fs::read_to_string(path).unwrap()).into_sql_str();
            Migration::new(version, name.into(), MigrationType::Simple, sql, false)
        };
        let names = ["league", "holds", "fairness", "pairs", "finding", "folios"];
        let released = (1..).zip(names).take(migrations).map(migration).collect();
        Migrator::with_migrations(released).run(&to).await.unwrap();
        sqlx::raw_sql(AssertSqlSafe(inserts)).execute(&to).await.unwrap();
    }
    finds
}

||||||| bd98d02d (Put the tree back to 5b4cea25)
/// Copies a SQLite file of the release 96d1da74 into `database`, which it gives that release's tables. For each row that is kept
/// for good it gives a query, which finds it if it is as it was to the last column.
async fn move_in(file: &Path, database: Option<&str>) -> Vec<String> {
    let from = sqlx::SqlitePool::connect(&format!("sqlite://{}", file.display())).await.unwrap();
    let texts = async |sql: String| -> Vec<String> {
        sqlx::query_scalar(AssertSqlSafe(sql)).fetch_all(&from).await.unwrap()
    };
    let (mut inserts, mut finds) = (String::new(), Vec::new());
    for table in texts(
        "SELECT name FROM sqlite_master WHERE type = 'table' AND name NOT LIKE '%sqlx%'".into(),
    )
    .await
    {
        let columns = texts(format!("SELECT name FROM pragma_table_info('{table}')")).await;
        let row = |each: &dyn Fn(&String) -> String, between| {
            format!(
                "SELECT {} FROM {table}",
                Vec::from_iter(columns.iter().map(each)).join(between)
            )
        };
        for values in texts(row(&|it| format!("quote({it})"), " || ',' || ")).await {
            inserts += &format!("INSERT INTO {table} VALUES ({values});");
        }
        // The rest is swept, or says when the league was up.
        if ["players", "races", "papers", "placings", "links"].contains(&&*table) {
            let is_same = |it: &String| format!("'{it} IS NOT DISTINCT FROM ' || quote({it})");
            let rows = texts(row(&is_same, " || ' AND ' || ")).await;
            finds
                .extend(rows.iter().map(|it| format!("SELECT 1 AS found FROM {table} WHERE {it}")));
        }
    }
    from.close().await;
    if let Some(database) = database {
        let to = sqlx::PgPool::connect(database).await.unwrap();
        let migration = |(version, name): (i64, &'static str)| {
            let path = format!("{}/migrations/{version}_{name}.sql", env!("CARGO_MANIFEST_DIR"));
            let sql = AssertSqlSafe(fs::read_to_string(path).unwrap()).into_sql_str();
            Migration::new(version, name.into(), MigrationType::Simple, sql, false)
        };
        let released = (1..).zip(["league", "holds", "fairness"]).map(migration).collect();
        Migrator::with_migrations(released).run(&to).await.unwrap();
        sqlx::raw_sql(AssertSqlSafe(inserts)).execute(&to).await.unwrap();
    }
    finds
}

=======
>>>>>>> parent of bd98d02d (Put the tree back to 5b4cea25)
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

<<<<<<< HEAD
#[tokio::test]
async fn a_database_of_protocol_5_is_migrated_whole_and_its_papers_move_nobody_again() {
    let (saved, folder) = (fixture("../saved-by-5b4cea25"), tempfile::tempdir().unwrap());
    copy_folder(&saved.join("league"), folder.path());
    copy_folder(&saved.join("player"), &folder.path().join("player"));
    let database = fresh_database().await;
    let finds = move_in(&folder.path().join("league.sqlite"), database.as_deref()).await;
    let field = Field::open_in(folder, database, "--seats 2").await;
    assert!(finds.len() >= 30);
    // No request has come, so the last note is still that of the old copy.
    assert_eq!(field.count("SELECT id FROM league WHERE down_until >= up_at").await, 1);
    for find in &finds {
        assert_eq!(field.count(find).await, 1, "{find}");
    }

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
||||||| bd98d02d (Put the tree back to 5b4cea25)
=======
/// The league was stopped during the last of the player's three races.
#[tokio::test]
async fn a_database_of_protocol_5_goes_on_and_counts_its_open_race_once() {
    let folder = tempfile::tempdir().unwrap();
    copy_folder(&fixture("../protocol-5/league"), folder.path());
    let field = Field::open_in(folder, None, "").await;
    let (copy, data) = (&field.copies[0], field.settings.data.join("player"));
    let saved: Value =
        serde_json::from_str(&text("../protocol-5/league/leaderboard.json")).unwrap();
    assert_eq!(copy.get::<Value>("/v1/leaderboard").await.unwrap(), saved);

    let key = read_key(&data.join("player.key")).unwrap();
    let races = || fs::read_dir(data.join(format!("league-{:?}", copy.league()))).unwrap();
    for race in races().chain(races()).map(Result::unwrap) {
        let (name, its) = (race.file_name().into_string().unwrap(), DataFolder::new(race.path()));
        let receipt = copy.hand_in_saved(&key, &name, &its).await.unwrap().unwrap();
        assert_eq!(receipt.state, RaceState::Finished);
    }
    for player in saved["players"].as_array().unwrap() {
        let path = format!("/v1/players/{}", player["key"].as_str().unwrap());
        let page: Value = copy.get(&path).await.unwrap();
        let won = u64::from(player["name"] == "Di");
        assert_eq!(page["standing"]["races"], 3, "{page}");
        assert_eq!(page["standing"]["wins"], player["wins"].as_u64().unwrap() + won);
    }
>>>>>>> parent of bd98d02d (Put the tree back to 5b4cea25)
}
