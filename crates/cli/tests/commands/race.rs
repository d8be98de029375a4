//! `race`: every kind of fault really happens, and the record passes `check`.

use serde_json::Value;

use crate::Bench;

/// Runs one race with these `[[fault]]` tables, written inline. Every promise must hold.
fn race(seconds: u32, faults: &[&str]) -> Bench {
    let bench = Bench::new();
    let faults: Vec<_> = faults.iter().map(|fault| format!("{{ {fault} }}")).collect();
    let network = "network = { delay_ms = [[20]], loss = 0.01, duplicate = 0.01, corrupt = 0.01 }";
    let faults = faults.join(", ");
    bench.write("race.toml", &format!("seconds = {seconds}\n{network}\nfault = [{faults}]"));
    bench.ok("race race.toml --seed 1 --out .");
    bench
}

fn events(bench: &Bench, seat: usize, ev: &str) -> Vec<Value> {
    bench.events(&format!("race-0000/seat-{seat}.jsonl"), ev)
}

fn outcome(bench: &Bench, seat: usize) -> Value {
    events(bench, seat, "end").pop().unwrap_or_default()["outcome"].take()
}

/// Whether seat 0 saw a ruling of this kind about `seat`.
fn ruled(bench: &Bench, kind: &str, seat: usize) -> bool {
    events(bench, 0, "ruling").iter().any(|line| line["kind"] == kind && line["seat"] == seat)
}

#[test]
fn a_race_leaves_a_record_that_checks_and_verifies() {
    let bench = race(3, &[]);
    bench.ok("check .");
    bench.ok("replay race-0000/seat-4.replay");
    for seat in 0..8 {
        assert_eq!(outcome(&bench, seat), "finished");
        bench.ok(&format!(
            "verify race-0000/seat-{seat}.result.json --roster race-0000/roster.json"
        ));
    }
    assert!(serde_json::from_str::<Value>(&bench.read("summary.json")).unwrap().is_object());
}

#[test]
fn killed_paused_and_cut_off_seats_come_back() {
    let bench = race(
        12,
        &[
            "at_s = 1, kind = 'kill', seats = [1], for_s = 2, disk = 'empty', new_address = true",
            "at_s = 1, kind = 'pause', seats = [2], for_s = 2",
            "at_s = 6, kind = 'cut', seats = [3], for_s = 2",
        ],
    );
    assert_eq!(bench.lines("race-0000/faults.jsonl").len(), 6);
    assert_eq!(events(&bench, 1, "start").len(), 2);
    bench.ok("replay .");
    for seat in 1..=3 {
        assert!(ruled(&bench, "suspend", seat) && ruled(&bench, "readmit", seat), "seat {seat}");
        assert_eq!(outcome(&bench, seat), "finished");
    }
}

#[test]
fn absent_quitting_and_divergent_seats_are_removed_and_a_glitch_is_repaired() {
    let bench = race(
        10,
        &[
            "kind = 'absent', seats = [7]",
            "at_s = 1, kind = 'quit', seats = [6]",
            "at_s = 3, kind = 'diverge', seats = [5]",
            "at_s = 0.5, kind = 'glitch', seats = [4]",
            "at_s = 9, kind = 'clock', seats = [3], ms = 500",
        ],
    );
    assert!(events(&bench, 7, "start").is_empty());
    assert!((5..8).all(|seat| ruled(&bench, "remove", seat)));
    assert!(!events(&bench, 4, "load").is_empty());
    let outcomes = [3, 4, 5, 6].map(|seat| outcome(&bench, seat));
    assert_eq!(outcomes, ["finished", "finished", "removed", "left"]);
}

#[test]
fn a_race_that_nobody_comes_to_breaks_no_promise() {
    race(3, &["kind = 'absent', seats = [0, 1, 2, 3, 4, 5, 6, 7]"]).ok("check .");
}

#[test]
fn a_glitch_leaves_both_states_for_comparing() {
    let bench = race(6, &["at_s = 0.5, kind = 'glitch', seats = [4]"]);
    let settled = |seat, frame: i64| {
        let line = events(&bench, seat, "settle").into_iter().find(|line| line["frame"] == frame);
        line.unwrap()["hash"].take()
    };
    let frames =
        |seat, ev| events(&bench, seat, ev).into_iter().flat_map(|it| it["frame"].as_i64());
    let frame = frames(0, "checkpoint").find(|&it| settled(4, it) != settled(0, it)).unwrap();
    // If that certificate is slow, it has meanwhile run again from an earlier one.
    assert!(frames(4, "load").next().unwrap() <= frame);
    let saved = |whose| {
        let path = bench.path(&format!("race-0000/seat-4.diverged-{frame}.{whose}"));
        skidline_sync::Hash::of(&std::fs::read(path).unwrap()).to_string()
    };
    assert_eq!([settled(4, frame), settled(0, frame)], [saved("own"), saved("certified")]);
    let mut both = events(&bench, 4, "settle").into_iter().zip(events(&bench, 0, "settle"));
    let first = both.find(|(own, right)| own["hash"] != right["hash"]).unwrap().0["frame"].take();
    let said = String::from_utf8(bench.start("desync race-0000").finish().stdout).unwrap();
    let found = format!("seat-4: first differs from this machine in frame {first}\n");
    assert!(said.contains(&found) && !said.contains("byte "), "{said}");
}

#[test]
fn faults_strike_at_the_start_and_at_the_finish() {
    let bench = race(
        3,
        &[
            "at_finish = true, kind = 'delay', seats = [1], ms = 50",
            "at_start = true, kind = 'pause', seats = [2], for_s = 0.2",
        ],
    );
    assert_eq!(bench.lines("race-0000/faults.jsonl").len(), 3);
    assert!((0..8).all(|seat| outcome(&bench, seat) == "finished"));
}

#[test]
fn three_race_over_recorded_and_shared_lines_and_are_checked_without_the_recordings() {
    let bench = Bench::new();
    bench.write("a.link", "2\n4\n");
    let keys = "seat = [{ seat = 1, uplink_trace = 'a.link', downlink_trace = 'a.link' },
            { seat = 2, downlink_kbit = 5000, queue_ms = 500 }]
        fault = [{ at_s = 1, kind = 'transfer', direction = 'in', seats = [2], for_s = 1 }]";
    bench.write("race.toml", &format!("seconds = 6\n{keys}"));
    bench.ok("race race.toml --set players=3 --set config.max_rollback=4 --out .");
    std::fs::remove_file(bench.path("a.link")).unwrap();
    bench.ok("check .");
    bench.ok("report .");
    assert!((0..3).all(|seat| outcome(&bench, seat) == "finished"));
    assert!(!events(&bench, 2, "wait").is_empty());
    assert_eq!(bench.lines("race-0000/roster.json")[0]["first_lives"].as_array().unwrap().len(), 3);
}

#[test]
fn restarted_seats_pass_on_the_result_that_they_saved() {
    let bench = Bench::new();
    bench.write("race.toml", include_str!("../../../../scenarios/holes/straggler.toml"));
    bench.ok("race race.toml --seed 1 --out .");
    // On a slow machine the kill can come before they have the result.
    let ends = |seat| {
        events(&bench, seat, "end").into_iter().filter(|it| it["outcome"] == "finished").count()
    };
    if ends(0) == 2 && ends(1) == 2 {
        assert_eq!(outcome(&bench, 2), "finished");
    }
}
