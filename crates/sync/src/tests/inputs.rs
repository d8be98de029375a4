//! Chains, runs, proofs, streams and the signer.

use super::*;
use crate::inputs::signer::{Place, Signer};
use crate::inputs::stream::{Fit, Stream};
use crate::rulings::lineup::Term;

fn term(from: i32, until: i32) -> Term {
    Term { life: life(seat(1)), from: Frame(from), until: Frame(until), cut: false }
}

/// A stream that begins at frame 0.
fn stream(claims: &[&Claim], term: &Term) -> Stream {
    let mut stream = Stream::default();
    stream.forget_before(Frame(0));
    claims.iter().for_each(|&claim| stream.extend(claim.clone(), term));
    stream
}

fn link(anchored: i32, frame: i32) -> ChainLink {
    chain(1, anchored).link(Frame(frame)).unwrap()
}

#[test]
fn a_claim_gives_values_for_just_its_own_frames() {
    let claim = Field::after(&[]).claim(1, 10, &[(7, 1), (8, 2)]);
    let claim = Claim { same: Some((2, link(10, 12))), ..claim };
    assert_eq!((claim.first(), claim.last()), (Frame(8), Frame(12)));
    let values = [7, 8, 9, 10, 11, 12, 13].map(|frame| claim.value(Frame(frame)).unwrap_or(0));
    assert_eq!(values, [0, 8, 8, 7, 7, 7, 0]);
}

#[test]
fn a_claim_holds_only_if_well_formed_signed_and_linked() {
    let field = Field::after(&[]);
    let holds = |spans: &[_]| field.claim(1, 10, spans).holds(&field.notary);
    assert!(holds(&[(1, 64)]) && holds(&[(1, 1); MAX_SPANS]));
    assert!(!holds(&[(1, 65)]) && !holds(&[(1, 1); MAX_SPANS + 1]));
    assert!(!holds(&[]) && !holds(&[(1, 1), (2, 0)]));

    let claim = field.claim(1, 10, &[(1, 1)]);
    let linked = |frames, frame| {
        Claim { same: Some((frames, link(10, frame))), ..claim.clone() }.holds(&field.notary)
    };
    assert!(linked(1, 11) && linked(64, 74));
    assert!(!linked(0, 10) && !linked(2, 11) && !linked(1, 12));
    assert!(!Claim { run: forged(claim.run), same: None }.holds(&field.notary));
}

#[test]
fn a_chain_is_of_one_seat_and_one_stretch_of_frames() {
    assert_ne!(chain(1, 10).anchor(), chain(2, 10).anchor());
    assert_ne!(chain(1, 10).anchor(), chain(1, 11).anchor());
    let has = |frame| chain(1, 10).link(Frame(frame)).is_some();
    assert_eq!([9, 10, 74, 75].map(has), [false, true, true, false]);
}

#[test]
fn a_claim_is_prolonged_only_by_a_later_link_of_its_chain() {
    let mut claim = Field::after(&[]).claim(1, 10, &[(1, 1)]);
    assert!(!claim.prolong(Frame(10), link(10, 10)) && !claim.prolong(Frame(13), link(10, 12)));
    assert!(claim.prolong(Frame(13), link(10, 13)));
    assert!(!claim.prolong(Frame(13), link(10, 13)) && !claim.prolong(Frame(12), link(10, 12)));
    assert!(claim.prolong(Frame(74), link(10, 74)));
    assert_eq!(claim.last(), Frame(74));
}

#[test]
fn inputs_prove_a_cheat_only_if_one_seat_signed_two_values_for_a_frame_of_one_term() {
    let field = Field::after(&[]);
    let one = field.claim(1, 10, &[(1, 3)]);
    let proves = |other: Claim| {
        let holds = Proof::Inputs(one.clone(), other.clone()).holds(&field.notary);
        assert_eq!(Proof::Inputs(other, one.clone()).holds(&field.notary), holds);
        holds
    };
    let differs = |last| field.claim(1, last, &[(2, 1)]);
    assert_eq!([7, 8, 10, 11].map(|last| proves(differs(last))), [false, true, true, false]);
    assert!(proves(Claim { same: Some((1, link(7, 8))), ..differs(7) }));
    assert!(!proves(Claim { same: Some((1, link(7, 9))), ..differs(7) }));
    assert!(!proves(field.claim(1, 11, &[(2, 1), (1, 2)])));
    assert!(!proves(field.claim(2, 10, &[(2, 1)])));
    assert!(!proves(field.reworded(&differs(10), |run| run.term = 1)));
    assert!(!proves(Claim { run: forged(differs(10).run), same: None }));
}

#[test]
fn stances_prove_a_cheat_only_if_one_seat_signed_both_at_one_height() {
    let field = Field::after(&[]);
    let refusal = |by, height| field.sign(by, Stance { height, answer: Answer::Refusal });
    let sealed = field.sign(1, Stance { height: 1, answer: Answer::Seal(seal("7", 10)) });
    let proves = |one: &Signed<_>, other| Proof::Stances(one.clone(), other).holds(&field.notary);
    assert!(proves(&sealed, refusal(1, 1)));
    for other in [refusal(2, 1), refusal(1, 2), forged(refusal(1, 1)), sealed.clone()] {
        assert!(!proves(&sealed, other));
    }
    assert!(!proves(&forged(sealed), refusal(1, 1)));
}

#[test]
fn a_claim_fits_a_stream_only_where_it_meets_its_end_within_the_term() {
    let field = Field::after(&[]);
    let stream = stream(&[&field.claim(1, 4, &[(1, 5)])], &term(0, 99));
    let extends = |last, frames, until| {
        matches!(stream.fit(&field.claim(1, last, &[(1, frames)]), &term(0, until)), Fit::Extends)
    };
    assert!(extends(5, 6, 6) && extends(9, 9, 99));
    assert!(extends(12, 8, 99) && !extends(11, 7, 99), "too short, and not from the term's start");
    assert!(!extends(4, 5, 99) && !extends(13, 8, 99) && !extends(9, 9, 5));
}

#[test]
fn a_contradiction_is_traced_to_the_claim_of_that_term_which_said_otherwise() {
    let field = Field::after(&[]);
    let (old, new) = (field.claim(1, 4, &[(1, 5)]), field.claim(1, 9, &[(2, 5)]));
    let stream = stream(&[&old, &new], &term(0, 99));
    let contradicted = |claim: &Claim, until| match stream.fit(claim, &term(0, until)) {
        Fit::Contradicts(earlier) => Some(earlier),
        _ => None,
    };
    let (twos, ones) = (field.claim(1, 12, &[(2, 9)]), field.claim(1, 5, &[(1, 3)]));
    assert_eq!([contradicted(&twos, 99), contradicted(&ones, 99)], [Some(&old), Some(&new)]);
    assert_eq!(contradicted(&ones, 5), None);
    assert_eq!(contradicted(&field.reworded(&twos, |run| run.term = 1), 99), None);
}

#[test]
fn a_stream_stops_at_the_end_of_a_term_and_goes_on_at_the_next() {
    let field = Field::after(&[suspend("1", 2), readmit(1, 10)]);
    let claim = field.claim(1, 4, &[(7, 5)]);
    assert_eq!(stream(&[&claim], &term(0, 3)).held(), Frame(2));
    let mut stream = stream(&[&claim], &term(0, 99));
    assert!(!stream.prolong(Frame(6), link(4, 5), &term(0, 99)));
    assert!(stream.prolong(Frame(6), link(4, 6), &term(0, 99)));
    assert_eq!((stream.held(), stream.guess(Frame(50))), (Frame(6), 7));
    stream.cut(Frame(3));
    assert_eq!(stream.held(), Frame(2));
    stream.skip_absence(seat(1), field.log.lineup());
    assert_eq!((stream.held(), stream.guess(Frame(2)), stream.guess(Frame(50))), (Frame(9), 7, 0));
    let served = |frame| stream.claim_for(Frame(frame), field.log.lineup()).is_some();
    assert_eq!([-1, 0, 2, 3].map(served), [false, true, true, false]);
}

#[test]
fn a_stream_forgets_old_frames_but_never_its_newest_claim() {
    let field = Field::after(&[]);
    let (old, new) = (field.claim(1, 4, &[(1, 5)]), field.claim(1, 9, &[(2, 5)]));
    let mut stream = stream(&[&old, &new], &term(0, 99));
    for (frame, kept) in [(4, Some(&old)), (2, Some(&old)), (5, None)] {
        stream.forget_before(Frame(frame));
        assert_eq!(stream.claim_for(Frame(4), field.log.lineup()), kept);
        assert_eq!((stream.oldest(), stream.held()), (Frame(frame.max(4)), Frame(9)));
    }
    stream.forget_before(Frame(20));
    assert_eq!((stream.held(), stream.newest()), (Frame(19), Some(&new)));
}

/// Seat 1's own stream.
struct Own {
    field: Field,
    signer: Signer,
    stream: Stream,
    place: Place,
}

impl Own {
    fn new(life: Life) -> Own {
        let field = Field::after(&[]);
        let signer = Signer::new(seat(1), &key(seat(1)), life, &field.notary);
        let place = Place { index: 0, term: term(0, 999), news: 0, unacknowledged: Frame::NEVER };
        Own { field, signer, stream: stream(&[], &place.term), place }
    }

    fn add(&mut self, values: impl IntoIterator<Item = u64>) -> Claim {
        let (values, notary) = (Vec::from_iter(values), &self.field.notary);
        self.signer.add(&mut self.stream, &values, self.place, notary, &key(seat(1)));
        let newest = self.stream.newest().unwrap();
        assert!(newest.holds(notary));
        assert_eq!(newest.last(), self.stream.held());
        newest.clone()
    }
}

#[test]
fn an_input_is_signed_anew_only_when_it_its_news_or_its_chain_changes() {
    let mut own = Own::new(life(seat(1)));
    let first = own.add([1]);
    assert_ne!(first.run.body.anchor, Own::new(life(seat(2))).add([1]).run.body.anchor);
    assert_eq!(own.add([1; 64]).run, first.run);
    assert_eq!(own.add([1]).run.body.last, Frame(65));
    assert_eq!(own.add([1, 2]).run.body.last, Frame(67));
    own.place.news = 1;
    assert_eq!(own.add([2]).run.body.last, Frame(68));
}

#[test]
fn a_run_reaches_back_to_what_is_unacknowledged_but_not_before_its_term() {
    let first = |from, unacknowledged, new: u64| {
        let mut own = Own::new(life(seat(1)));
        own.add(0..30);
        own.add(30..60 - new);
        (own.place.term.from, own.place.unacknowledged) = (Frame(from), Frame(unacknowledged));
        own.add(60 - new..60).first().0
    };
    assert_eq!([first(0, 59, 1), first(0, 40, 1), first(0, 0, 1)], [52, 40, 20]);
    assert_eq!([first(57, 0, 1), first(0, 99, 10)], [57, 50]);
}
