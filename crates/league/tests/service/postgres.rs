//! What only PostgreSQL can show.

use std::time::{Duration, Instant};

use skidline_league::League;
use sqlx::{Connection, PgConnection};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::field::*;
use crate::requests::send;

async fn connect(field: &Field) -> PgConnection {
    let url = field.settings.database.as_ref().expect("SKIDLINE_TEST_POSTGRES names a server");
    PgConnection::connect(url).await.unwrap()
}

/// The test plays a copy that is paused as it reads. Like one behind PgBouncer, it has no `tcp_user_timeout`.
#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_copy_that_is_paused_as_it_reads_loses_its_locks() {
    let field = Field::open("--seats 2").await;
    let (race, mut paused) = (field.race().await, connect(&field).await);
    let sql =
        "SET application_name = 'skidline league paused'; BEGIN; SELECT id FROM races FOR UPDATE";
    sqlx::raw_sql(sql).execute(&mut paused).await.unwrap();
    let endless = "SELECT repeat('x', 10000), generate_series(1, 1000000000)";
    let mut reading = Box::pin(sqlx::raw_sql(endless).execute(&mut paused));
    let is_at_it = "SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND query LIKE 'SELECT repeat%'";
    while field.count(is_at_it).await == 0 {
        if timeout(Duration::from_millis(10), &mut reading).await.is_ok() {
            break;
        }
    }
    let (result, began) = (race.start().finish(order("01")), Instant::now());
    while field.result(&race, &result).await.is_err() {
        assert!(began.elapsed() < Duration::from_secs(120), "the race stays locked");
    }
    assert_eq!(field.places(&race).await, "12");
}

/// A lock stands in for load, by keeping each connection busy.
#[tokio::test]
#[ignore = "needs PostgreSQL"]
#[should_panic(expected = "known issue L465")]
async fn two_copies_leave_the_backup_one_of_pgbouncers_twenty_servers() {
    let field = Field::open("").await;
    let (mut locker, began, mut load) = (connect(&field).await, Instant::now(), JoinSet::new());
    // In the order in which the chores take them, or it could deadlock with one.
    let sql = "BEGIN; LOCK nonces; LOCK tickets; LOCK players";
    sqlx::raw_sql(sql).execute(&mut locker).await.unwrap();
    let sessions = "SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND application_name LIKE 'skidline league %'";
    while began.elapsed() < Duration::from_secs(120) {
        for url in field.urls.iter().cycle().take(8) {
            for target in ["GET /v1/leaderboard", "GET /health", "GET /v1/books/0000000000000000"] {
                let url = url.clone();
                load.spawn(async move { send(&url, target, ("accept", "*/*"), b"").await });
            }
        }
        sleep(Duration::from_secs(1)).await;
        let taken = field.count(sessions).await;
        assert!(taken < 20, "known issue L465: they have {taken}");
    }
}

/// The test plays a copy whose note waits for a standby that has been promoted.
#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_start_does_not_wait_for_a_note_that_is_never_committed() {
    let field = Field::open("").await;
    let mut stuck = connect(&field).await;
    sqlx::raw_sql("BEGIN; UPDATE league SET up_at = 1").execute(&mut stuck).await.unwrap();
    // The limit only turns a hang into a failure.
    let start = timeout(Duration::from_secs(60), League::open(field.settings.clone())).await;
    start.expect("it neither serves nor ends").unwrap();
}

#[tokio::test]
async fn a_database_may_be_named_by_two_hosts() {
    let field = Field::open("").await;
    let mut settings = field.settings.clone();
    settings.database = Some("postgres://127.0.0.1:1,127.0.0.1:2/league".into());
    let why = format!("{:#}", skidline_league::League::open(settings).await.err().unwrap());
    assert!(!why.contains("invalid port"), "neither is tried: {why}");
}
