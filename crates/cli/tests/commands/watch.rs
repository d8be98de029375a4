//! `watch`, beside real racers.

use std::fs::File;

use nix::sys::signal::Signal;

use crate::by_hand::{announce, enrol, enter, host, make_up_roster};
use crate::{Bench, Running, wait_until};

/// Starts a command that prints a link for spectators, and gives that link too. A racer is seat 0, and the last to enter.
fn feeding(bench: &Bench, name: &str, arguments: &str) -> (Running, String) {
    let said = File::create(bench.path(name)).unwrap();
    let running = Running::spawn(bench.command(arguments).stdout(said));
    if arguments.contains("--announce") {
        wait_until("it has announced", || bench.read(name).ends_with('\n'));
        announce(bench, 0, &bench.read(name));
    }
    let link =
        || Some(bench.read(name).split_once("skidline watch ")?.1.split_once('\n')?.0.into());
    wait_until("it prints a link", || link().is_some());
    (running, link().unwrap())
}

#[test]
fn one_who_comes_late_is_fed_by_another_spectator_and_both_save_the_racers_result() {
    let (bench, host) = (enrol(&[7601, 7602, 7603]), host());
    let peer =
        |seat| format!("peer --roster roster.json --key {seat}.key --data data-{seat} --seconds 9");
    let others = [1, 2].map(|seat| enter(&bench, seat, &mut bench.command(&peer(seat))));
    let (racer, link) = feeding(
        &bench,
        "racer",
        &format!("{} --announce --trace trace --feed {host}:0 --hold-back 1", peer(0)),
    );
    let watch = "watch --headless --roster roster.json";
    let (early, link) =
        feeding(&bench, "early", &format!("{watch} {link} --result early.json --feed {host}:0"));
    wait_until("the race is under way", || bench.events("trace", "checkpoint").len() >= 3);
    bench.write("linked.json", "the last race's");
    std::os::unix::fs::symlink("linked.json", bench.path("late.json")).unwrap();
    let said = bench.ok(&format!("{watch} {link} --result late.json"));
    assert_eq!(bench.read("late.json.earlier-1"), "the last race's");
    assert!(said.contains("Result verified") && !said.contains("from frame 0\n"), "{said}");
    others.into_iter().chain([racer, early]).for_each(|running| drop(running.ok()));
    for file in ["early.json", "late.json"] {
        assert_eq!(bench.read(file), bench.read("data-0/result.json"));
    }

    let other = enrol(&[7604, 7605]);
    make_up_roster(&other);
    other.fails(&format!("{watch} {link}"), 2, "not to the race of roster.json");
}

#[test]
fn a_peer_that_restarts_with_the_result_gives_it_to_a_spectator() {
    let (bench, host) = (enrol(&[7611, 7612]), host());
    let peer =
        |seat| format!("peer --roster roster.json --key {seat}.key --data data-{seat} --seconds 8");
    let feeder = format!("{} --announce --feed {host}:7613", peer(0));
    let other = enter(&bench, 1, &mut bench.command(&peer(1)));
    let (racer, link) = feeding(&bench, "racer", &feeder);
    let watch = format!("watch --headless --roster roster.json {link} --result seen.json");
    let said = File::create(bench.path("fan")).unwrap();
    let fan = Running::spawn(bench.command(&watch).stdout(said));
    wait_until("it is fed", || bench.read("fan").contains("Fed by"));
    fan.signal(Signal::SIGSTOP);
    other.ok();
    wait_until("the result is saved", || bench.path("data-0/result.json").exists());
    drop(racer);
    // Only a fresh result is passed on, and this machine may be slow.
    let result = bench.read("data-0/result.json");
    bench.write("data-0/result.json", &result);
    let _again = bench.start(&feeder);
    fan.signal(Signal::SIGCONT);
    fan.ok();
    assert_eq!(bench.read("seen.json"), result);
}

#[test]
fn a_crowd_of_processes_ends_as_the_race_does() {
    let bench = Bench::new();
    bench.write(
        "two.toml",
        "players = 2\nseconds = 8\n[network]\nregion = [0, 0]\ndelay_ms = [[5]]",
    );
    let said = bench.ok("race two.toml --spectators 7");
    assert!(said.contains("7 spectators: 7 ended as the racers did, 7 ran the game"), "{said}");
}

#[test]
fn a_spectator_prints_the_result_that_its_disk_refuses() {
    let bench = enrol(&[8430, 8431]);
    let _rival = crate::by_hand::peer(&bench, 1, "--seconds 8");
    let peer = "peer --roster roster.json --key 0.key --data data-0 --seconds 8 --announce";
    let (_racer, link) = feeding(&bench, "racer", &format!("{peer} --feed {}:0", host()));
    let output = bench.start(&format!("watch --headless {link} --result /dev/full")).finish();
    let warned = String::from_utf8(output.stderr).unwrap();
    bench.write("copy.json", warned.lines().find(|it| it.starts_with('{')).expect(&warned));
    bench.ok("verify copy.json --roster roster.json");
}
