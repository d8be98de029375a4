//! Races of twelve: the seats past the eighth, and a quorum of seven.

use skidline_lab::figures::Figure;
use skidline_lab::plan::Plan;
use skidline_lab::scenario::Scenario;
use skidline_lab::seed::Seed;
use skidline_lab::trace::Outcome;
use skidline_sync::{Change, Seats};

use crate::race::*;

fn twelve(faults: &str) -> Race {
    let network = "network = { delay_ms = [[25]], jitter_ms = 10, loss = 0.01 }";
    let text = format!("players = 12\nseconds = 8\n{network}\nfault = [{faults}]");
    Race::run(&Plan::new(Scenario::parse(&text).unwrap(), Seed(1)))
}

#[test]
fn the_last_of_twelve_comes_back_across_the_world_on_under_a_megabit() {
    for race in plans("more/twelve", 1).map(|plan| Race::run(&plan)) {
        assert_eq!(race.changes(0, 11), [Change::Suspend, Change::Readmit]);
        assert!((0..12).all(|seat| race.end(seat).unwrap().1 == Outcome::Finished));
        assert!(race.figure(Figure::UploadKbit) < 1000.0);
    }
}

#[test]
fn seven_of_twelve_finish_and_six_do_not() {
    let race = twelve(r#"{ at_s = 3, kind = "kill", seats = [0, 8, 9, 10, 11] }"#);
    assert_eq!(race.removed(), seats(&[0, 8, 9, 10, 11]));
    let race = twelve(r#"{ at_s = 3, kind = "kill", seats = [0, 1, 8, 9, 10, 11] }"#);
    assert_eq!(race.ended(Outcome::NoQuorum), Seats::first(8) - Seats::first(2));
    assert!(race.report.statement.is_none());
}

#[test]
fn the_last_of_twelve_is_convicted_of_a_fork_and_removed_for_wrong_physics() {
    let race =
        twelve(r#"{ at_s = 3, kind = "lie", lie = "hide_fork", seats = [11], others = [9] }"#);
    let outcome = race.report.statement.unwrap().outcome;
    assert_eq!(outcome, skidline_sync::Outcome::Void { cheater: seat(11) });
    assert_eq!(twelve(r#"{ at_s = 0.5, kind = "diverge", seats = [11] }"#).ranked_last(1), [11]);
}
