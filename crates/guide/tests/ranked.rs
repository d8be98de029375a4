//! The released tutorial's players as processes, and the `BlockingClient` that they are made of.

use std::path::Path;
use std::process::{Child, Command, Stdio};

use clap::Parser;
use skidline_league::{League, Settings};
use skidline_league_client::{BlockingClient, Entry, Error};
use skidline_net::fresh_key;
use skidline_sync::{Config, Finality, PublicKey};
use tokio::net::TcpListener;
use tokio::runtime::Runtime;

/// It serves until the runtime is dropped.
fn league(folder: &Path) -> (Runtime, String, PublicKey) {
    let mut settings = Settings::parse_from("league --seats 3 --seconds 4".split(' '));
    (settings.data, settings.database) = (folder.join("league"), None);
    let runtime = Runtime::new().unwrap();
    let league = runtime.block_on(League::open(settings)).unwrap();
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let (url, key) = (format!("http://{}", listener.local_addr().unwrap()), league.public_key());
    runtime.spawn(league.serve(listener));
    (runtime, url, key)
}

fn player(folder: &Path, name: &str, url: &str, key: PublicKey) -> Child {
    let mut command = Command::new(env!("CARGO_BIN_EXE_coins-ranked"));
    command.args([name, url, &key.to_string()]).current_dir(folder);
    command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
}

#[test]
fn three_players_race_twice_and_see_the_leaderboard() {
    let folder = tempfile::tempdir().unwrap();
    let (_serving, url, key) = league(folder.path());
    for races in 1..=2 {
        for child in ["Ann", "Bob", "Cy"].map(|name| player(folder.path(), name, &url, key)) {
            let output = child.wait_with_output().unwrap();
            assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
            let said = String::from_utf8(output.stdout).unwrap();
            assert!(
                said.contains("verified Finished")
                    && said.contains("the league has it as Finished")
            );
            assert_eq!(said.matches(&format!("races {races}")).count(), 3, "{said}");
        }
    }
}

#[test]
fn a_race_that_too_few_come_to_is_called_off() {
    let folder = tempfile::tempdir().unwrap();
    let (_serving, url, key) = league(folder.path());
    let ann = player(folder.path(), "Ann", &url, key);
    std::thread::scope(|scope| {
        for _no_show in 0..2 {
            let league = BlockingClient::connect(&url, key, fresh_key()).unwrap();
            scope.spawn(move || {
                let called = league.queue(Entry::default(), || false).unwrap().unwrap();
                let eager = Config { finality: Finality::Eager, ..Config::default() };
                assert_eq!(called.into_setup(eager).config.finality, Finality::Strict);
            });
        }
    });
    let said = String::from_utf8(ann.wait_with_output().unwrap().stderr).unwrap();
    assert!(said.contains("too few"), "{said}");
}

#[test]
fn a_player_may_leave_the_queue_and_believes_only_the_pinned_key() {
    let folder = tempfile::tempdir().unwrap();
    let (_serving, url, key) = league(folder.path());
    let misled = BlockingClient::connect(&url, fresh_key().public(), fresh_key());
    assert!(matches!(misled, Err(Error::NotTheLeague)));
    let league = BlockingClient::connect(&url, key, fresh_key()).unwrap();
    assert!(league.queue(Entry::default(), || true).unwrap().is_none());
}

/// A league that is restored from a backup needs it, to take the race back.
#[test]
fn a_player_has_saved_its_call_by_the_time_that_it_races() {
    let folder = tempfile::tempdir().unwrap();
    let (_serving, url, key) = league(folder.path());
    let mut players = ["Ann", "Bob", "Cy"].map(|name| player(folder.path(), name, &url, key));
    fn has(folder: &Path, name: &str) -> bool {
        let mut entries = std::fs::read_dir(folder).into_iter().flatten().flatten();
        entries
            .any(|it| it.file_name().to_string_lossy().starts_with(name) || has(&it.path(), name))
    }
    while !has(folder.path(), "call-") && players[0].try_wait().unwrap().is_none() {
        std::thread::sleep(std::time::Duration::from_millis(10));
    }
    let is_in_time = has(folder.path(), "call-") && !has(folder.path(), "result.json");
    players.iter_mut().for_each(|it| drop(it.kill().and_then(|()| it.wait())));
    assert!(is_in_time);
}
