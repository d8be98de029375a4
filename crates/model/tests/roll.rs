//! The small cases of the roll, and of what a race is rated by. `long.rs` has the larger ones.

use skidline_model::check::Sight::*;
use skidline_model::check::{
    Case, duel, fairness, finish, fork, leave, search, stand_still, time_out, turn, walk, wavering,
};

#[test]
fn a_late_input_has_one_fate_whatever_the_liar_says() {
    search(Case::of(4).liar(3).late(&[0])).assert_sound(&[Drop]);
}

#[test]
fn a_late_seat_is_struck() {
    search(Case::of(3).late(&[0]).suspects(&[0]).mortal(&[0]))
        .assert_sound(&[Drop, Strike, Undone]);
}

#[test]
fn a_juror_is_struck() {
    search(Case::of(3).late(&[0]).suspects(&[2]).mortal(&[2]))
        .assert_sound(&[Drop, Strike, Undone]);
}

#[test]
fn a_juror_dies_while_an_input_is_late() {
    search(Case::of(3).late(&[0]).mortal(&[2])).assert_sound(&[Drop]);
}

#[test]
fn a_juror_restarts() {
    search(Case::of(3).late(&[0]).suspects(&[0]).reborn(&[2])).assert_sound(&[Drop, Strike]);
}

#[test]
fn three_seats_meet_everything() {
    walk(Case::wild(3), 0..300).assert_sound(&[Drop, Undone, Readmission, Resumption]);
}

#[test]
fn four_seats_meet_everything() {
    walk(Case::wild(4).liar(3), 0..200).assert_sound(&[Drop, Undone, Readmission]);
}

#[test]
fn five_seats_meet_everything() {
    walk(Case::wild(5).liar(4), 0..200).assert_sound(&[Drop, Undone, Readmission]);
}

#[test]
fn eight_seats_meet_everything() {
    walk(Case::wild(8).liar(7), 0..40).assert_sound(&[Drop, Strike]);
}

#[test]
fn extra_delays_that_come_and_go_change_no_answer() {
    walk(Case::wild(3).with_extra_delays(), 0..200).assert_sound(&[Drop, Undone]);
    walk(Case::wild(4).liar(3).with_extra_delays(), 0..100).assert_sound(&[Drop, Undone]);
}

#[test]
fn a_strike_is_proposed_whenever_the_halts_allow_one() {
    turn().assert_sound(&[Strike]);
}

#[test]
fn a_seat_that_keeps_changing_its_halt_holds_up_no_strike() {
    wavering().assert_sound(&[]);
}

#[test]
fn a_minority_can_neither_make_standings_fair_nor_erase_them() {
    (2..=12).for_each(|seats| fairness(seats, 0..2000).assert_sound(&[Belief, Unfair]));
}

#[test]
fn a_duel_stops_near_its_standings_and_only_for_a_liar() {
    duel(0..20_000).assert_sound(&[Stop]);
}

#[test]
fn liars_neither_keep_a_seat_that_has_gone_nor_time_out_one_that_stays() {
    (3..=12).for_each(|seats| time_out(seats, 0..500).assert_sound(&[Removal]));
}

#[test]
fn a_window_that_closes_in_a_standstill_stays_closed() {
    (3..=12).for_each(|seats| stand_still(seats, 0..100).assert_sound(&[Removal]));
}

#[test]
fn a_seat_that_was_out_keeps_its_place_just_if_its_player_signs_for_it_in_time() {
    for seats in 3..=12 {
        finish(seats, None, 0..3000).assert_sound(&[Readmission, Countersignature, Removal]);
    }
}

#[test]
fn a_duel_waits_for_no_countersignature() {
    finish(2, None, 0..300).assert_sound(&[]);
}

#[test]
fn leavers_take_no_quorum_with_them() {
    leave(12).assert_sound(&[Removal, Strike]);
}

#[test]
fn two_cells_that_did_not_count_make_a_proof_and_one_cell_makes_none() {
    fork().assert_sound(&[Proof]);
}
