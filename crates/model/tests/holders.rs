//! The small cases of releasing frames, and of drops. `long.rs` has the larger ones.

use itertools::iproduct;
use skidline_model::check::Sight::*;
use skidline_model::check::{Claim, Design, late_holder, plots, release, replace, silence};
use skidline_sync::MAX_SEATS;
use skidline_sync::wire::{minority, quorum};

fn lone_liar(design: fn(usize) -> Design, seats: usize) -> Design {
    design(seats).liars(usize::from(seats >= 4))
}

#[test]
fn words_make_a_frame_final() {
    for seats in 2..=MAX_SEATS {
        release(lone_liar(Design::on_words, seats), 0..300).assert_sound(&[Strike]);
    }
}

#[test]
fn so_do_holders() {
    release(Design::on_holders(2), 0..300).assert_sound(&[Kept]);
    for seats in 3..=MAX_SEATS {
        release(lone_liar(Design::on_holders, seats), 0..300).assert_sound(&[OnHolders, Kept]);
    }
}

#[test]
fn and_promises_that_liars_break() {
    for seats in 3..=MAX_SEATS {
        release(lone_liar(Design::on_promises, seats), 0..200).assert_sound(&[OnHolders, Kept]);
    }
    release(Design::on_promises(4).forking(), 0..1000).assert_sound(&[OnPromises]);
    let design = Design::on_promises(8);
    release(design.liars(minority(8)), 0..300).assert_sound(&[OnPromises, Kept]);
    release(design.forking(), 0..300).assert_sound(&[OnPromises]);
}

#[test]
fn an_admission_waits_for_witnesses_of_words_and_of_holders() {
    for (design, seats) in iproduct!([Design::on_words, Design::on_holders], 3..=MAX_SEATS) {
        replace(design(seats), 0..300).assert_sound(&[Witnessed]);
    }
    // Only so does an acknowledgement reach a frame whose verdicts are signed, from a word before it.
    for (seats, runs) in [(3, 20_000), (4, 3000), (5, 1000), (8, 300)] {
        replace(Design::on_holders(seats).at_full_scale(), 0..runs).assert_sound(&[Witnessed]);
    }
}

#[test]
fn whoever_may_be_outvoted() {
    let design = Design::on_holders(8);
    release(design.liars(1), 0..300).assert_sound(&[OnHolders, Kept, Outvoted]);
    release(design.liars(minority(8)), 0..300).assert_sound(&[OnHolders, Kept]);
}

#[test]
fn no_strike_waits_for_a_cell_that_is_dropped() {
    for seats in 4..=MAX_SEATS {
        late_holder(Design::on_holders(seats)).assert_sound(&[Strike]);
    }
}

#[test]
fn only_one_side_of_a_fork_settles_among_an_even_number() {
    for seats in (4..=MAX_SEATS).step_by(2) {
        release(Design::on_words(seats).forking(), 0..300).assert_sound(&[Strike]);
        release(Design::on_holders(seats).forking(), 0..300).assert_sound(&[OnHolders]);
    }
}

/// This is X5. It shows that the model finds what there is to find.
#[test]
fn both_can_among_five() {
    release(Design::on_words(5).forking(), 0..10_000).assert_breaks(Claim::SettledIsFinal);
}

/// The table of `journal/drops.md`.
#[test]
fn silent_seats_need_a_strike_just_if_their_own_verdicts_would_tip_the_jury() {
    for seats in 4..=MAX_SEATS {
        let outvoted = usize::from(seats - 1 > quorum(seats));
        for silent in 1..=seats - quorum(seats) {
            for had in 0..=seats - silent {
                let found = silence(Design::on_holders(seats), silent, had);
                let is_tipped = had <= outvoted && had + silent - 1 > outvoted;
                match silent - 1 > outvoted || is_tipped {
                    true => found.assert_breaks(Claim::NoStrikeIsNeeded),
                    false => found.assert_sound(&[Drop]),
                }
            }
        }
    }
}

/// So it is the damage that breaks them in `mutants.rs`.
#[test]
fn the_plots_break_no_claim() {
    plots::an_heir_hears_an_old_presence().assert_sound(&[]);
    plots::a_forked_verdict_tips_the_jury().assert_sound(&[]);
    plots::two_restart_in_a_halt().assert_sound(&[]);
    plots::poor_lines_lack_an_input().assert_sound(&[]);
    plots::a_strike_beside_drops().assert_sound(&[]);
    plots::a_verdict_is_out_of_reach().assert_sound(&[Drop]);
    plots::an_heir_holds_what_was_lacked().assert_sound(&[Drop]);
    plots::jurors_are_at_their_limit().assert_sound(&[Strike]);
    plots::liars_promise_and_then_lack().assert_sound(&[Drop]);
    plots::a_removal_is_recorded_unheard().assert_sound(&[]);
}
