//! Files as Windows saves them: with a byte-order mark, or in UTF-16.

use std::fs;

use crate::by_hand::{enrol, peer};
use crate::{Bench, Running};

const FORMS: [fn(&str) -> Vec<u8>; 3] = [
    |text| format!("\u{feff}{text}").into(),
    |text| format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect(),
    |text| format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_be_bytes).collect(),
];

/// Calls `check` with all of `files` in each form in turn.
fn in_each_form(bench: &Bench, files: &[&str], check: impl Fn()) {
    let texts = Vec::from_iter(files.iter().map(|it| fs::read_to_string(bench.path(it)).unwrap()));
    for form in FORMS {
        for (file, text) in files.iter().zip(&texts) {
            fs::write(bench.path(file), form(&text.replace('\n', "\r\n"))).unwrap();
        }
        check();
    }
}

#[test]
fn a_scenario_and_its_recorded_link_give_the_same_race() {
    let bench = Bench::new();
    bench
        .write("race.toml", "name = 'é'\nseconds = 3\n[[seat]]\nseat = 1\nuplink_trace = 'a.up'\n");
    bench.write("a.up", "2\n3\n7\n");
    let result = || {
        bench.ok("sim race.toml --seed 1 --out out");
        bench.read("out/race-0000/seat-0.result.json")
    };
    let plain = result();
    in_each_form(&bench, &["race.toml", "a.up"], || assert_eq!(result(), plain));
}

#[test]
fn a_races_rosters_results_and_records_are_checked_alike() {
    let bench = Bench::new();
    bench.write("race.toml", "seconds = 6");
    bench.write(
        "broken.toml",
        "seconds = 9\nfault = [{ kind = 'kill', seats = [0, 1, 2, 3], at_s = 5 }]",
    );
    bench.ok("sim race.toml --seed 1 --out a");
    bench.ok("sim broken.toml --seed 1 --out b");
    let said = || {
        [
            "verify a/race-0000/seat-0.result.json --roster a/race-0000/roster.json",
            "verify --abandonment b/race-0000/seat-7.abandonment.json --roster b/race-0000/roster.json",
            "replay a",
            "check a",
            "check b",
            "report b",
        ]
        .map(|it| bench.ok(it))
    };
    let plain = said();
    let files = [
        "a/race-0000/roster.json",
        "a/race-0000/scenario.toml",
        "a/race-0000/seat-0.result.json",
        "b/race-0000/faults.jsonl",
        "b/race-0000/seat-7.abandonment.json",
    ];
    in_each_form(&bench, &files, || assert_eq!(said(), plain));
}

#[test]
fn a_peer_reads_its_key_its_roster_and_its_saved_result() {
    let bench = enrol(&[8320, 8321]);
    let [said, _] = [0, 1].map(|seat| peer(&bench, seat, "--seconds 3")).map(Running::ok);
    in_each_form(&bench, &["0.key", "roster.json", "data-0/result.json"], || {
        // Or the peer would stay to pass it on.
        let result = fs::File::options().append(true).open(bench.path("data-0/result.json"));
        result.unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
        assert_eq!(peer(&bench, 0, "--seconds 3").ok(), said);
    });
}

#[test]
fn another_encoding_is_named_and_never_guessed() {
    let bench = Bench::new();
    fs::write(bench.path("race.toml"), b"name = '\xe9'\nseconds = 3").unwrap();
    bench.fails("sim race.toml", 2, "not valid UTF-8");
}
