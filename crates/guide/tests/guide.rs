//! The guide does what it says.

use std::path::Path;
use std::process::Command;

#[expect(dead_code, reason = "the front page's example has only to compile")]
mod readme {
    include!(concat!(env!("OUT_DIR"), "/readme.rs"));
}

#[test]
fn it_is_under_a_hundred_lines() {
    let lines = include_str!(concat!(env!("OUT_DIR"), "/guide.rs")).lines().count();
    assert!(lines < 100, "{lines}");
}

#[test]
fn three_players_verify_the_same_result() {
    let folder = tempfile::tempdir().unwrap();
    race(env!("CARGO_BIN_EXE_skidline-guide"), folder.path());
    // What the first race leaves on the disk must not keep a second from starting.
    race(env!("CARGO_BIN_EXE_skidline-guide"), folder.path());
}

#[test]
fn so_they_do_over_webrtc() {
    race(env!("CARGO_BIN_EXE_coins-webrtc"), tempfile::tempdir().unwrap().path());
}

#[test]
fn with_no_input_delay_each_final_coin_is_confirmed_and_every_other_is_cancelled() {
    let said = race(env!("CARGO_BIN_EXE_coins-responsive"), tempfile::tempdir().unwrap().path());
    let [dings, predicted, confirmed, cancelled] =
        ["ding!", "Predicted", "Confirmed", "Cancelled"].map(|it| said.matches(it).count());
    assert_eq!((confirmed, predicted), (dings, dings + cancelled));
}

#[test]
fn a_spectator_that_meets_the_racers_at_an_introducer_verifies_their_result() {
    let mut program = Command::new(env!("CARGO_BIN_EXE_coins-on-air"));
    let folder = tempfile::tempdir().unwrap();
    let output = program.current_dir(&folder).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let said = String::from_utf8(output.stdout).unwrap();
    let outcomes =
        Vec::from_iter(said.lines().filter_map(|it| Some(it.split_once(" verified ")?.1)));
    assert!(said.contains("the spectator verified Finished"), "{said}");
    assert_eq!(outcomes, [outcomes[0]; 4]);
}

#[test]
fn only_the_paced_check_finds_what_the_engine_puts_off() {
    let said = Command::new(env!("CARGO_BIN_EXE_coins-paced")).output().unwrap().stdout;
    let said = String::from_utf8(said).unwrap();
    let [at_once, paced] = Vec::from_iter(said.lines())[..] else { panic!("{said}") };
    assert!(at_once.starts_with("in one call: Ok("), "{said}");
    assert!(paced.starts_with("paced: Err(frame 59 differs after a frame of the engine's own"));
}

fn race(program: &str, folder: &Path) -> String {
    let mut guide = Command::new(program);
    let output = guide.current_dir(folder).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let said = String::from_utf8(output.stdout).unwrap();
    let outcomes: Vec<_> =
        said.lines().filter_map(|line| Some(line.split_once(" verified ")?.1)).collect();
    assert_eq!(outcomes, [outcomes[0]; 3]);
    assert!(outcomes[0].starts_with("Finished") && said.contains("ding!"), "{said}");
    assert!(folder.join("coins/seat-2/result.json").exists());
    said
}
