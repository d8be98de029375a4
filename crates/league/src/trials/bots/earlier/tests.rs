use super::*;

#[tokio::test]
async fn a_league_of_bots_moves_aside_whole_unless_it_runs_and_no_other_does() {
    let (live, folder) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let open = async |folder: &Path| {
        let options = SqliteConnectOptions::new().filename(folder.join("league.sqlite"));
        options.create_if_missing(true).connect().await.unwrap()
    };
    let mut running = open(live.path()).await;
    let sql = "PRAGMA journal_mode = WAL; CREATE TABLE races (id TEXT)";
    sqlx::raw_sql(sql).execute(&mut running).await.unwrap();
    fs::write(live.path().join("league.key"), "").unwrap();
    let why_not = async || set_aside(live.path(), &["Ada"]).await.unwrap_err().to_string();
    assert!(why_not().await.contains("not one of bots"));
    fs::write(live.path().join("Ada.log"), "").unwrap();
    assert!(why_not().await.contains("is in use"));

    // As a league that is killed leaves it.
    for run in 1..=2 {
        for name in ["league.sqlite", "league.sqlite-wal", "league.key", "Ada.log"] {
            fs::copy(live.path().join(name), folder.path().join(name)).unwrap();
        }
        set_aside(folder.path(), &["Ada"]).await.unwrap();
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), run);
        let mut kept = open(&folder.path().join(format!("earlier-{run}"))).await;
        sqlx::raw_sql("SELECT * FROM races").execute(&mut kept).await.unwrap();
    }
}

#[tokio::test]
async fn a_trial_keeps_its_folder_while_it_runs_and_no_longer() {
    let folder = tempfile::tempdir().unwrap();
    let running = take(folder.path(), &["Ada"]).await.unwrap();
    fs::write(folder.path().join("league.key"), "").unwrap();
    assert!(take(folder.path(), &["Ada"]).await.unwrap_err().to_string().contains("another trial"));
    drop(running);
    take(folder.path(), &["Ada"]).await.unwrap();
    assert!(folder.path().join("earlier-1/league.key").exists());
}
