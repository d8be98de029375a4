use serde_json::Value;

use super::*;
use crate::batch::{Batcher, By, Lane};
use crate::database::tests::database;

const INSERT: &str = "INSERT INTO races (id, roster, names, state, since, due) VALUES";

fn settings() -> Settings {
    clap::Parser::parse_from(["league", "--hearing", "3600"])
}

fn knocked() -> Door {
    let door = Door::default();
    door.knock();
    door
}

/// One copy is cut off with a note on its way, while another goes on.
#[tokio::test]
async fn a_note_that_comes_a_minute_late_makes_no_outage() {
    let (database, _folder) = database().await;
    let (began, new) = (1_000_000, Uptime { up_at: 0, up_since: 0, down_until: 0 });
    let (connection, gaps) =
        (&mut database.connect().await.unwrap(), "SELECT up_since, down_until FROM league");
    let first = write(connection, &new, [began, began, 0]).await.unwrap();
    let before: Vec<Value> = connection.select(gaps, []).await.unwrap();
    connection.run("UPDATE league SET up_at = up_at + 60000", []).await.unwrap();
    let last = write(connection, &first, [began + 1000, began, 0]).await.unwrap();
    assert_eq!(last.up_at, began + 60_000);
    write(connection, &last, [began + 61_000, began, 0]).await.unwrap();
    assert_eq!(connection.select::<Value>(gaps, []).await.unwrap(), before);
}

#[tokio::test]
async fn a_copy_whose_clock_is_seconds_behind_leaves_no_gap_for_the_others() {
    let (database, _folder) = database().await;
    let (connection, new) =
        (&mut database.connect().await.unwrap(), Uptime { up_at: 0, up_since: 0, down_until: 0 });
    let ahead = write(connection, &new, [1_010_000, 0, 0]).await.unwrap();
    assert_eq!(write(connection, &ahead, [1_000_000, 0, 0]).await.unwrap().up_at, ahead.up_at);
}

#[tokio::test]
async fn a_hearing_whose_end_passes_in_a_gap_keeps_the_time_that_it_had_left() {
    let ((database, _folder), now) = (database().await, unix_ms());
    let run = async |sql: String| {
        database.connect().await.unwrap().select::<Value>(&sql, []).await.unwrap()
    };
    run(format!("UPDATE league SET up_at = {now} - 1200000")).await;
    run(format!("{INSERT} ('0', '', '[]', 'reported', 0, {now} - 600000)")).await;
    let back_at = note(&database, &knocked(), &settings()).await.unwrap().up_at;
    assert!(back_at >= now);
    assert_eq!(run("SELECT due FROM races".into()).await[0]["due"], back_at + 600_000);
}

#[tokio::test]
async fn a_gap_lasts_until_the_note_that_ends_it_has_the_database() {
    let ((database, _folder), door, settings) = (database().await, knocked(), settings());
    let busy = database.connect().await.unwrap();
    let last = Uptime { up_at: 0, up_since: 0, down_until: 0 };
    let free = async {
        tokio::time::sleep(Duration::from_millis(5)).await;
        let freed_at = unix_ms();
        drop(busy);
        freed_at
    };
    let (noted, freed_at) = tokio::join!(note_after(last, &database, &door, &settings), free);
    assert!(noted.unwrap().up_at >= freed_at);
}

#[tokio::test]
async fn a_note_from_the_future_that_another_copy_mends_is_no_rewind() {
    let ((database, _folder), door) = (database().await, knocked());
    let set = async |up_at: i64| {
        let sql = format!("UPDATE league SET up_at = {up_at}");
        database.connect().await.unwrap().run(&sql, []).await.unwrap();
    };
    database.servers.handle_note(0, unix_ms() + 7_200_000);
    set(unix_ms()).await;
    let mended = note(&database, &door, &settings()).await.unwrap();
    assert_eq!(database.servers.last_changed(), None);
    set(mended.up_at - 1).await;
    note(&database, &door, &settings()).await.unwrap();
    assert!(database.servers.last_changed().is_some());
}

#[test]
fn a_copys_start_is_no_request() {
    let (began, door) = (unix_ms(), Door::default());
    assert_eq!(door.last_knock(), 0);
    std::thread::sleep(Duration::from_millis(2));
    door.knock();
    assert!(door.last_knock() >= began);
}

/// The last copy noted that it was up until it was killed, though the proxy was dead by then.
#[tokio::test]
async fn a_start_amid_a_cut_hides_no_outage() {
    let ((database, _folder), door) = (database().await, Door::default());
    let killed_at = unix_ms() - 10_000;
    let sql = format!("UPDATE league SET up_at = {killed_at}");
    database.connect().await.unwrap().run(&sql, []).await.unwrap();
    assert_eq!(note(&database, &door, &settings()).await.unwrap().up_at, killed_at);
    door.knock();
    assert!(note(&database, &door, &settings()).await.unwrap().down_until > killed_at + GAP_MS);
}

#[test]
fn the_shortest_quiet_time_leaves_a_gap() {
    let last = Instant::now() - (QUIET - Duration::from_millis(GAP_MS as u64 - 1));
    assert_eq!(Door(Some(last..last).into()).open_since(), None);
}

/// The league is down for 40 s, and comes back with its clock set back by 60.
#[tokio::test]
#[should_panic(expected = "known issue L1024")]
async fn a_clock_that_is_set_back_hides_no_outage() {
    let (database, _folder) = database().await;
    let (connection, new) =
        (&mut database.connect().await.unwrap(), Uptime { up_at: 0, up_since: 0, down_until: 0 });
    let last = write(connection, &new, [1_060_000, 900_000, 0]).await.unwrap();
    let back = write(connection, &last, [1_040_000, 1_040_000, 0]).await.unwrap();
    assert!(back.down_until > last.down_until, "known issue L1024: it goes by a quitter's record");
}

/// How many of two races, one open and one in its hearing, keep their ends when the clock is found to be an hour behind their call.
async fn ends_kept_of_races_from_the_future() -> usize {
    let ((database, _folder), then) = (database().await, unix_ms() + 3_600_000);
    let run = async |sql: String| {
        database.connect().await.unwrap().select::<Value>(&sql, []).await.unwrap()
    };
    let (id, due) = (Race::id_at(then), then + 3_672_000);
    run(format!("UPDATE league SET up_at = {then}")).await;
    for state in ["open", "reported"] {
        let race = format!("'{id}{state}', '', '[]', '{state}', {then}, {due}");
        run(format!("{INSERT} ({race})")).await;
    }
    note(&database, &knocked(), &settings()).await.unwrap();
    run(format!("SELECT id FROM races WHERE due = {due}")).await.len()
}

#[tokio::test]
async fn a_clock_that_is_behind_for_a_moment_cuts_no_race_short() {
    assert_eq!(ends_kept_of_races_from_the_future().await, 2);
}

/// The database is just as in the test above, but it is the earlier clock that was wrong.
#[tokio::test]
#[should_panic(expected = "known issue L1030")]
async fn a_race_that_was_called_by_a_fast_clock_is_heard_in_time() {
    let kept = ends_kept_of_races_from_the_future().await;
    assert_eq!(kept, 0, "known issue L1030: it waits until that clock's time");
}

#[tokio::test]
async fn a_failed_health_check_is_an_outage_only_in_a_gap() {
    // A note that is a little ahead is another copy's.
    for (by, ago, is_an_outage) in
        [(By::League, 4000, false), (By::Check, 4000, true), (By::Check, -20_000, false)]
    {
        let ((database, _folder), now) = (database().await, Instant::now());
        let door = Door(Some(now - Duration::from_secs(25)..now).into());
        let metrics = crate::metrics::Metrics::new();
        let lane = Lane { name: "nonces", pace_ms: 0, most: 1 };
        let fail = async |_, _: Vec<()>| -> Result<Vec<()>> { anyhow::bail!("cut off") };
        let batches = Batcher::new(lane, &database, &metrics, fail);
        assert!(batches.ask_by(by, ()).await.is_err());
        let sql = format!("UPDATE league SET up_at = {}, down_until = 0", date(now) - ago);
        database.connect().await.unwrap().run(&sql, []).await.unwrap();
        let noted = note(&database, &door, &settings()).await.unwrap();
        assert_eq!(noted.down_until > 0, is_an_outage, "{ago}");
    }
}
