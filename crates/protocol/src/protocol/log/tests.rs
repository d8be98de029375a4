//! The log of rulings, and the lineup that it adds up to.

use crate::fixture::*;

#[test]
fn the_start_takes_five_of_eight_and_comes_first_and_only_once() {
    let start = start("01234567", Hash::default());
    let is_next = |field: &Field, signers, ruling: &Ruling| {
        field.log.is_next(&field.entry(signers, ruling.clone()), &field.context)
    };
    assert!(is_next(&Field::lobby(), "01234", &start));
    assert!(!is_next(&Field::lobby(), "0123", &start));
    assert!(!is_next(&Field::lobby(), "012345", &idle()));
    assert!(!is_next(&Field::after(&[]), "012345", &start));
}

#[test]
fn a_ruling_takes_the_precommits_of_a_quorum_of_the_members_at_its_height() {
    let mut field = Field::after(&[remove(7, 10)]);
    let passes =
        |field: &Field, signers| field.log.is_next(&field.entry(signers, idle()), &field.context);
    assert_eq!(["01234", "0123", "01237"].map(|by| passes(&field, by)), [true, false, false]);

    let precommit = field.vote(Ballot::Precommit(idle()));
    let prevote = field.vote(Ballot::Prevote(idle()));
    for vote in [prevote, Vote { height: 1, ..precommit.clone() }, Vote { height: 3, ..precommit }]
    {
        assert!(!field.log.is_next(&field.certify(seats("01234"), vote), &field.context));
    }

    field.rule(remove(6, 10));
    assert!(passes(&field, "0123"));
    let members = [1, 2, 3, 9].map(|height| field.log.members_at(height).len());
    assert_eq!(members, [8, 7, 6, 6]);
    field.rule(void(0));
    assert!(!passes(&field, "012345"));
}

#[test]
fn a_no_show_is_a_suspended_member_with_no_life() {
    let mut field = Field::lobby();
    field.rule(start("0123456", Hash::default()));
    let lineup = field.log.lineup();
    assert_eq!((lineup.recorded_active(), lineup.members()), (seats("0123456"), Seats::USUAL));
    assert!(lineup.admits(seat(1), life(seat(1))));
    assert!(!lineup.admits(seat(1), life(seat(2))) && !lineup.admits(seat(7), life(seat(7))));
    let no_show = Decision::new(seat(7), Change::Suspend, Frame(0), Why::NoShow);
    assert_eq!(field.log.decisions(0), [no_show]);
}

#[test]
fn an_admission_gives_the_seat_a_new_term_and_takes_the_vote_from_its_last_life() {
    let (mut field, reborn) = (Field::after(&[]), Bytes([0xee; _]));
    field.rule(field.admission(7, reborn, Hash::default()));
    let lineup = field.log.lineup();
    assert!(lineup.admits(seat(7), reborn) && !lineup.admits(seat(7), life(seat(7))));
    assert_eq!((lineup.latest(seat(7)), lineup.next_term(seat(7))), (Some(1), Some(2)));
    assert_eq!([0, 1, 2].map(|term| lineup.term(seat(7), term).is_some()), [true, true, false]);
}

#[test]
fn a_seat_that_has_had_every_term_gets_no_more() {
    let field = Field::after(&[]);
    let (mut lineup, again) =
        (field.log.lineup().clone(), field.admission(7, life(seat(7)), Hash::default()));
    (0..300).for_each(|_| lineup.apply(&again));
    assert_eq!((lineup.latest(seat(7)), lineup.next_term(seat(7))), (Some(Term::MAX), None));
}

#[test]
fn records_say_who_races_and_who_went_when() {
    let back = record("6", Change::Readmit, 20, Why::Returned);
    let field =
        Field::after(&[suspend("56", 10), back, remove(7, 50), remove(5, 11), remove(7, 9)]);
    let lineup = field.log.lineup();
    assert_eq!((lineup.recorded_active(), lineup.members()), (seats("012346"), seats("012346")));
    assert_eq!(lineup.removals(), [(Frame(11), seat(5)), (Frame(50), seat(7))]);
}

#[test]
fn no_strike_comes_before_a_frame_that_the_log_has_named() {
    let floor = |rulings: &[_]| Field::after(rulings).log.lineup().floor().map(|it| it.0);
    assert_eq!(floor(&[]), None);
    assert_eq!(floor(&[strike("7", 10), suspend("6", 20)]), Some(20));
    assert_eq!(floor(&[suspend("6", 20), strike("", 30)]), Some(30));
}

#[test]
fn a_log_has_only_the_strike_of_its_version_and_both_put_a_seat_out_alike() {
    let bare = Ruling::BareStrike { after: Frame(9), out: seats("7") };
    let is_next = |(protocol, ruling): (u32, &Ruling)| {
        let mut field = Field::after(&[]);
        field.log.protocol = protocol;
        field.log.is_next(&field.entry("01234", ruling.clone()), &field.context)
    };
    let kept = strike("7", 9);
    assert_eq!(
        [(6, &bare), (6, &kept), (7, &bare), (7, &kept)].map(is_next),
        [true, false, false, true]
    );
    let [then, now] = [bare, kept].map(|it| Field::after(&[it]).log);
    assert_eq!(then.lineup().amendments(), now.lineup().amendments());
    assert_eq!((then.lineup().turn(), then.height_for_absence_of(seat(7))), (1, Some(2)));
}
