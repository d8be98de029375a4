//! A race starts once, whatever happens to disks.

use std::fs::{self, File};
use std::time::Duration;

use nix::sys::signal::Signal;

use crate::by_hand::host;
use crate::{Bench, Running, fleet, wait_until};

/// What follows the key in an entry.
pub const LIFE: &str = "+0011223344556677";

/// Leaves each machine only a copy of its key.
pub fn lose_disks(bench: &Bench, seats: usize) {
    for seat in 0..seats {
        fs::rename(bench.path(&format!("data-{seat}")), bench.path(&format!("lost-{seat}")))
            .unwrap();
    }
}

/// The processes that write `traces` are launched a second time. If they could, they would start at once.
pub fn assert_no_start<const N: usize>(
    bench: &Bench,
    traces: [&str; N],
    launch: impl Fn(usize) -> Running,
) {
    traces.iter().for_each(|trace| bench.write(trace, ""));
    let again: [_; N] = std::array::from_fn(launch);
    wait_until("all run", || traces.iter().all(|it| !bench.events(it, "start").is_empty()));
    std::thread::sleep(Duration::from_secs(6));
    for ev in ["input", "show", "settle", "end"] {
        assert!(traces.iter().all(|it| bench.events(it, ev).is_empty()), "a trace has `{ev}`");
    }
    drop(again);
}

#[test]
fn peers_that_come_back_with_only_their_keys_and_the_roster_do_not_race_again() {
    let bench = Bench::new();
    let flags = |seat| format!("--seconds 3 --listen {}:{}", host(), 7700 + seat);
    let first = [0, 1, 2].map(|seat| {
        bench.ok(&format!("keygen {seat}.key"));
        let files = format!("--roster roster.json --key {seat}.key --data data-{seat}");
        let mut peer = bench.command(&format!("peer --announce {files} {}", flags(seat)));
        Running::spawn(peer.stdout(File::create(bench.path(&format!("{seat}.said"))).unwrap()))
    });
    let said = || [0, 1, 2].map(|seat| bench.read(&format!("{seat}.said")));
    wait_until("all have announced", || said().iter().all(|it| it.ends_with('\n')));
    bench.ok(&format!("roster {}", said().concat()));
    first.into_iter().for_each(|peer| drop(peer.ok()));
    assert!(said().iter().all(|it| it.contains("\nfinished")), "{:?}", said());
    bench.ok("verify data-0/result.json data-2/result.json --roster roster.json");

    lose_disks(&bench, 3);
    let traces = ["seat-0.jsonl", "seat-1.jsonl", "seat-2.jsonl"];
    assert_no_start(&bench, traces, |seat| {
        let files = format!("--key {seat}.key --data data-{seat} --trace {}", traces[seat]);
        bench.start(&format!("peer --announce --roster roster.json {files} {}", flags(seat)))
    });
}

#[test]
fn nor_do_the_hosts_of_a_fleet() {
    let bench = Bench::new();
    fleet::plan(&bench, 7720, 2, "--seconds 3 --out plan");
    let first = [0, 1].map(|seat| fleet::run(&bench, seat));
    fleet::make_rosters(&bench, 2, 1);
    assert!(first.map(Running::ok).iter().all(|it| it.contains("race-0000: finished")));
    bench.fails("fleet roster plan host-0 host-1", 2, "has its rosters already");

    lose_disks(&bench, 2);
    let traces = ["host-0/race-0000/seat-0.jsonl", "host-1/race-0000/seat-1.jsonl"];
    assert_no_start(&bench, traces, |seat| fleet::run(&bench, seat));
}

#[test]
fn no_roster_is_made_without_every_life() {
    let bench = Bench::new();
    let [a, b] = ["a", "b"].map(|name| bench.ok(&format!("keygen {name}.key")).trim().to_owned());
    bench.fails(&format!("roster {a} {b}"), 2, "--announce");
    bench.fails(&format!("roster {a}{LIFE} {b}"), 2, "seat 1 has no life");
    assert!(!bench.path("roster.json").exists());
    bench.ok(&format!("roster {a}{LIFE} {b}{LIFE}"));
    let first = bench.read("roster.json");
    bench.ok(&format!("roster {a}{LIFE} {b}{LIFE}"));
    assert_eq!(bench.read("roster.json.earlier-1"), first, "the last race's is kept");
}

#[test]
fn a_key_that_a_roster_replaces_by_mistake_is_kept_private() {
    use std::os::unix::fs::PermissionsExt;

    let bench = Bench::new();
    let [a, b] = ["a", "b"].map(|it| bench.ok(&format!("keygen {it}.key")).trim().to_owned());
    let key = bench.read("a.key");
    bench.ok(&format!("roster --out a.key {a}{LIFE} {b}{LIFE}"));
    assert_eq!(bench.read("a.key.earlier-1"), key);
    let mode = bench.path("a.key.earlier-1").metadata().unwrap().permissions().mode();
    assert_eq!(mode & 0o077, 0);
}

#[test]
fn a_peer_that_waits_for_its_roster_can_be_interrupted() {
    let bench = Bench::new();
    bench.ok("keygen a.key");
    let mut peer = bench.command("peer --announce --key a.key --roster roster.json --data data");
    let peer = Running::spawn(peer.stdout(File::create(bench.path("said")).unwrap()));
    wait_until("it has announced", || bench.read("said").contains('+'));
    peer.signal(Signal::SIGINT);
    peer.ok();
}

/// As an outside program drives `peer`: it reads a line from each, and writes the roster itself.
#[test]
fn a_hand_written_roster_is_raced_only_with_first_lives_and_then_only_once() {
    let bench = Bench::new();
    let keys = [0, 1].map(|seat| bench.ok(&format!("keygen {seat}.key")).trim().to_owned());
    let at = |seat| format!("{}:{}", host(), 7740 + seat);
    let peer = |seat: usize, roster: &str| {
        let files = format!("--key {seat}.key --data data-{seat} --trace seat-{seat}.jsonl");
        let line = format!("--listen {} --peer {}={}", at(seat), 1 - seat, at(1 - seat));
        format!("peer --announce --seconds 3 --roster {roster} {files} {line}")
    };
    let mut roster = serde_json::json!({"race": "by hand", "keys": keys});
    for asks in [false, true] {
        roster["can_run_twice"] = asks.into();
        bench.write("bare.json", &roster.to_string());
        assert!(bench.fails(&peer(0, "bare.json"), 2, "no first lives").contains("--announce"));
    }
    assert!(!bench.path("seat-0.jsonl").exists() && !bench.path("data-0").exists());

    let first = [0, 1].map(|seat| {
        let said = File::create(bench.path(&format!("{seat}.said"))).unwrap();
        Running::spawn(bench.command(&peer(seat, "roster.json")).stdout(said))
    });
    let said = || [0, 1].map(|seat| bench.read(&format!("{seat}.said")));
    wait_until("both have announced", || said().iter().all(|it| it.ends_with('\n')));
    roster["first_lives"] = said().iter().map(|it| it.split(['+', '@']).nth(1)).collect();
    bench.write("roster.json", &roster.to_string());
    first.into_iter().for_each(|peer| drop(peer.ok()));
    bench.ok("verify data-0/result.json data-1/result.json --roster roster.json");

    lose_disks(&bench, 2);
    let traces = ["seat-0.jsonl", "seat-1.jsonl"];
    assert_no_start(&bench, traces, |seat| bench.start(&peer(seat, "roster.json")));
}
