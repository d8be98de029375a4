//! What befalls a peer from outside the scenario: a hold is a fault, and a crash keeps the traces.

use std::fs;
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::orphans::children;
use crate::{Bench, Running, wait_until};

/// Starts a run, and gives one of its peers once a race is under way.
fn racing(bench: &Bench, arguments: &str) -> (Running, Pid) {
    bench.write("race.toml", "seconds = 6");
    let launcher = bench.start(&format!("race race.toml {arguments}"));
    wait_until("a frame is shown", || {
        runs(bench)
            .iter()
            .any(|run| !bench.events(&format!("{run}/race-0000/seat-0.jsonl"), "show").is_empty())
    });
    let peer = Pid::from_raw(children(launcher.pid())[0] as i32);
    (launcher, peer)
}

/// The folders that runs have made.
fn runs(bench: &Bench) -> Vec<String> {
    let entries = fs::read_dir(bench.path(".")).unwrap().flatten();
    let folders = entries.filter(|entry| entry.path().is_dir());
    folders.map(|entry| entry.file_name().into_string().unwrap()).collect()
}

#[test]
fn a_peer_that_is_held_says_so_and_breaks_no_promise() {
    let bench = Bench::new();
    let (launcher, peer) = racing(&bench, "--out run");
    kill(peer, Signal::SIGSTOP).unwrap();
    std::thread::sleep(Duration::from_millis(700));
    kill(peer, Signal::SIGCONT).unwrap();
    launcher.ok();
    let trace = |seat| format!("run/race-0000/seat-{seat}.jsonl");
    let mut holds = (0..8).flat_map(|seat| bench.events(&trace(seat), "held"));
    assert!(holds.any(|line| line["us"].as_u64() > Some(500_000)));
}

#[test]
fn a_run_with_no_folder_keeps_the_traces_of_the_races_that_fail_and_no_others() {
    let bench = Bench::new();
    let (launcher, peer) = racing(&bench, "--races 2");
    kill(peer, Signal::SIGKILL).unwrap();
    let output = launcher.finish();
    let said = String::from_utf8(output.stdout).unwrap();
    assert_eq!(output.status.code(), Some(1), "{said}");
    let [run] = &runs(&bench)[..] else { panic!("no one folder was kept") };
    assert_eq!(fs::read_dir(bench.path(run)).unwrap().count(), 1);
    assert!(said.contains(&format!("{run}/race-000")), "{said}");
    assert_eq!(bench.start(&format!("check {run}")).finish().status.code(), Some(1));
}

#[test]
fn a_run_with_no_folder_leaves_nothing_if_all_is_well() {
    let bench = Bench::new();
    bench.ok("race --set seconds=3");
    assert_eq!(runs(&bench), [""; 0]);
}
