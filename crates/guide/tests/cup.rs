//! `docs/party.md` does what it says.

use std::process::Command;

fn race_a_cup(players: usize) {
    race(&mut Command::new(env!("CARGO_BIN_EXE_coins-cup")), players);
}

fn race(cup: &mut Command, players: usize) {
    let folder = tempfile::tempdir().unwrap();
    let output = cup.arg(players.to_string()).current_dir(folder.path()).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let said = String::from_utf8(output.stdout).unwrap();
    let cups =
        Vec::from_iter(said.lines().filter_map(|it| Some(it.split_once(" saw the cup end ")?.1)));
    assert_eq!(cups, vec![cups[0]; players]);
    assert_eq!(cups[0].matches("Some(").count(), 4 * players, "each has a place in four races");
    assert_eq!(said.matches("says good luck").count(), 4 * players * (players - 1));
    assert!(folder.path().join("cup/kart-0/4/result.json").exists());
}

#[test]
fn three_race_a_cup() {
    race_a_cup(3);
}

#[test]
fn so_does_one_alone() {
    race_a_cup(1);
}

#[test]
fn so_do_three_over_ice_and_one_who_ends_the_last_race_with_no_result_has_the_whole_cup() {
    race(Command::new(env!("CARGO_BIN_EXE_coins-cup-ice")).env("QUITTER", "kart-2"), 3);
}

/// That of `docs/grid.md`.
#[test]
fn a_couch_of_two_and_six_bots_are_in_the_table() {
    let folder = tempfile::tempdir().unwrap();
    let output = Command::new(env!("CARGO_BIN_EXE_regatta")).current_dir(&folder).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let said = String::from_utf8(output.stdout).unwrap();
    assert_eq!(["Player(", "Guest(", "Bot("].map(|it| said.matches(it).count()), [1, 1, 6]);
    assert!(
        said.starts_with("placed 1. bot 5, ") && said.contains("Bot(5) has 8 points"),
        "{said}"
    );
}
