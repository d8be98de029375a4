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
