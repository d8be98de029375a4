//! A few runs with clocks, at every size. `long.rs` has many more.

use skidline_model::check::Sight::*;
use skidline_model::check::{Claim, Field, agree, decide, declare, impose, race};
use skidline_sync::wire::minority;

#[test]
fn three_liars_of_eight_get_no_two_entries() {
    agree(Field::of(8).liars(3), 0..3000).assert_sound(&[Decision, Rival]);
}

#[test]
fn nor_does_a_faulty_minority_of_any_size() {
    (2..=8).for_each(|n| agree(Field::of(n).faulty_minority(), 0..500).assert_sound(&[Decision]));
}

#[test]
fn nor_does_one_liar_on_any_network() {
    for n in 4..=8 {
        agree(Field::of(n).liars(1).on_any_network(), 0..500).assert_sound(&[Decision]);
    }
}

#[test]
fn half_of_the_seats_do() {
    agree(Field::of(8).liars(4), 0..100_000).assert_breaks(Claim::OneRuling);
}

#[test]
fn and_so_do_two_liars_on_a_bad_network() {
    agree(Field::of(8).liars(2).on_any_network(), 0..100_000).assert_breaks(Claim::OneRuling);
}

#[test]
fn a_bare_quorum_decides_at_every_size() {
    (2..=8).for_each(|n| decide(Field::of(n).bare_quorum(), 0..1000).assert_sound(&[Decision]));
}

/// Each side may be locked on its own polka, and the other's have come too late to back anything by itself.
#[test]
fn two_liars_and_an_outage_do_not_stop_the_log() {
    decide(Field::of(8).liars(2).after_an_outage().only(Claim::Decides), 0..3000)
        .assert_sound(&[Decision, Rival]);
}

#[test]
fn no_network_and_no_lone_liar_undoes_a_settled_frame() {
    for n in 3..=8 {
        let field = Field::of(n).liars(usize::from(n > 3)).after_an_outage().settling();
        race(field, 0..1600 / n.pow(2) as u64).assert_sound(&[Spared, Belief]);
    }
}

#[test]
fn nor_do_more_liars_unless_they_and_the_struck_are_over_half() {
    for n in [5, 8] {
        race(Field::of(n).liars(minority(n)).settling(), 0..6000 / n.pow(2) as u64)
            .assert_sound(&[Spared, Belief]);
    }
}

#[test]
fn a_race_of_eight_withstands_three_liars() {
    race(Field::of(8).liars(3), 0..600).assert_sound(&[
        VoidCertificate,
        Undone,
        MissingHalt,
        Belief,
    ]);
}

#[test]
fn a_race_of_any_size_withstands_a_faulty_minority() {
    for n in 2..=8 {
        race(Field::of(n).faulty_minority(), 0..3000 / n.pow(2) as u64).assert_sound(&[Belief]);
    }
}

#[test]
fn a_race_goes_on_after_an_outage() {
    race(Field::of(4).liars(1).after_an_outage(), 0..100).assert_sound(&[Strike, Resumption]);
}

#[test]
fn no_minority_gives_a_good_line_an_extra_delay_or_drops_its_inputs() {
    for n in 3..=8 {
        impose(Field::of(n).liars(minority(n)), 0..60).assert_sound(&[Drop, Debt, Strike]);
    }
}

#[test]
fn a_declared_delay_buys_no_time() {
    declare(Field::of(8), 0..500).assert_sound(&[ShorterDeadline]);
}

#[test]
fn seats_that_sign_early_change_no_answer() {
    for n in [3, 5, 8] {
        let field = Field::of(n).liars(minority(n)).with_extra_delays();
        race(field, 0..3000 / n.pow(2) as u64).assert_sound(&[Strike, Belief]);
    }
}
