//! A run's folder: what is kept of it, and what is said of one that lacks traces.

use std::fs;

use crate::replay::simulated;

#[test]
fn an_earlier_run_is_moved_aside_whole() {
    let bench = simulated(3, "");
    let first = bench.read("out/race-0000/seat-0.jsonl");
    bench.ok("sim race.toml --races 2 --seed 2 --out out");
    let summary = bench.read("out/summary.json");
    bench.write("out/notes.txt", "mine");
    let race = bench.start("race race.toml --set players=2 --out out").finish();
    assert!(String::from_utf8_lossy(&race.stderr).contains("now in out/earlier-2"));

    assert_eq!(bench.read("out/earlier-1/race-0000/seat-0.jsonl"), first);
    assert_eq!(bench.read("out/earlier-2/summary.json"), summary);
    assert!(bench.ok("check out/earlier-2").contains("2 finished"));
    assert!(bench.path("out/race-0000").exists() && !bench.path("out/race-0001").exists());
    assert_eq!(bench.read("out/notes.txt"), "mine");
}

#[test]
fn no_promise_is_said_to_hold_without_traces() {
    let bench = simulated(3, "");
    (0..8).for_each(|seat| bench.write(&format!("out/race-0000/seat-{seat}.jsonl"), ""));
    bench.fails("report out", 2, "no seat left a trace");
    fs::remove_file(bench.path("out/race-0000/scenario.toml")).unwrap();
    bench.fails("check out", 2, "no seat left a trace");
    assert!(!bench.path("out/report.html").exists());
}

#[test]
fn a_persons_seat_needs_no_trace_and_the_bots_are_still_checked() {
    let faults = "{ at_s = 1, kind = 'glitch', seats = [2] }, \
        { at_s = 5, kind = 'lie', lie = 'equivocate', seats = [6] }";
    let bench = simulated(8, faults);
    let status = || bench.start("report out").finish().status.code();
    bench.write("out/race-0000/seat-0.jsonl", "");
    assert_eq!(status(), Some(1));
    bench.write("out/race-0000/played", "");
    assert_eq!(status(), Some(0));
    assert!(bench.read("out/report.html").contains("safety only"));

    let trace = "out/race-0000/seat-1.jsonl";
    bench.write(trace, &bench.read(trace).replacen(r#""rollback":0"#, r#""rollback":3"#, 1));
    assert_eq!(status(), Some(1));
}
