use tempfile::TempDir;

use super::*;

pub async fn database() -> (Database, TempDir) {
    let folder = tempfile::tempdir().unwrap();
    let url = format!("sqlite://{}?mode=rwc", folder.path().join("league.sqlite").display());
    (Database::open(&url, skidline_net::fresh_key().public(), true).await.unwrap(), folder)
}

#[tokio::test]
async fn no_batch_waits_for_a_scan() {
    let (database, _folder) = database().await;
    let mut scan = database.connect_for_scan().await.unwrap();
    scan.run("BEGIN", []).await.unwrap();
    scan.run("SELECT key FROM tickets", []).await.unwrap();
    let mut batch = database.begin().await.unwrap();
    batch.run("UPDATE league SET up_at = 1", []).await.unwrap();
    batch.commit().await.unwrap();
}

#[tokio::test]
async fn an_upgrade_is_an_outage_whose_hearings_are_reviewed() {
    let (folder, key) = (tempfile::tempdir().unwrap(), skidline_net::fresh_key().public());
    let url = format!("sqlite://{}?mode=rwc", folder.path().join("league.sqlite").display());
    let open = async || Database::open(&url, key, true).await.unwrap();
    let (new, again) = (open().await, open().await);
    assert_eq!([new.servers.to_review(), again.servers.to_review()], [None, None]);
    let mut connection = new.connect().await.unwrap();
    connection.run("DELETE FROM _sqlx_migrations WHERE version = 8", []).await.unwrap();
    connection.run("UPDATE league SET up_at = 1000", []).await.unwrap();
    assert!(open().await.servers.to_review().is_some());
    let noted = connection.select::<Value>("SELECT id FROM league WHERE down_until = 1000", []);
    assert_eq!(noted.await.unwrap().len(), 1);
}

/// A start gives up as it waits for the tables. Older copies would be waiting behind it.
#[tokio::test]
#[should_panic(expected = "known issue L1032")]
async fn an_upgrade_that_is_cut_short_is_reviewed_from_its_beginning() {
    let (folder, key) = (tempfile::tempdir().unwrap(), skidline_net::fresh_key().public());
    let url = format!("sqlite://{}?mode=rwc", folder.path().join("league.sqlite").display());
    let old = Database::open(&url, key, true).await.unwrap();
    let mut connection = old.connect().await.unwrap();
    connection.run("DELETE FROM _sqlx_migrations WHERE version = 8", []).await.unwrap();
    connection.run("BEGIN IMMEDIATE", []).await.unwrap();
    assert!(Database::open(&url, key, false).await.is_err());
    let ended = Instant::now();
    connection.run("COMMIT", []).await.unwrap();
    let outage = Database::open(&url, key, false).await.unwrap().servers.to_review().unwrap();
    assert!(outage.start < ended, "known issue L1032: the hearings of that time stay as they are");
}
