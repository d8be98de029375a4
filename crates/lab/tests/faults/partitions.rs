//! Cuts between groups of peers, and between two.

use std::time::Duration;

use skidline_lab::figures::Figure;
use skidline_lab::trace::Outcome;
use skidline_sync::Seats;

use crate::race::{race, seats};

#[test]
fn the_larger_side_races_on_and_the_smaller_gets_no_result() {
    let race = race(6, "{ at_s = 2, kind = 'cut', seats = [5, 6, 7] }");
    assert_eq!(race.ended(Outcome::Finished), seats(&[0, 1, 2, 3, 4]));
    assert_eq!(
        (race.ended(Outcome::NoQuorum), race.removed()),
        (seats(&[5, 6, 7]), seats(&[5, 6, 7]))
    );
    assert!(race.freeze() < Duration::from_secs(1), "{:?}", race.freeze());
}

#[test]
fn the_smaller_side_rejoins_if_it_heals_in_time() {
    race(14, "{ at_s = 2, kind = 'cut', seats = [5, 6, 7], for_s = 8 }").all_raced_on();
}

#[test]
fn an_even_split_waits_and_resumes_when_it_heals() {
    let race = race(8, "{ at_s = 2, kind = 'cut', seats = [0, 1, 6, 7], for_s = 20 }");
    assert!(race.freeze() > Duration::from_secs(19));
    race.all_raced_on();
}

#[test]
fn an_even_split_that_never_heals_gives_no_result() {
    let race = race(6, "{ at_s = 2, kind = 'cut', seats = [0, 1, 6, 7] }");
    assert_eq!(race.ended(Outcome::NoQuorum), Seats::USUAL);
    assert!(race.record.results.present().is_empty());
}

#[test]
fn two_peers_with_no_link_between_them_both_race_on() {
    for onset in ["at_start = true", "at_s = 2"] {
        let race = race(6, &format!("{{ {onset}, kind = 'cut', seats = [1], others = [6] }}"));
        assert!(race.changes(0, 1).is_empty() && race.changes(0, 6).is_empty());
        race.all_raced_on();
    }
}

#[test]
fn a_peer_with_one_link_left_races_on() {
    race(8, "{ at_s = 2, kind = 'cut', seats = [1], others = [2, 3, 4, 5, 6, 7] }").all_raced_on();
}

#[test]
fn a_route_that_becomes_longer_is_not_taken_for_a_queue_for_good() {
    let race = race(30, "{ at_s = 2, kind = 'delay', seats = [7], ms = 100 }");
    assert!(race.changes(0, 7).is_empty());
    assert!(race.figure(Figure::StallPercent) < 5.0, "{}", race.figure(Figure::StallPercent));
}
