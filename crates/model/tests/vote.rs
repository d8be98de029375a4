//! The small cases of one ruling. `long.rs` has the larger ones.

use skidline_model::check::{Claim, Sight, Vote};
use skidline_sync::wire::start_quorum;

#[test]
fn four_seats_agree() {
    Vote::of(4, 3).search().assert_sound(&[Sight::Decision, Sight::ChangedLock]);
}

#[test]
fn a_smaller_quorum_would_not_do() {
    Vote { quorum: 3, ..Vote::of(5, 1) }.search().assert_breaks(Claim::OneRuling);
}

#[test]
fn the_start_survives_a_restart_that_votes_twice() {
    let start = Vote { quorum: start_quorum(4), restart: true, ..Vote::of(4, 2) };
    start.search().assert_sound(&[Sight::Decision]);
}

#[test]
fn the_ordinary_quorum_would_not_survive_it() {
    Vote { restart: true, ..Vote::of(4, 1) }.search().assert_breaks(Claim::OneRuling);
}
