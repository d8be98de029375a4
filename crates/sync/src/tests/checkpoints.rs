//! Checkpoint votes, certificates and convictions, with a checkpoint every 120 frames.

use super::*;
use crate::checkpoints::Checkpoints;

fn after(field: &Field, votes: &[(&str, Checkpoint)]) -> Checkpoints {
    let mut checkpoints = Checkpoints::new(120);
    for &(voters, checkpoint) in votes {
        for seat in seats(voters) {
            checkpoints.record(field.checkpoint_vote(seat.index(), checkpoint), &field.log);
        }
    }
    checkpoints
}

#[test]
fn a_certificate_needs_a_quorum_each_once_and_every_signature_good() {
    let field = Field::after(&[]);
    let by = |signers| field.certificate(signers, checkpoint(120, 1));
    let holds = |certificate: &CheckpointCertificate| certificate.holds(&field.log, &field.notary);
    assert!(holds(&by("01234")) && !holds(&by("0123")));
    assert!(!holds(&Certificate { body: checkpoint(120, 2), ..by("01234") }));
    let mut repeated = by("01234");
    repeated.signatures.push(repeated.signatures[0]);
    assert!(!holds(&repeated));
}

#[test]
fn the_smaller_quorum_after_a_removal_is_only_for_voters_who_knew_of_it() {
    let (before, since) = (Field::after(&[]), Field::after(&[remove(7, 9), remove(6, 9)]));
    let holds = |unaware, aware, known: &Field| {
        let mut certificate = before.certificate(unaware, checkpoint(120, 1));
        certificate.signatures.extend(since.certificate(aware, checkpoint(120, 1)).signatures);
        certificate.holds(&known.log, &known.notary)
    };
    assert!(holds("", "0123", &since) && holds("07", "123", &since));
    assert!(!holds("0", "123", &since) && !holds("", "0127", &since));
    assert!(!holds("", "0123", &before));
}

#[test]
fn the_fifth_vote_alike_certifies_and_the_sixth_is_no_news() {
    let field = Field::after(&[]);
    let mut checkpoints = after(&field, &[("0123", checkpoint(120, 1)), ("7", checkpoint(120, 2))]);
    assert_eq!(checkpoints.newest(), None);
    let mut vote =
        |by| checkpoints.record(field.checkpoint_vote(by, checkpoint(120, 1)), &field.log);
    assert_eq!(vote(4).map(|it| (it.frame, it.signers)), Some((Frame(120), seats("01234"))));
    assert_eq!(vote(5), None);
    assert_eq!(
        [-120, 0, 119, 240].map(|it| checkpoints.is_due(Frame(it))),
        [false, false, false, true]
    );
}

#[test]
fn four_certificates_are_kept_in_order_and_none_from_before_the_horizon() {
    let (field, mut checkpoints) = (Field::after(&[]), Checkpoints::new(120));
    let mut certify = |frame| checkpoints.certify(field.certificate("", checkpoint(frame, 1)));
    let news = [120, 480, 240, 360, 720, 600].map(|frame| certify(frame).is_some());
    assert_eq!(news, [true, true, false, true, true, true]);
    assert_eq!(checkpoints.horizon(), Frame(600));
    let kept = [120, 360].map(|frame| checkpoints.certificate(Frame(frame)).is_some());
    assert_eq!(kept, [false, true]);
}

#[test]
fn a_seat_has_room_for_two_votes_on_each_of_four_checkpoints() {
    let field = Field::after(&[]);
    let place = |votes: &[_], frame, state| {
        after(&field, votes).place(&field.checkpoint_vote(7, checkpoint(frame, state)))
    };
    let places = [120, 121, 240, 360, 480, 600].map(|frame| place(&[], frame, 1).unwrap());
    assert_eq!(places, [0, 2, 2, 4, 6, 0]);
    let twice = [("7", checkpoint(720, 1)), ("7", checkpoint(720, 2))];
    assert_eq!([place(&twice[..1], 720, 1), place(&twice[..1], 720, 2)], [None, Some(3)]);
    assert_eq!([place(&twice, 720, 3), place(&twice, 240, 1)], [None, None]);
    assert_eq!([place(&twice, 1200, 1), place(&twice, 600, 1)], [Some(2), Some(0)]);
    let certified = [("01234", checkpoint(360, 1))];
    assert_eq!([place(&certified, 120, 1), place(&certified, 240, 1)], [None, Some(2)]);

    let votes = [120, 240, 600].map(|frame| ("7", checkpoint(frame, 1)));
    let kept = votes.map(|(_, checkpoint)| after(&field, &votes).voters_for(&checkpoint));
    assert_eq!(kept, ["", "7", "7"].map(seats));
}

#[test]
fn a_peer_is_outvoted_only_alone_against_nearly_a_quorum_with_the_same_inputs() {
    let (own, rival) = (checkpoint(120, 1), checkpoint(120, 2));
    let outvoted = |rulings: &[_], ours, theirs, rival| {
        let field = Field::after(rulings);
        after(&field, &[(ours, own), (theirs, rival)]).outvoted(&own, field.log.lineup())
    };
    assert!(outvoted(&[], "0", "1234", rival));
    assert!(!outvoted(&[], "0", "123", rival) && !outvoted(&[], "05", "1234", rival));
    assert!(!outvoted(&[], "0", "1234", Checkpoint { inputs: Bytes([1; _]), ..rival }));
    assert!(!outvoted(&[remove(7, 9)], "0", "1237", rival));
}

#[test]
fn two_wrong_votes_in_a_row_convict_by_the_third_checkpoint() {
    let field = Field::after(&[]);
    let convicts = |states: &[(i32, u8)]| {
        let votes =
            |&(frame, state)| [("01234", checkpoint(frame, 1)), ("7", checkpoint(frame, state))];
        let checkpoints = after(&field, &Vec::from_iter(states.iter().flat_map(votes)));
        checkpoints.convicts(seat(7), field.log.lineup(), Frame(0), Frame(0)).map(|frame| frame.0)
    };
    assert_eq!(convicts(&[(120, 2), (240, 2)]), Some(360));
    assert_eq!(convicts(&[(120, 2), (120, 1), (240, 1), (240, 2)]), Some(360));
    assert_eq!(convicts(&[(120, 2), (240, 2), (360, 1)]), Some(360));
    assert_eq!(convicts(&[(120, 2), (240, 2), (360, 1), (480, 1)]), None);
    assert_eq!(convicts(&[(120, 2), (240, 1), (360, 2)]), None);
    assert_eq!(convicts(&[(120, 2), (360, 2)]), None);
}

#[test]
fn votes_on_inputs_that_a_ruling_undid_convict_nobody() {
    let convicts = |rulings: &[_], inputs| {
        let field = Field::after(rulings);
        let wrong = |frame| Checkpoint { inputs: Bytes([inputs; _]), ..checkpoint(frame, 2) };
        let votes = |frame| [("01234", checkpoint(frame, 1)), ("7", wrong(frame))];
        let checkpoints = after(&field, &[votes(120), votes(240)].concat());
        checkpoints.convicts(seat(7), field.log.lineup(), Frame(0), Frame(0)).is_some()
    };
    let cut_twice = [suspend("7", 119), readmit(7, 227), suspend("7", 226)];
    assert!(!convicts(&cut_twice, 1) && !convicts(&cut_twice[..2], 1));
    assert!(convicts(&cut_twice, 0) && convicts(&[], 1));
}

#[test]
fn silence_convicts_only_a_seat_that_raced_on_past_both_checkpoints() {
    let convicts = |interval: u16, rulings: &[_], signers, held, settled| {
        let (field, mut checkpoints) = (Field::after(rulings), Checkpoints::new(interval));
        for frame in [interval, 2 * interval] {
            checkpoints.certify(field.certificate(signers, checkpoint(frame.into(), 1)));
        }
        checkpoints.convicts(seat(7), field.log.lineup(), Frame(held), Frame(settled)).is_some()
    };
    let raced_to = |(held, settled)| convicts(120, &[], "", held, settled);
    assert_eq!([(285, 285), (480, 480)].map(raced_to), [true; 2]);
    assert_eq!([(284, 300), (300, 284), (481, 300), (300, 481)].map(raced_to), [false; 4]);
    assert_eq!([149, 150].map(|frame| convicts(60, &[], "", frame, frame)), [false, true]);
    assert!(!convicts(120, &[], "7", 300, 300));
    assert!(!convicts(120, &[suspend("7", 300)], "", 300, 300));
    let back_at = |frame| convicts(120, &[suspend("7", 9), readmit(7, frame)], "", 300, 300);
    assert_eq!([120, 121].map(back_at), [true, false]);
}

#[test]
fn a_vote_on_other_inputs_counts_against_a_seat_that_raced_through_the_next_checkpoint() {
    let convicts = |cut| {
        let field = Field::after(&[suspend("7", cut)]);
        let other = |frame| Checkpoint { inputs: Bytes([1; _]), ..checkpoint(frame, 2) };
        let votes = [120, 240].map(|frame| [("01234", checkpoint(frame, 1)), ("7", other(frame))]);
        let checkpoints = after(&field, votes.as_flattened());
        checkpoints.convicts(seat(7), field.log.lineup(), Frame(0), Frame(0)).is_some()
    };
    assert_eq!([359, 360].map(convicts), [false, true]);
}
