//! The log of rulings, and the lineup that it adds up to.

use super::*;
use crate::Outcome;
use crate::inputs::frontier;

#[test]
fn the_start_takes_six_of_eight_and_comes_first_and_only_once() {
    let start = start("01234567", Hash::default());
    let is_next = |field: &Field, signers, ruling: &Ruling| {
        field.log.is_next(&field.entry(signers, ruling.clone()), &field.notary)
    };
    assert!(is_next(&Field::lobby(), "012345", &start));
    assert!(!is_next(&Field::lobby(), "01234", &start));
    assert!(!is_next(&Field::lobby(), "012345", &Ruling::Release));
    assert!(!is_next(&Field::after(&[]), "012345", &start));
}

#[test]
fn a_ruling_takes_the_precommits_of_a_quorum_of_the_members_at_its_height() {
    let mut field = Field::after(&[remove(7, 10)]);
    let passes = |field: &Field, signers| {
        field.log.is_next(&field.entry(signers, Ruling::Release), &field.notary)
    };
    assert_eq!(["01234", "0123", "01237"].map(|by| passes(&field, by)), [true, false, false]);

    let precommit = field.vote(Ballot::Precommit(Ruling::Release));
    let prevote = field.vote(Ballot::Prevote(Ruling::Release));
    for vote in [prevote, Vote { height: 1, ..precommit.clone() }, Vote { height: 3, ..precommit }]
    {
        assert!(!field.log.is_next(&field.certify(seats("01234"), vote), &field.notary));
    }

    field.rule(remove(6, 10));
    assert!(passes(&field, "0123"));
    let members = [1, 2, 3, 9].map(|height| field.log.members_at(height).len());
    assert_eq!(members, [8, 7, 6, 6]);
    field.rule(Ruling::End(Outcome::Void { cheater: seat(0) }));
    assert!(!passes(&field, "012345"));
}

#[test]
fn a_no_show_is_a_suspended_member_with_no_life() {
    let mut field = Field::lobby();
    field.rule(start("0123456", Hash::default()));
    let lineup = field.log.lineup();
    assert_eq!((lineup.active(), lineup.suspended()), (seats("0123456"), seats("7")));
    assert!(lineup.admits(seat(1), life(seat(1))));
    assert!(!lineup.admits(seat(1), life(seat(2))) && !lineup.admits(seat(7), life(seat(7))));
    assert_eq!(lineup.absent_from(seat(7)), Frame(0));
}

#[test]
fn inputs_count_up_to_the_cut_and_again_from_the_readmission() {
    let field = Field::after(&[suspend("7", 10), readmit(7, 20), suspend("7", 30)]);
    let lineup = field.log.lineup();
    let counted: Vec<_> = (9..40).filter(|&frame| lineup.counts(seat(7), Frame(frame))).collect();
    assert_eq!(counted, Vec::from_iter((9..=10).chain(20..=30)));
    assert_eq!(lineup.next_counted(seat(7), Frame(11)), Some(Frame(20)));
    assert_eq!(lineup.absent_from(seat(7)), Frame(31));
    assert_eq!([19, 20].map(|frame| lineup.news_by(Frame(frame))), [0, 3]);

    let frontier = |of_7, among| frontier(&held_but(50, "7", of_7), seats(among), lineup);
    assert_eq!([9, 10, 29, 30].map(|of_7| frontier(of_7, "07").0), [9, 19, 29, 50]);
    assert_eq!(frontier(30, "7"), Frame::NEVER);
}

#[test]
fn a_term_that_is_cut_before_it_begins_counts_nowhere() {
    let field = Field::after(&[suspend("7", 10), readmit(7, 20), suspend("7", 10)]);
    assert_eq!(field.log.lineup().next_counted(seat(7), Frame(11)), None);
}

#[test]
fn a_ruling_that_does_not_fit_its_seat_changes_nothing() {
    let before = [suspend("6", 10), remove(7, 50)];
    for unfit in [readmit(0, 20), readmit(7, 60), remove(7, 40), suspend("6", 5)] {
        let mut field = Field::after(&before);
        field.rule(unfit);
        assert_eq!(field.log.lineup(), Field::after(&before).log.lineup());
    }
}

#[test]
fn a_removed_seat_owes_its_inputs_up_to_the_frame_named() {
    let mut field = Field::after(&[remove(7, 50)]);
    let lineup = field.log.lineup();
    assert_eq!((lineup.streaming(), lineup.active()), (Seats::ALL, seats("0123456")));
    assert_eq!([49, 50].map(|frame| lineup.counts(seat(7), Frame(frame))), [true, false]);
    assert_eq!([49, 50].map(|frame| lineup.news_by(Frame(frame))), [0, 2]);

    field.rule(suspend("67", 40));
    field.rule(remove(6, 41));
    assert_eq!(field.log.lineup().removals(), [(Frame(41), seat(6)), (Frame(41), seat(7))]);
}

#[test]
fn lineups_differ_from_the_first_frame_that_only_one_counts() {
    let difference = |one, other| {
        Field::after(&[one]).log.lineup().first_difference(Field::after(&[other]).log.lineup())
    };
    assert_eq!(difference(suspend("7", 10), suspend("7", 10)), None);
    assert_eq!(difference(suspend("7", 12), suspend("7", 10)), Some(Frame(11)));
    assert_eq!(difference(suspend("6", 12), Ruling::Release), Some(Frame(13)));
}
