use super::*;

/// One copy is cut off with a note on its way, while another goes on.
#[tokio::test]
async fn a_note_that_comes_a_minute_late_makes_no_outage() {
    let folder = tempfile::tempdir().unwrap();
    let url = format!("sqlite://{}?mode=rwc", folder.path().join("league.sqlite").display());
    let database = Database::open(&url, skidline_net::fresh_key().public(), true).await.unwrap();
    let (began, new) = (1_000_000, Uptime { up_at: 0, up_since: 0, down_until: 0 });
    let first = write(&database, &new, began, began).await.unwrap();
    let sql = "UPDATE league SET up_at = up_at + 60000";
    database.connect().await.unwrap().run(sql, []).await.unwrap();
    let last = write(&database, &first, began + 1000, began).await.unwrap();
    let next = write(&database, &last, began + 61_000, began).await.unwrap();
    assert_eq!((next.up_since, next.down_until), (first.up_since, first.down_until));
}
