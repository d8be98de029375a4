//! Attacks where two parts of the protocol meet: strikes and certificates, records and the finish, pacing
//! and the rejoin window. `journal/liars.md` tells what each did to a first draft.

use skidline_sync::Change;

use crate::race::{Race, seat};

/// The checker also holds every certificate that an honest seat reports or loads to the race's history.
#[test]
fn a_certificate_beyond_a_strike_removes_no_racer() {
    Race::found("undo", 1..=3).for_each(|race| race.assert_bystanders_unharmed());
}

#[test]
fn liars_that_come_and_go_and_never_vote_do_not_bury_the_finish_in_records() {
    for race in ["backlog2", "backlog3"].into_iter().flat_map(|name| Race::found(name, 1..=2)) {
        race.assert_bystanders_unharmed();
        let changes = race.rulings(Change::Suspend).len() + race.rulings(Change::Readmit).len();
        assert!(changes >= 3 * race.liars().len(), "only {changes} changes were recorded");
    }
}

/// Only the liars and two honest seats hear seat 6, and the liars tell it that its uplink is full.
#[test]
fn a_suspended_seat_that_is_talked_into_silence_is_not_timed_out() {
    for race in Race::found("bloated-pause", 1..=3) {
        race.assert_bystanders_unharmed();
        assert!(race.rulings(Change::Suspend).iter().any(|&(it, _)| it == seat(6)));
    }
}

#[test]
fn a_long_halt_just_before_a_checkpoint_puts_no_steady_seat_out() {
    Race::found("bait", 1..=3).for_each(|race| race.assert_bystanders_unharmed());
}

#[test]
fn liars_that_keep_asking_to_join_do_not_hold_up_the_last_record() {
    Race::found("queue-at-the-finish", 1..=2).for_each(|race| race.assert_bystanders_unharmed());
}

/// Seat 6 is paused, and a quorum needs it. The checker demands the result.
#[test]
fn liars_that_show_their_inputs_to_different_seats_do_not_block_a_resumption() {
    for race in Race::found("resume-apart", 1..=2) {
        assert!(race.rulings(Change::Readmit).iter().any(|&(it, _)| it == seat(6)));
    }
}
