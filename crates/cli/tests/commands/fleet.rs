//! `fleet`, with every host on loopback.

use std::fs::File;

use nix::sys::signal::Signal;

use crate::by_hand::host;
use crate::one_start::LIFE;
use crate::orphans::{children, status};
use crate::{Bench, Running, wait_until};

pub fn plan(bench: &Bench, first_port: u16, hosts: u16, more: &str) {
    let address = |seat| format!("{}:{} ", host(), first_port + 10 * seat);
    bench.ok(&format!("fleet plan {} {more}", (0..hosts).map(address).collect::<String>()));
}

pub fn run(bench: &Bench, seat: usize) -> Running {
    bench.start(&format!("fleet run plan/seat-{seat} --data data-{seat} --out host-{seat}"))
}

/// Runs `fleet roster`, once every peer is waiting for it.
pub fn make_rosters(bench: &Bench, hosts: usize, races: usize) {
    let has_entry =
        |host, race| bench.path(&format!("host-{host}/race-000{race}/entry.txt")).exists();
    wait_until("all wait", || (0..hosts).all(|host| (0..races).all(|race| has_entry(host, race))));
    let folders = String::from_iter((0..hosts).rev().map(|host| format!(" host-{host}")));
    bench.ok(&format!("fleet roster plan{folders}"));
}

/// A plan of two hosts in the folder `name`, with a roster of lives that no process has.
fn plan_that_is_not_to_start(bench: &Bench, name: &str) {
    plan(bench, 7200, 2, &format!("--out {name}"));
    for seat in 0..2 {
        let key = skidline_net::read_key(&bench.path(&format!("{name}/seat-{seat}/key"))).unwrap();
        std::fs::create_dir_all(bench.path(&format!("{name}-{seat}/race-0000"))).unwrap();
        bench.write(
            &format!("{name}-{seat}/race-0000/entry.txt"),
            &format!("{}{LIFE}", key.public()),
        );
    }
    bench.ok(&format!("fleet roster {name} {name}-0 {name}-1"));
}

#[test]
fn a_host_that_crashes_is_run_again_and_every_race_is_gathered() {
    let bench = Bench::new();
    plan(&bench, 7100, 4, "--races 2 --seconds 10 --lobby-seconds 25 --out plan");
    let mut hosts: Vec<_> = (0..4).map(|seat| run(&bench, seat)).collect();
    make_rosters(&bench, 4, 2);
    let traces = [0, 1].map(|race| format!("host-3/race-000{race}/seat-3.jsonl"));
    wait_until("seat 3 races", || traces.iter().all(|it| !bench.events(it, "show").is_empty()));

    let crashed = hosts.pop().unwrap();
    let peers = children(crashed.pid());
    assert_eq!(peers.len(), 2);
    crashed.signal(Signal::SIGKILL);
    wait_until("its peers are gone", || peers.iter().all(|&pid| status(pid).is_none()));
    hosts.push(run(&bench, 3));
    for said in hosts.into_iter().map(Running::ok) {
        assert!(said.contains("race-0000: finished") && said.contains("race-0001: finished"));
    }

    let said = bench.ok("fleet gather host-0 host-1 host-2 host-3 --out run");
    assert_eq!(bench.ok("check run"), said);
    assert_eq!(bench.events("run/race-0001/seat-3.jsonl", "start").len(), 2);
    assert_eq!(bench.events("run/race-0001/seat-3.jsonl", "load")[0]["why"], "rejoin");
    bench.ok("verify run/race-0001/seat-3.result.json --roster plan/seat-0/race-0001/roster.json");
    assert!(bench.path("run/race-0001/seat-3.replay").exists());

    bench.write(
        "crash.toml",
        "seconds = 10\n[[fault]]\nat_s = 0\nkind = 'kill'\nseats = [3]\nfor_s = 2",
    );
    bench
        .start("fleet gather host-0 host-1 host-2 host-3 --scenario crash.toml --out told")
        .finish();
    assert_eq!(bench.read("told/race-0001/faults.jsonl").lines().count(), 2, "it began and ended");

    // A host whose record is missing can't pass for steady.
    bench.write("calm.toml", "seconds = 10");
    let gather = bench.start("fleet gather host-0 host-1 host-2 --scenario calm.toml --out part");
    assert_eq!(gather.finish().status.code(), Some(1));
}

#[test]
fn two_records_of_one_seat_are_not_gathered() {
    let bench = Bench::new();
    plan_that_is_not_to_start(&bench, "plan");
    for host in ["plan/seat-0", "plan/seat-1"] {
        bench.write(&format!("{host}/race-0000/seat-0.jsonl"), host);
    }
    bench.fails("fleet gather plan/seat-0 plan/seat-1 --out run", 2, "two records of one seat");

    let has = |name| std::fs::read_to_string(bench.path(name)).ok();
    assert_eq!(has("run/race-0000/seat-0.jsonl"), None, "a refusal leaves none of them");
    let into_a_host = "fleet gather plan/seat-0 plan/seat-1 --out plan/seat-1";
    bench.fails(into_a_host, 2, "two records of one seat");
    assert_eq!(has("plan/seat-1/race-0000/seat-0.jsonl").unwrap(), "plan/seat-1");
    for host in ["plan/seat-0", "plan/seat-1"] {
        bench.start(&format!("fleet gather {host} --out run")).finish();
    }
    assert_eq!(has("run/race-0000/seat-0.jsonl.earlier-1").unwrap(), "plan/seat-0");
}

#[test]
fn an_older_copy_of_a_record_does_not_replace_the_whole_one() {
    let bench = Bench::new();
    plan_that_is_not_to_start(&bench, "plan");
    for trace in ["first\nsecond\n", "first\n"] {
        bench.write("plan/seat-0/race-0000/seat-0.jsonl", trace);
        bench.start("fleet gather plan/seat-0 --out run").finish();
        assert_eq!(bench.read("run/race-0000/seat-0.jsonl"), "first\nsecond\n");
    }
}

#[test]
fn plans_are_not_mixed_up() {
    let bench = Bench::new();
    plan_that_is_not_to_start(&bench, "plan");
    plan_that_is_not_to_start(&bench, "other");
    bench.fails("fleet gather plan/seat-0 other/seat-1 --out run", 2, "another plan");
    bench.fails("fleet run plan/seat-0 --data data --out other/seat-0", 2, "another plan");
    bench.fails("fleet plan 127.0.0.1:1 127.0.0.1:2 --out plan", 2, "key file");
    bench.fails("fleet plan 127.0.0.1:1 127.0.0.1:65535 --races 2 --out new", 2, "too few ports");
}

#[test]
fn a_host_whose_record_can_not_be_written_races_and_says_so_at_the_end() {
    let bench = Bench::new();
    plan(&bench, 7250, 2, "--seconds 3 --lobby-seconds 25 --out plan");
    // It takes the entry, without which there is no race, and nothing of the race.
    std::fs::create_dir_all(bench.path("host-0/race-0000")).unwrap();
    for name in ["seat-0.jsonl", "seat-0.result.json", "seat-0.replay"] {
        let file = bench.path("host-0/race-0000").join(name);
        std::fs::create_dir(file).unwrap();
    }
    let [host, _rival] = [0, 1].map(|seat| run(&bench, seat));
    make_rosters(&bench, 2, 1);
    let output = host.finish();
    assert!(String::from_utf8(output.stdout).unwrap().contains("race-0000: finished"));
    assert_eq!(output.status.code(), Some(1));
    let output = bench.start("fleet run plan/seat-0 --data data-0 --out /proc/skidline").finish();
    assert!(output.stdout.starts_with(b"race-0000: finished") && output.status.code() == Some(1));
    bench.ok("verify data-0/race-0000/result.json --roster plan/seat-0/race-0000/roster.json");
}

#[test]
fn a_host_that_is_run_again_on_an_old_data_folder_takes_nothing_from_its_record() {
    let bench = Bench::new();
    plan(&bench, 7270, 2, "--seconds 3 --lobby-seconds 25 --out plan");
    let hosts = [0, 1].map(|seat| run(&bench, seat));
    make_rosters(&bench, 2, 1);
    let _said = hosts.map(Running::ok);
    // Or the peer would stay to pass it on.
    let result = File::options().append(true).open(bench.path("data-0/race-0000/result.json"));
    result.unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    let replay = bench.read("data-0/race-0000/inputs.replay");
    let lines = Vec::from_iter(replay.split_inclusive('\n').filter(|it| *it != "\n"));
    // Its beginning, and what a process that came back with no folder would have.
    for old in [lines[..3].concat(), [lines[0], lines[lines.len() - 1]].concat()] {
        bench.write("data-0/race-0000/inputs.replay", &old);
        run(&bench, 0).ok();
        assert!(bench.ok("replay host-0/race-0000").contains("confirmed"));
    }

    bench.write("host-0/race-0000/seat-0.abandonment.json", "the only copy");
    bench.write("data-0/race-0000/abandonment.json", "another");
    run(&bench, 0).ok();
    assert_eq!(bench.read("host-0/race-0000/seat-0.abandonment.json.earlier-1"), "the only copy");
}

#[test]
fn a_lost_copy_of_a_roster_costs_no_race_and_the_loss_of_both_costs_only_that_one() {
    let bench = Bench::new();
    plan(&bench, 8450, 2, "--races 3 --seconds 3 --lobby-seconds 25 --out plan");
    let hosts = [0, 1].map(|seat| run(&bench, seat));
    make_rosters(&bench, 2, 3);
    let _said = hosts.map(Running::ok);
    bench.write("plan/seat-0/race-0000/roster.json", "");
    bench.write("host-0/race-0000/roster.json", "");
    bench.write("plan/seat-0/race-0001/roster.json", "");
    std::fs::remove_file(bench.path("plan/seat-0/race-0002/roster.json")).unwrap();
    let output = run(&bench, 0).finish();
    let said = String::from_utf8(output.stdout).unwrap();
    assert!(said.contains("race-0001: finished") && said.contains("race-0002: finished"), "{said}");
    assert_eq!(output.status.code(), Some(2));
}
