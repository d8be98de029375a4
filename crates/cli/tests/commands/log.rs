//! The log says why, when it is asked for.

use std::fs::File;

use crate::by_hand::{enrol, host, make_up_roster};
use crate::{Bench, Running, wait_until};

/// What a simulated race with this fault logs.
fn log(level: &str, players: usize, fault: &str) -> String {
    let bench = Bench::new();
    bench.write(
        "race.toml",
        &format!("seconds = 8\nplayers = {players}\nfault = [{{ seats = [1], {fault} }}]"),
    );
    let mut sim = bench.command("sim race.toml");
    sim.env("SKIDLINE_LOG", level).stderr(File::create(bench.path("log")).unwrap());
    Running::spawn(&mut sim).ok();
    bench.read("log")
}

#[test]
fn it_says_why_a_seat_was_dropped_and_suspended() {
    let fault = "kind = 'pause', at_s = 2, for_s = 2";
    let said = log("info", 8, fault);
    for why in
        ["seat 1 dropped at", "its jury lacked it", "seat 1 suspended after", "Readmit seat 1"]
    {
        assert!(said.lines().any(|line| line.contains(why) && line.contains("me=0")), "{said}");
    }
    assert!(!said.contains("DEBUG"), "{said}");
    assert_eq!(log("", 8, fault), "");
}

#[test]
fn it_says_why_a_seat_was_refused() {
    let said = log("debug", 8, "kind = 'lie', lie = 'flood', at_s = 1, for_s = 1");
    assert!(said.contains("seat 1 refused: it sent a bad signature"), "{said}");
}

#[test]
fn both_sides_of_a_duel_say_why_a_restart_ended_it() {
    let said = log("info", 2, "kind = 'kill', at_s = 2, for_s = 1");
    assert!(said.contains("ended: no quorum without seat 1 me=0"), "{said}");
    assert!(said.contains("ended: no quorum is left to let this process in me=1"), "{said}");
}

#[test]
fn a_peer_says_unasked_which_seat_is_on_the_other_version_of_ip() {
    let bench = enrol(&[7391, 7392, 7393]);
    make_up_roster(&bench);
    let roster = bench.read("roster.json").replace(&format!("{}:7393", host()), "[::1]:7393");
    bench.write("roster.json", &roster);
    let mut peer = bench.command("peer --roster roster.json --key 0.key --data 0");
    let _peer = Running::spawn(peer.stderr(File::create(bench.path("log")).unwrap()));
    let why = "warning: seat 2 is at the IPv6 address [::1]:7393, which this IPv4 socket at";
    wait_until("it says why", || bench.read("log").contains(why));
    assert!(!bench.read("log").contains("seat 1"), "{}", bench.read("log"));
}
