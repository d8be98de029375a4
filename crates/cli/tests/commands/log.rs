//! The log says why, when it is asked for.

use std::fs::File;

use crate::{Bench, Running};

/// What a simulated race with this fault logs.
fn log(level: &str, fault: &str) -> String {
    let bench = Bench::new();
    bench.write("race.toml", &format!("seconds = 8\nfault = [{{ seats = [3], {fault} }}]"));
    let mut sim = bench.command("sim race.toml");
    sim.env("SKIDLINE_LOG", level).stderr(File::create(bench.path("log")).unwrap());
    Running::spawn(&mut sim).ok();
    bench.read("log")
}

#[test]
fn it_says_why_a_seat_was_dropped_and_suspended() {
    let fault = "kind = 'pause', at_s = 2, for_s = 2";
    let said = log("info", fault);
    for why in ["seat 3 dropped at", "no juror had it", "seat 3 suspended after", "Readmit seat 3"]
    {
        assert!(said.lines().any(|line| line.contains(why) && line.contains("me=0")), "{said}");
    }
    assert!(!said.contains("DEBUG"), "{said}");
    assert_eq!(log("", fault), "");
}

#[test]
fn it_says_why_a_seat_was_refused() {
    let said = log("debug", "kind = 'lie', lie = 'flood', at_s = 1, for_s = 1");
    assert!(said.contains("seat 3 refused: it sent a bad signature"), "{said}");
}
