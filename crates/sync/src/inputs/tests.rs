//! Chains, runs, proofs, streams and the signer.

use crate::fixture::*;
use crate::inputs::signer::Signer;
use crate::protocol::stream::{Fit, Stream};

/// A stream that begins at frame 0.
fn stream(claims: &[&Claim]) -> Stream {
    let mut stream = Stream::from(Frame(0));
    claims.iter().for_each(|&claim| stream.extend(claim.clone()));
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
    let values = [7, 8, 9, 10, 11, 12, 13]
        .map(|frame| claim.cell(Frame(frame)).map_or(0, |cell| cell.value));
    assert_eq!(values, [0, 8, 8, 7, 7, 7, 0]);
}

#[test]
fn a_claim_holds_only_if_well_formed_signed_and_linked() {
    let field = Field::after(&[]);
    let holds = |spans: &[_]| field.claim(1, 10, spans).verify(&field.context);
    assert!(holds(&[(1, 64)]) && holds(&[(1, 1); 40]));
    assert!(!holds(&[(1, 65)]) && !holds(&[(1, 1); 41]));
    assert!(!holds(&[]) && !holds(&[(1, 1), (2, 0)]));

    let claim = field.claim(1, 10, &[(1, 1)]);
    let linked = |frames, frame| {
        Claim { same: Some((frames, link(10, frame))), ..claim.clone() }.verify(&field.context)
    };
    assert!(linked(1, 11) && linked(64, 74));
    assert!(!linked(0, 10) && !linked(2, 11) && !linked(1, 12));
    assert!(!Claim { run: forged(claim.run), same: None }.verify(&field.context));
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
        let holds = Proof::Inputs(one.clone(), other.clone()).verify(&field.context);
        assert_eq!(Proof::Inputs(other, one.clone()).verify(&field.context), holds);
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
fn a_claim_fits_a_stream_only_where_it_meets_its_end() {
    let field = Field::after(&[]);
    let stream = stream(&[&field.claim(1, 4, &[(1, 5)])]);
    let extends =
        |last, frames| matches!(stream.fit(&field.claim(1, last, &[(1, frames)])), Fit::Extends);
    assert!(extends(5, 8) && extends(12, 8) && !extends(11, 7));
    assert!(!extends(4, 8) && !extends(13, 8));
}

#[test]
fn a_contradiction_is_traced_to_the_claim_that_said_otherwise() {
    let field = Field::after(&[]);
    let (old, new) = (field.claim(1, 4, &[(1, 5)]), field.claim(1, 9, &[(2, 5)]));
    let stream = stream(&[&old, &new]);
    let contradicted = |claim: &Claim| match stream.fit(claim) {
        Fit::Contradicts(earlier) => Some(earlier),
        _ => None,
    };
    let (twos, ones) = (field.claim(1, 12, &[(2, 9)]), field.claim(1, 5, &[(1, 3)]));
    assert_eq!([contradicted(&twos), contradicted(&ones)], [Some(&old), Some(&new)]);
    let remarked = field.reworded(&new, |run| run.marks[0].value.lacked = seats("2"));
    assert_eq!([contradicted(&new), contradicted(&remarked)], [None, Some(&new)]);
    assert!(Proof::Inputs(new.clone(), remarked).verify(&field.context));
}

#[test]
fn a_run_has_one_mark_for_each_of_its_frames() {
    let field = Field::after(&[]);
    let holds = |lengths: &[u8]| {
        let marks = lengths.iter().map(|&frames| Span { value: prompt(), frames }).collect();
        field
            .reworded(&field.claim(1, 10, &[(1, 16)]), |run| run.marks = marks)
            .verify(&field.context)
    };
    assert!(holds(&[16]) && holds(&[9, 7]));
    assert!(!holds(&[15]) && !holds(&[17]) && !holds(&[16, 0]) && !holds(&[]) && !holds(&[1; 16]));
}

#[test]
fn a_proof_of_the_two_bulkiest_claims_fits_a_packet() {
    let field = Field::after(&[]);
    let mark = Mark { ready: Terms::from_fn(|_| Some(Term::MAX)), ..prompt() };
    let sizes = (1..=64).flat_map(|spans| (1..=64).map(move |marks| (spans, marks)));
    for (spans, marks) in sizes.filter(|&(spans, marks)| Run::has_room_for(spans, marks)) {
        let mut claim = field.claim(1, 1 << 29, &vec![(u64::MAX, 1); spans]);
        claim.run.body.marks = vec![Span { value: mark, frames: 1 }; marks];
        claim.same = Some((CHAIN, Bytes::default()));
        let proof = Message::Proof(Proof::Inputs(claim.clone(), claim));
        assert!(Packet::default().push(&Part::Gossip(proof.into())), "{spans} and {marks}");
    }
}

#[test]
fn a_deadline_is_the_shortest_that_is_long_enough_and_leaves_the_others_alone() {
    for (of, frames) in Seats::USUAL.iter().flat_map(|of| (-1..40).map(move |it| (of, it))) {
        let mut deadlines = Deadlines::default();
        deadlines.set(of, 99);
        deadlines.set(of, frames);
        assert!((frames.min(Deadlines::LONGEST)..=Deadlines::LONGEST).contains(&deadlines.of(of)));
        assert!(!matches!(frames, 0 | 2..=12) || deadlines.of(of) == frames);
        assert!(Seats::USUAL.without(of).iter().all(|other| deadlines.of(other) == 2));
    }
}

#[test]
fn a_stream_grows_by_its_own_links_and_goes_on_after_frames_that_are_skipped() {
    let field = Field::after(&[]);
    let mut stream = stream(&[&field.claim(1, 4, &[(7, 5)])]);
    assert!(!stream.prolong(Frame(6), link(4, 5)) && stream.prolong(Frame(6), link(4, 6)));
    assert_eq!((stream.held(), stream.newest_cell().unwrap().value), (Frame(6), 7));
    stream.skip_to(Frame(20));
    assert_eq!(
        (stream.held(), stream.signed(), stream.cell(Frame(7))),
        (Frame(19), Frame(6), None)
    );
    stream.extend(field.claim(1, 27, &[(8, 8)]));
    let served = |frame| stream.claim_for(Frame(frame)).map(|claim| claim.last().0);
    assert_eq!([6, 7, 27, 28].map(served), [Some(6), Some(27), Some(27), None]);
}

#[test]
fn a_stream_forgets_old_frames_but_never_its_newest_claim() {
    let field = Field::after(&[]);
    let (old, new) = (field.claim(1, 4, &[(1, 5)]), field.claim(1, 9, &[(2, 5)]));
    let mut stream = stream(&[&old, &new]);
    for (frame, kept) in [(4, &old), (2, &old), (5, &new)] {
        stream.forget_before(Frame(frame));
        assert_eq!(stream.claim_for(Frame(4)), Some(kept));
        let oldest = (0..9).find(|&frame| stream.cell(Frame(frame)).is_some());
        assert_eq!((oldest, stream.held()), (Some(frame.max(4)), Frame(9)));
    }
    stream.forget_before(Frame(20));
    assert_eq!((stream.held(), stream.newest()), (Frame(19), Some(&new)));
}

#[test]
fn a_claim_near_either_end_of_the_frames_is_not_well_formed() {
    let field = Field::after(&[]);
    let is_well_formed = |last| field.claim(1, last, &[(1, 8)]).is_well_formed();
    let lasts = [-(1 << 30), 1 - (1 << 30), (1 << 30) - 1, 1 << 30];
    assert_eq!(lasts.map(is_well_formed), [false, true, true, false]);
}

#[test]
fn skipping_frames_takes_away_none_that_are_held() {
    let mut stream = stream(&[&Field::after(&[]).claim(1, 4, &[(7, 5)])]);
    for (frame, held) in [(4, 4), (5, 4), (6, 5)] {
        stream.skip_to(Frame(frame));
        assert_eq!(stream.held().0, held);
        assert!((0..=4).all(|frame| stream.cell(Frame(frame)).is_some()));
    }
}

#[test]
fn going_back_for_skipped_frames_keeps_what_came_before_them_and_nothing_after() {
    let field = Field::after(&[]);
    let old = field.claim(1, 4, &[(7, 2), (6, 3)]);
    let mut stream = stream(&[&old]);
    stream.skip_to(Frame(20));
    stream.extend(field.claim(1, 27, &[(8, 8)]));
    stream.go_back_to(Frame(5));
    assert_eq!((stream.held(), stream.newest()), (Frame(4), Some(&old)));
    stream.extend(field.claim(1, 24, &[(9, 20)]));
    let values = [0, 4, 5, 24].map(|frame| stream.cell(Frame(frame)).map(|cell| cell.value));
    assert_eq!(values, [6, 7, 9, 9].map(Some));
}

#[test]
fn a_seat_with_no_term_is_reported_as_one_whose_stream_is_about_to_begin() {
    let mut streams = super::Streams::default();
    streams.open(seat(1));
    assert_eq!(streams.held()[seat(2)], streams.held()[seat(1)]);
    assert_eq!(streams.signed()[seat(1)], streams.held()[seat(1)]);
}

#[test]
fn a_load_forgets_older_inputs_only_if_some_stream_falls_short_of_it() {
    let forgets = |frame| {
        let mut streams = super::Streams::default();
        for seat in Seats::USUAL {
            streams.open(seat);
            streams.follow(seat, 0, Frame(100));
        }
        streams.skip_to(Frame(frame));
        streams.needed_from() > FIRST_FRAME
    };
    assert_eq!([100, 101].map(forgets), [false, true]);
}

/// Seat 1's own stream.
struct Own {
    field: Field,
    signer: Signer,
    stream: Stream,
    unacknowledged: Frame,
    mark: Mark,
}

impl Own {
    fn new(life: Life) -> Own {
        let field = Field::after(&[]);
        let signer = Signer::new(seat(1), &key(seat(1)), life, &field.context);
        Own { field, signer, stream: stream(&[]), unacknowledged: Frame::NEVER, mark: prompt() }
    }

    fn add(&mut self, values: impl IntoIterator<Item = u64>) -> Claim {
        let cells: Vec<_> =
            values.into_iter().map(|value| Cell { value, mark: self.mark }).collect();
        let context = &self.field.context;
        self.signer.add(
            &mut self.stream,
            &cells,
            0,
            (self.unacknowledged, false),
            context,
            &key(seat(1)),
        );
        let newest = self.stream.newest().unwrap();
        assert!(newest.verify(context));
        assert_eq!(newest.last(), self.stream.held());
        newest.clone()
    }
}

#[test]
fn an_input_is_signed_anew_only_when_it_its_mark_or_its_chain_changes() {
    let mut own = Own::new(life(seat(1)));
    let first = own.add([1]);
    assert_ne!(first.run.body.anchor, Own::new(life(seat(2))).add([1]).run.body.anchor);
    assert_eq!(own.add([1; 64]).run, first.run);
    assert_eq!(own.add([1]).run.body.last, Frame(65));
    assert_eq!(own.add([1, 2]).run.body.last, Frame(67));
    own.mark.blamed = seats("2");
    assert_eq!(own.add([2]).run.body.last, Frame(68));
}

#[test]
fn a_run_reaches_back_to_what_is_unacknowledged_in_eight_spans_at_most() {
    let first = |held: u64, from, unacknowledged| {
        let mut own = Own::new(life(seat(1)));
        (0..59).for_each(|frame| _ = own.add([frame / held]));
        own.stream.forget_before(Frame(from));
        own.unacknowledged = Frame(unacknowledged);
        own.add([59]).first().0
    };
    assert_eq!([first(2, 0, 59), first(2, 0, 48), first(2, 0, 0)], [50, 48, 46]);
    assert_eq!([first(1, 0, 59), first(1, 0, 40), first(1, 57, 0)], [52, 52, 57]);
}

#[test]
fn a_run_is_long_enough_to_be_taken_however_often_inputs_and_marks_change() {
    let mut own = Own::new(life(seat(1)));
    own.add(0..8);
    for value in 8..99 {
        own.mark.state = Bytes([value as u8; _]);
        let claim = own.add([value]);
        assert!(claim.last() - claim.first() >= MIN_RUN - 1);
    }
}

#[test]
fn a_run_goes_back_further_while_it_has_few_spans_and_one_mark() {
    let first = |new_mark_at| {
        let mut own = Own::new(life(seat(1)));
        for frame in 0..60 {
            own.mark.blamed = seats(if frame < new_mark_at { "2" } else { "" });
            own.add([frame / 5]);
        }
        own.add([99]).first().0
    };
    assert_eq!([0, 42].map(first), [35, 42]);
}

impl super::Inputs {
    pub fn streams_mut(&mut self) -> &mut super::Streams {
        &mut self.streams
    }
}
