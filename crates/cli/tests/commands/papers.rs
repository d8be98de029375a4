//! No paper is lost, left out or taken for absent, and no command destroys a file that it did not make.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::Path;

use nix::sys::signal::Signal;

use crate::by_hand::{enrol, peer};
use crate::replay::simulated;
use crate::{Bench, Running, wait_until};

fn finished_duel(port: u16) -> (Bench, String) {
    let bench = enrol(&[port, port + 1]);
    let [said, _] = [0, 1].map(|seat| peer(&bench, seat, "--seconds 3")).map(Running::ok);
    (bench, said)
}

/// A simulated race in `run`, and the name of a late proof in it.
fn with_a_late_proof() -> (Bench, String) {
    let bench = Bench::new();
    let scenario = "../../scenarios/holes/fork-at-the-finish-and-a-long-cut.toml";
    fs::copy(Path::new(env!("CARGO_MANIFEST_DIR")).join(scenario), bench.path("race.toml"))
        .unwrap();
    bench.ok("sim race.toml --out run");
    let mut names = (0..8).map(|seat| format!("race-0000/seat-{seat}.proof.json"));
    let proof = names.find(|it| bench.path("run").join(it).exists()).expect("no seat has a proof");
    (bench, proof)
}

#[test]
fn a_result_that_the_disk_will_not_read_is_not_taken_for_none() {
    let (bench, _) = finished_duel(8400);
    fs::remove_file(bench.path("data-0/result.json")).unwrap();
    // A plain file that gives even root an error.
    symlink("/proc/self/mem", bench.path("data-0/result.json")).unwrap();
    bench.fails("peer --roster roster.json --key 0.key --data data-0", 2, "result.json");
}

#[test]
fn a_result_whose_writer_did_not_live_to_rename_it_is_found() {
    let (bench, said) = finished_duel(8402);
    fs::rename(bench.path("data-0/result.json"), bench.path("data-0/result.json.partial")).unwrap();
    assert_eq!(peer(&bench, 0, "--seconds 3").ok(), said);
    bench.ok("replay data-0");
}

#[test]
fn a_result_that_the_disk_refuses_is_printed() {
    let bench = enrol(&[8404, 8405]);
    fs::create_dir(bench.path("data-0")).unwrap();
    symlink("/dev/full", bench.path("data-0/result.json.partial")).unwrap();
    let [output, _] = [0, 1].map(|seat| peer(&bench, seat, "--seconds 3")).map(Running::finish);
    let warned = String::from_utf8(output.stderr).unwrap();
    bench.write("copy.json", warned.lines().find(|it| it.starts_with('{')).expect(&warned));
    bench.ok("verify copy.json --roster roster.json");
}

#[test]
fn two_seats_in_one_folder_each_keep_their_record() {
    let bench = enrol(&[8410, 8411, 8412, 8413]);
    fs::create_dir(bench.path("data-0")).unwrap();
    symlink("data-0", bench.path("data-1")).unwrap();
    let [first, second, quitters @ ..] =
        [0, 1, 2, 3].map(|seat| peer(&bench, seat, "--seconds 600"));
    let last = |seat, ev| bench.events(&format!("seat-{seat}.jsonl"), ev).pop();
    wait_until("all race", || (0..4).all(|seat| last(seat, "checkpoint").is_some()));
    drop(quitters);
    let is_told =
        |seat| last(seat, "blocked").is_some_and(|it| it["why"] == "no quorum without seats 2, 3");
    wait_until("both are told", || (0..2).all(is_told));
    let has_record = |seat: usize| {
        let places = (1..9).map(|it| format!("earlier-{it}/")).chain([String::new()]);
        let mut records = places.map(|it| bench.read(&format!("data-0/{it}abandonment.json")));
        records.any(|it| it.contains(&format!(r#"\"seat\":{seat}"#)))
    };
    for (seat, leaver) in [&first, &second].into_iter().enumerate() {
        leaver.signal(Signal::SIGINT);
        wait_until("its record is saved", || has_record(seat));
    }
    assert!(has_record(0));
}

#[test]
fn a_leavers_replay_runs_but_hides_no_bad_file_beside_it() {
    let bench = enrol(&[8420, 8421, 8422]);
    let [leaver, _rivals @ ..] = [0, 1, 2].map(|seat| peer(&bench, seat, "--seconds 600"));
    wait_until("it races", || !bench.events("seat-0.jsonl", "checkpoint").is_empty());
    leaver.signal(Signal::SIGINT);
    leaver.ok();
    assert!(bench.ok("replay data-0").starts_with("no result: the signed inputs go as far as"));

    let mut roster: serde_json::Value = serde_json::from_str(&bench.read("roster.json")).unwrap();
    roster["protocol"] = 4.into();
    bench.write("other.json", &roster.to_string());
    bench.fails("replay data-0 --roster other.json", 1, "rejected");
    bench.write("data-0/result.json", r#"{"statem"#);
    bench.fails("replay data-0", 2, "result.json");
}

#[test]
fn check_holds_a_late_proof_to_its_roster() {
    let (bench, proof) = with_a_late_proof();
    let proof = format!("run/{proof}");
    bench.write(&proof, &bench.read(&proof).replace(r#""run":{"seat":7"#, r#""run":{"seat":6"#));
    let output = bench.start("check run").finish();
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8(output.stdout).unwrap().contains("bad late proof"));
}

#[test]
fn gathering_takes_a_late_proof_and_keeps_what_was_in_its_way() {
    let (bench, proof) = with_a_late_proof();
    fs::create_dir_all(bench.path("all/race-0000")).unwrap();
    let mine = [
        "summary.json",
        "race-0000/roster.json",
        "race-0000/scenario.toml",
        "race-0000/faults.jsonl",
    ];
    mine.iter().for_each(|it| bench.write(&format!("all/{it}"), "mine"));
    bench.start("fleet gather run --scenario race.toml --out all").finish();
    assert_eq!(bench.read(&format!("all/{proof}")), bench.read(&format!("run/{proof}")));
    for name in mine {
        assert_eq!(bench.read(&format!("all/{name}.earlier-1")), "mine", "{name}");
    }
}

#[test]
fn gathering_takes_a_proof_that_a_later_one_has_moved_aside() {
    let (bench, proof) = with_a_late_proof();
    let (aside, text) = (format!("{proof}.earlier-1"), bench.read(&format!("run/{proof}")));
    fs::rename(bench.path(&format!("run/{proof}")), bench.path(&format!("run/{aside}"))).unwrap();
    bench.start("fleet gather run --scenario race.toml --out all").finish();
    assert_eq!(bench.read(&format!("all/{aside}")), text);
}

#[test]
fn a_report_replaces_only_a_report() {
    let bench = simulated(3, "");
    bench.ok("keygen a.key");
    let key = bench.read("a.key");
    bench.ok("report out --out a.key");
    bench.ok("report out/race-0000 --out a.key");
    assert_eq!(bench.read("a.key.earlier-1"), key);
    assert!(!bench.path("a.key.earlier-2").exists());
}

#[test]
fn a_search_keeps_what_the_last_one_found() {
    let bench = Bench::new();
    bench.ok("search --draw-only --races 1 --out found");
    let first = bench.read("found/race-0000.toml");
    bench.ok("search --draw-only --races 1 --seed 2 --out found");
    assert_eq!(bench.read("found/race-0000.toml.earlier-1"), first);
}
