//! Complaints, seals and cuts, as seat 0 of eight sees them, and how long it waits.

use crate::consensus::standstill::Standstill;
use crate::fixture::*;

fn complaint(term: Term, checkpoint: i32) -> Complaint {
    Complaint { seat: seat(7), term, checkpoint: Frame(checkpoint), docket: None }
}

/// Who condemns seat 7 after these complaints, if anyone does. Seat 6 has been removed.
fn condemners(complaints: &[(&str, Complaint)]) -> Option<Seats> {
    let mut seals = Seals::new(seat(0));
    let each = complaints.iter().flat_map(|&(by, it)| seats(by).iter().map(move |by| (by, it, ())));
    let condemnation = each.filter_map(|it| seals.handle_complaint(it, seats("0123457"), 5)).next();
    condemnation.map(|it| it.signers())
}

/// Seat 7 is condemned, and these seats hold so much of its stream.
fn sealed(holdings: &[(&str, i32)]) -> Seals<()> {
    let mut seals = Seals::new(seat(0));
    seals.handle_condemnation(seat(7), 0);
    for &(by, holds) in holdings {
        let seal = Seal { seat: seat(7), term: 0, holds: Frame(holds), docket: None };
        seats(by).iter().for_each(|by| seals.handle_seal(by, seal));
    }
    seals
}

fn view(awaited: &str, held: i32) -> View<impl Fn(Seat, Term) -> Holding + use<>> {
    View {
        awaited: seats(awaited),
        unheeded: Seats::NONE,
        held: move |_, _| Frame(held).into(),
        passed: FIRST_FRAME,
    }
}

fn proposal(seals: &Seals<()>, awaited: &str, held: i32) -> Option<i32> {
    seals.cuts(seals.condemned(), &view(awaited, held)).map(|cuts| cuts[0].last.0)
}

#[test]
fn it_takes_a_quorum_of_members_who_complain_of_one_stall_to_condemn_a_stream() {
    let with = |last| condemners(&[("0123", complaint(0, 120)), last]);
    assert_eq!(with(("4", complaint(0, 120))), Some(seats("01234")));
    for other in [("3", complaint(0, 120)), ("6", complaint(0, 120))] {
        assert_eq!(with(other), None);
    }
    assert_eq!([with(("4", complaint(0, 240))), with(("4", complaint(1, 120)))], [None; 2]);
}

#[test]
fn a_complaint_is_news_only_if_it_is_later_and_its_stream_is_not_condemned() {
    let mut seals = Seals::new(seat(0));
    seals.handle_complaint((seat(1), complaint(0, 120), ()), Seats::ALL, 5);
    let news = [complaint(0, 0), complaint(0, 120), complaint(0, 240), complaint(1, 0)];
    assert_eq!(news.map(|it| seals.is_news(seat(1), &it)), [false, false, true, true]);
    seals.handle_condemnation(seat(7), 0);
    assert_eq!(news.map(|it| seals.is_news(seat(2), &it)), [false, false, false, true]);
}

#[test]
fn a_seats_seal_on_a_condemned_stream_counts_until_it_has_a_new_life() {
    let mut seals = sealed(&[("1", 10), ("2", 20), ("2", 20)]);
    seals.handle_seal(seat(1), Seal { seat: seat(7), term: 1, holds: Frame(5), docket: None });
    assert_eq!([0, 1].map(|term| seals.seal(seat(1), seat(7), term)), [Some(Frame(10)), None]);
    seals.handle_condemnation(seat(7), 0);
    seals.handle_new_life(seat(1));
    assert_eq!([1, 2].map(|by| seals.seal(seat(by), seat(7), 0)), [None, Some(Frame(20))]);
}

#[test]
fn a_seat_that_has_made_two_seals_is_neither_heeded_nor_waited_for() {
    let seals = sealed(&[("012", 10), ("3", 14), ("3", 16), ("3", 14)]);
    assert_eq!(proposal(&seals, "0123", 20), Some(10));
    let seal = |holds| Seal { seat: seat(7), term: 0, holds: Frame(holds), docket: None };
    let news = [(1, 10), (1, 11), (3, 18), (4, 10)];
    assert_eq!(
        news.map(|(by, it)| seals.is_new_seal(seat(by), &seal(it))),
        [false, true, false, true]
    );
}

#[test]
fn the_cut_is_at_the_most_that_any_sealer_holds_and_waits_a_while_for_all() {
    let seals = sealed(&[("012", 10), ("3", 14), ("45", 12)]);
    assert_eq!([proposal(&seals, "0123457", 20), proposal(&seals, "", 20)], [Some(14); 2]);
    assert_eq!(proposal(&seals, "01234567", 20), None);
    assert_eq!(proposal(&sealed(&[("123456", 10)]), "", 20), None, "its own seal comes first");
}

#[test]
fn a_seal_that_claims_more_than_this_peer_can_get_is_waited_for_and_then_left_out() {
    let seals = sealed(&[("012345", 10), ("6", 999)]);
    assert_eq!([proposal(&seals, "0123456", 20), proposal(&seals, "", 20)], [None, Some(10)]);
}

#[test]
fn the_condemned_seats_own_seal_counts_but_is_not_waited_for() {
    assert_eq!(proposal(&sealed(&[("0123456", 10), ("7", 15)]), "01234567", 20), Some(15));
    assert_eq!(proposal(&sealed(&[("0123456", 10)]), "01234567", 20), Some(10));
}

#[test]
fn a_cut_is_accepted_from_the_highest_seal_up_to_what_this_peer_holds() {
    let mut seals = sealed(&[("0", 10), ("1", 12)]);
    let cut = |term, last| Cut { seat: seat(7), term, last: Frame(last) };
    let accepted = [11, 12, 20, 21].map(|last| seals.accepts(&cut(0, last), &view("", 20)));
    assert_eq!(accepted, [false, true, true, false]);
    assert!(
        !seals.accepts(&cut(1, 12), &view("", 20)) && !seals.accepts(&cut(0, 12), &view("2", 20))
    );
    seals.handle_cut(&cut(0, 12));
    assert!(!seals.is_condemned(seat(7), 0) && proposal(&seals, "", 20).is_none());
}

#[test]
fn streams_that_are_condemned_together_are_cut_together() {
    let mut seals = sealed(&[("0", 10)]);
    seals.handle_condemnation(seat(6), 2);
    assert_eq!(proposal(&seals, "", 20), None);
    seals.handle_seal(seat(0), Seal { seat: seat(6), term: 2, holds: Frame(15), docket: None });
    let cuts = seals.cuts(seals.condemned(), &view("067", 20)).unwrap();
    assert_eq!(Vec::from_iter(cuts.iter().map(|cut| (cut.term, cut.last.0))), [(2, 15), (0, 10)]);
}

#[test]
fn only_unbroken_time_with_a_quorum_makes_a_peer_informed_or_hopeless() {
    let mut standstill = Standstill::default();
    let mut after = |beats, frame, has_quorum| {
        (0..beats).for_each(|_| standstill.handle_beat(Frame(frame), has_quorum, true));
        (standstill.is_informed(), standstill.is_hopeless())
    };
    assert_eq!([after(999, 5, false), after(10, 5, true)], [(false, false); 2]);
    assert_eq!([after(50, 5, true), after(120, 5, true)], [(true, false), (true, true)]);
    assert_eq!([after(1, 6, true), after(1, 6, false)], [(true, false), (false, false)]);
}

#[test]
fn seals_get_two_round_trips_and_more_from_this_peers_own() {
    let mut standstill = Standstill::default();
    standstill.handle_seal(at(1000));
    assert!(!standstill.are_seals_overdue(at(9000), ms(100)), "it has only just come into touch");
    (0..60).for_each(|_| standstill.handle_beat(Frame(5), true, true));
    assert_eq!(
        [1899, 1900].map(|now| standstill.are_seals_overdue(at(now), ms(100))),
        [false, true]
    );
}

#[test]
fn a_seal_that_this_peer_cannot_back_does_not_raise_the_cut_though_it_is_past_those_frames() {
    let seals = sealed(&[("0123456", 20), ("7", 26)]);
    let view = View { passed: Frame(60), ..view("01234567", 20) };
    let cut = |last| Cut { seat: seat(7), term: 0, last: Frame(last) };
    assert_eq!(seals.cuts(seals.condemned(), &view), Some(vec![cut(20)]));
    assert_eq!([19, 26, 61].map(|last| seals.accepts(&cut(last), &view)), [false, true, false]);
}
