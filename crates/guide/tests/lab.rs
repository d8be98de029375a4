//! The guide's game goes through the lab, as `docs/lab.md` says.

use std::fs;
use std::path::Path;
use std::process::Command;

/// What a command prints. It must succeed, which it does only if every promise held.
fn lab(folder: &Path, arguments: &str) -> String {
    let mut lab = Command::new(env!("CARGO_BIN_EXE_coins-lab"));
    let output = lab.args(arguments.split_whitespace()).current_dir(folder).output().unwrap();
    let [out, err] = [output.stdout, output.stderr].map(|text| String::from_utf8(text).unwrap());
    assert!(output.status.success(), "{arguments}\n{out}{err}");
    out
}

#[test]
fn two_to_eight_seats_are_simulated_replayed_and_reported() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    fs::copy("../../scenarios/wifi.toml", folder.join("wifi.toml")).unwrap();
    for seats in 2..=8 {
        let out = format!("run-{seats}");
        let said =
            lab(folder, &format!("sim wifi.toml --seats {seats} --set seconds=5 --out {out}"));
        assert!(said.contains("verified: finished at frame 299;"), "{said}");
        let replay = fs::read_to_string(folder.join(&out).join("race-0000/seat-0.replay")).unwrap();
        assert!(replay.contains(&format!("coins {seats} 300")));
        assert!(lab(folder, &format!("replay {out}")).contains("300 frames of signed inputs"));
        lab(folder, &format!("report {out}"));
        assert!(folder.join(out).join("report.html").exists());
    }
}

#[test]
fn a_crash_and_wrong_physics_strike_a_game_that_knows_nothing_of_them() {
    let folder = tempfile::tempdir().unwrap();
    let scenario = "seconds = 15\nfault = [
        { kind = 'kill', seats = [1], at_s = 3, for_s = 1 },
        { kind = 'glitch', seats = [2], at_s = 7 },
        { kind = 'diverge', seats = [3], at_s = 1 }]";
    fs::write(folder.path().join("faults.toml"), scenario).unwrap();
    assert!(lab(folder.path(), "sim faults.toml --out run").contains("removed 3\n"));
    for (seat, why) in [(1, "rejoin"), (2, "repair")] {
        let trace = folder.path().join(format!("run/race-0000/seat-{seat}.jsonl"));
        assert!(fs::read_to_string(trace).unwrap().contains(&format!("\"why\":\"{why}\"")));
    }
    lab(folder.path(), "replay run");
}

#[test]
fn the_fault_search_finds_nothing() {
    for seats in ["", "--seats 2"] {
        let said = lab(Path::new("."), &format!("search --races 12 {seats}"));
        assert!(said.contains("12 races, 0 with a broken promise"), "{said}");
    }
}

#[test]
fn it_races_as_real_processes() {
    let said = lab(Path::new("."), "race ../../scenarios/metro.toml --seats 3 --set seconds=3");
    assert!(said.contains("verified: finished at frame 179;"), "{said}");
}

/// That program rolls back further than the default allows, which the checker must learn from its traces.
#[test]
fn the_traces_of_its_own_players_are_checked_and_reported() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let run = |program: &str, arguments: &[&str]| {
        Command::new(program).args(arguments).current_dir(folder).output().unwrap()
    };
    for _ in 0..2 {
        assert!(run(env!("CARGO_BIN_EXE_coins-responsive"), &[]).status.success());
    }
    for whose in ["coins", "coins/seat-1", "coins/seat-2/earlier-1"] {
        let said = lab(folder, &format!("check {whose}"));
        assert!(said.contains("verified: finished at frame 239;"), "{said}");
        lab(folder, &format!("report {whose}"));
        assert!(folder.join(whose).join("report.html").exists());
    }

    let check = || run(env!("CARGO_BIN_EXE_coins-lab"), &["check", "coins"]);
    let path = folder.join("coins/seat-0/trace.jsonl");
    let trace = fs::read_to_string(&path).unwrap();
    for (depth, status) in [(8, 0), (9, 1)] {
        let deeper = trace.replacen("\"rollback\":0", &format!("\"rollback\":{depth}"), 1);
        fs::write(&path, deeper).unwrap();
        assert_eq!(check().status.code(), Some(status));
    }
    fs::rename(folder.join("coins/seat-2/earlier-1"), folder.join("coins/stray")).unwrap();
    assert!(String::from_utf8_lossy(&check().stderr).contains("is of another race"));
    fs::remove_file(path).unwrap();
    assert!(String::from_utf8_lossy(&check().stderr).contains("has no trace"));
}
