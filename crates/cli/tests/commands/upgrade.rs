//! What earlier versions saved, in `fixtures`, is still read, verified and replayed.

use std::fs;

use skidline_net::{DataFolder, RosterFile};

use crate::Bench;

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../fixtures");

/// A bench with a copy of the fixtures of one version.
fn saved_by(version: &str) -> Bench {
    let bench = Bench::new();
    let mut copy = std::process::Command::new("cp");
    assert!(
        copy.arg("-r")
            .arg(format!("{FIXTURES}/{version}/."))
            .arg(bench.path(""))
            .status()
            .unwrap()
            .success()
    );
    bench
}

/// Each heading of `expected.txt` is a race and a command. All that it printed then, it must print now.
fn assert_prints_what_it_did(version: &str) {
    let (bench, mut said) = (saved_by(version), String::new());
    let expected = bench.read("expected.txt");
    assert!(expected.lines().count() > 20);
    for line in expected.lines() {
        let heading = line.split_once(": ").filter(|(race, _)| bench.path(race).is_dir());
        let command = heading.and_then(|(race, rest)| Some((race, rest.split_once(' ')?)));
        match command.filter(|(_, (command, _))| ["verify", "replay"].contains(command)) {
            Some((race, (command, file))) => {
                let flag = if file.contains("abandonment") { "--abandonment" } else { "" };
                said = bench
                    .ok(&format!("{command} {race}/{file} --roster {race}/roster.json {flag}"));
            }
            None => assert!(said.contains(line), "it no longer says `{line}`, but:\n{said}"),
        }
    }
}

#[test]
fn all_that_version_3_saved_is_verified_and_replayed_as_it_was() {
    assert_prints_what_it_did("protocol-3");
}

#[test]
fn and_so_is_all_that_version_4_saved() {
    assert_prints_what_it_did("protocol-4");
}

/// `check.sh` beside those files does this too, and also serves their league. `.ci/run` runs it.
#[test]
fn every_command_on_the_files_of_the_release_prints_what_it_did() {
    assert_commands_print_what_they_did(&saved_by("saved-by-96d1da74"));
}

#[test]
fn and_so_it_does_on_those_of_version_6() {
    assert_commands_print_what_they_did(&saved_by("saved-by-054b4d11"));
}

#[test]
fn and_on_those_of_version_7() {
    assert_commands_print_what_they_did(&saved_by("protocol-7"));
}

/// A zip from macOS has a `._` file beside each, and a Windows editor adds a byte-order mark.
#[test]
fn a_desync_of_version_7_is_found_and_replayed_as_saved_and_as_a_player_sends_it() {
    let bench = saved_by("protocol-7");
    let said = |folder| {
        let found = bench.start(&format!("desync {folder}")).finish().stdout;
        String::from_utf8(found).unwrap() + &bench.ok(&format!("replay {folder}"))
    };
    let plain = said("divergent");
    assert!(plain.contains("seat-3: first differs from this machine in frame 150"), "{plain}");
    assert!(plain.contains("karts[0].distance is 3745270, not 3745260"), "{plain}");
    for name in ["seat-0.replay", "seat-0.result.json", "seat-3.diverged-240.own"] {
        bench.write(&format!("divergent/._{name}"), "\0\x05\x16\x07Mac OS X\n");
    }
    assert_eq!(said("divergent"), plain);
    let replay = bench.read("divergent/seat-0.replay").replace('\n', "\r\n");
    bench.write("divergent/seat-0.replay", &format!("\u{feff}{replay}"));
    assert_eq!(said("divergent"), plain);
    saved_by("saved-by-5b4cea25").fails("desync player", 2, "name the folder of one race");
}

#[test]
fn all_that_version_5_saved_is_checked_by_its_rules_and_says_so() {
    let bench = saved_by("saved-by-5b4cea25");
    let replays = ["eight", "twelve", "removal", "void"]
        .map(|race| format!("replay {race}/data --roster {race}/roster.json"));
    let papers = [
        "verify abandoned/data/abandonment.json --roster abandoned/roster.json --abandonment",
        "verify late-proof/proof.json --roster late-proof/roster.json --proof",
    ];
    for command in replays.iter().map(String::as_str).chain(papers) {
        let output = bench.start(command).finish();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success() && said.contains("of version 5"), "{command}: {said}");
    }
    bench.ok("replay removal/data-of-the-removed-seat");
}

fn assert_commands_print_what_they_did(bench: &Bench) {
    let mut said = String::new();
    let expected = bench.read("expected.txt");
    assert!(expected.lines().count() > 20);
    for line in expected.lines() {
        match line.strip_prefix("$ ") {
            Some(command) => said = bench.ok(command),
            None => assert!(said.lines().any(|it| it == line), "no `{line}` in:\n{said}"),
        }
    }
}

#[test]
fn a_fleets_records_of_either_version_are_gathered_checked_and_reported() {
    for bench in ["protocol-3", "protocol-4"].map(saved_by) {
        bench.ok("fleet gather --out run fleet/host-0 fleet/host-1 fleet/host-2");
        assert!(bench.ok("check run").contains("1 finished; every promise held"));
        bench.ok("report run");
    }
}

#[test]
fn a_peer_gives_the_result_that_either_version_saved_and_does_not_race_again() {
    let start = |version| {
        let bench = saved_by(version);
        let roster = RosterFile::read(&bench.path("clean/roster.json")).unwrap().roster;
        assert!(DataFolder::new(bench.path("clean/data")).saved_result(&roster).is_some());
        // As a roster from before they named their version.
        let mut bare = serde_json::json!(roster);
        bare["protocol"].take();
        bare["addresses"] = vec!["127.0.0.1:9"; roster.seats().len()].into();
        bench.write("bare.json", &bare.to_string());
        let saved = bench.read("clean/data/result.json");
        let peer = "peer --key clean/seat-0.key --roster bare.json --data clean/data";
        (bench.start(&format!("{peer} --listen 127.0.0.1:0")), saved, bench)
    };
    for (peer, saved, bench) in ["protocol-3", "protocol-4"].map(start) {
        let said = peer.ok();
        assert!(said.contains("finished at frame"), "{said}");
        assert_eq!(bench.read("clean/data/result.json"), saved);
    }
}

#[test]
fn two_results_of_version_3_are_compared() {
    let (bench, result) = (saved_by("protocol-3"), "removed/data/result.json");
    let said = bench.ok(&format!("verify {result} {result} --roster removed/roster.json"));
    assert!(said.contains("valid: the two agree"), "{said}");
}

#[test]
fn a_result_by_the_first_rule_of_version_4_is_confirmed_from_its_folder_or_as_one_file() {
    let bench = saved_by("protocol-4");
    for race in ["early-quitter", "early-quitter-removed"] {
        let files = ["roster.json", "data/result.json", "data/inputs.replay"];
        let whole = files.map(|file| bench.read(&format!("{race}/{file}"))).concat();
        fs::write(bench.path("race.skid"), whole).unwrap();
        for command in
            [&format!("replay {race}/data --roster {race}/roster.json"), "replay race.skid"]
        {
            let output = bench.start(command).finish();
            assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        }
    }
}

#[test]
fn a_changed_input_in_an_old_replay_is_found() {
    for bench in ["protocol-3", "saved-by-96d1da74"].map(saved_by) {
        let file = "restart/data/inputs.replay";
        fs::write(bench.path(file), bench.read(file).replacen(r#""value":1"#, r#""value":0"#, 1))
            .unwrap();
        let output = bench.start("replay restart/data --roster restart/roster.json").finish();
        assert_eq!(output.status.code(), Some(1));
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(said.contains("the seat did not sign these inputs"), "{said}");
    }
}

#[test]
fn a_file_of_a_version_that_cannot_be_read_is_a_bad_file_and_not_an_invalid_one() {
    let bench = saved_by("before-protocol-3");
    for command in
        ["verify seat-0.result.json --roster roster.json", "replay .", "check .", "report ."]
    {
        let said = bench.fails(command, 2, "it is of a version of the protocol before 3");
        assert!(!said.contains("not a"), "{said}");
    }
}

#[test]
fn replay_goes_by_the_folder_that_knows_most_wherever_it_stands() {
    let bench = saved_by("saved-by-5b4cea25/removal");
    let removed = "data-of-the-removed-seat";
    assert_eq!(bench.ok(&format!("replay {removed} data")), bench.ok("replay data"));

    // A player who went before the first ruling after the start.
    fs::create_dir(bench.path("early")).unwrap();
    let mut rulings: serde_json::Value =
        serde_json::from_str(&bench.read(&format!("{removed}/rulings.json"))).unwrap();
    rulings["log"].as_array_mut().unwrap().truncate(1);
    bench.write("early/rulings.json", &rulings.to_string());
    let inputs = bench.read(&format!("{removed}/inputs.replay"));
    bench.write("early/inputs.replay", &String::from_iter(inputs.split_inclusive('\n').take(20)));
    let replay = |paths: &str| bench.ok(&format!("replay {paths} --roster roster.json"));
    assert_eq!(replay(&format!("early {removed}")), replay(removed));

    // The rest of the race, with none of the rulings that it needs.
    let alone = replay("early");
    bench.write("early/rival.replay", &bench.read("data/inputs.replay"));
    assert_eq!(replay("early"), alone);

    // Rulings hold for the frames that they name, whatever their writer's file has lost.
    bench.write("early/rulings.json", &bench.read(&format!("{removed}/rulings.json")));
    let said = replay("early");
    let last: u32 = said.split(['e', ',']).find_map(|it| it.trim().parse().ok()).unwrap();
    assert!((800..=875).contains(&last), "{said}");
}
