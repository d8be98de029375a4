//! The library's own code, as it is. `long.rs` has the larger cases.

use skidline_model::check::{Case, Claim, search, walk};
use skidline_sync::wire::quorum;

#[test]
fn four_seats_agree() {
    search(Case::rivals(4)).assert_sound();
}

#[test]
fn five_seats_start_through_a_restart() {
    search(Case::start(5).with_rounds(1)).assert_sound();
}

#[test]
fn four_seats_seal() {
    search(Case::seals(4).with_last_silent()).assert_sound();
}

#[test]
fn four_seats_take_the_shortcut() {
    search(Case::shortcut(4).with_last_silent()).assert_sound();
}

#[test]
fn four_seats_come_through_a_blackout() {
    search(Case::blackout(4).with_last_silent()).assert_sound();
}

#[test]
fn four_seats_readmit() {
    search(Case::readmission(4)).assert_sound();
}

#[test]
fn eight_seats_at_random() {
    walk(Case::everything(8).with_rounds(3), 1, 30_000).assert_sound();
}

#[test]
fn a_lower_quorum_breaks_agreement() {
    let lowered = |seats| Case::rivals(seats).with_quorum_lowered().only(Claim::OneRuling);
    search(lowered(4)).assert_breaks(Claim::OneRuling);
    search(lowered(5)).assert_breaks(Claim::OneRuling);
    walk(lowered(8), 1, 200_000).assert_breaks(Claim::OneRuling);
}

#[test]
fn a_lower_quorum_breaks_cuts_and_promises() {
    let cuts = (Case::seals(4), Claim::NoCheckpointPastCut);
    for (case, claim) in [cuts, (Case::readmission(4), Claim::NoQuorumUnaware)] {
        search(case.with_quorum_lowered().only(claim)).assert_breaks(claim);
    }
}

#[test]
fn the_ordinary_quorum_is_too_low_for_the_start() {
    let case = Case { quorum: quorum(4), ..Case::start(4) };
    search(case.only(Claim::OneRuling)).assert_breaks(Claim::OneRuling);
}

#[test]
fn a_new_life_must_not_vote_before_it_is_admitted() {
    let case = Case { restarts: Case::start(4).restarts, ..Case::readmission(4) };
    search(case.only(Claim::OneRuling)).assert_breaks(Claim::OneRuling);
}

#[test]
fn double_signing_can_undo_the_shortcut() {
    let case = Case { double_signs: true, ..Case::shortcut(4).with_last_silent() };
    search(case.only(Claim::ForegoneHolds)).assert_breaks(Claim::ForegoneHolds);
}

#[test]
fn exhausted_patience_can_undo_the_shortcut() {
    walk(Case::blackout(4).only(Claim::ForegoneHolds), 1, 2_000_000)
        .assert_breaks(Claim::ForegoneHolds);
}
