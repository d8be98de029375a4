//! The small cases of one ruling. `long.rs` has the larger ones.

use skidline_model::check::{Claim, Sight, Vote};

#[test]
fn four_seats_agree() {
    Vote::of(4, 3).search().assert_sound(&[Sight::Decision, Sight::ChangedLock]);
}

#[test]
fn a_smaller_quorum_would_not_do() {
    Vote { quorum: 3, ..Vote::of(5, 1) }.search().assert_breaks(Claim::OneRuling);
}

/// That is why only the lives that the roster names may vote on the start.
#[test]
fn a_ruling_would_not_survive_a_restart_that_votes_twice() {
    Vote { restart: true, ..Vote::of(4, 1) }.search().assert_breaks(Claim::OneRuling);
}
