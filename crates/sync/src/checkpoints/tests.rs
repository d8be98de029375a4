//! Checkpoint votes, certificates and convictions, with a checkpoint every 120 frames.

use crate::Certified;
use crate::checkpoints::Checkpoints;
use crate::fixture::*;

fn after(field: &Field, votes: &[(&str, Checkpoint)]) -> Checkpoints {
    let mut checkpoints = Checkpoints::new(120, Snapshot::start(Vec::new()));
    for &(voters, checkpoint) in votes {
        for seat in seats(voters) {
            checkpoints.vote(field, seat.index(), checkpoint);
        }
    }
    checkpoints
}

#[test]
fn a_certificate_needs_a_quorum_each_once_and_every_signature_good() {
    let field = Field::after(&[]);
    let by = |signers| field.certificate(signers, checkpoint(120, 1));
    let holds =
        |certificate: &CheckpointCertificate| certificate.verify(&field.log, &field.context);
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
        certificate.verify(&known.log, &known.context)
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
    let mut vote = |by| checkpoints.vote(&field, by, checkpoint(120, 1));
    assert_eq!(vote(4).map(|it| (it.frame, it.signers)), Some((Frame(120), seats("01234"))));
    assert_eq!(vote(5), None);
    assert_eq!(checkpoints.newest().unwrap().signers(), seats("012345"));
    assert_eq!(
        [-120, 0, 119, 240].map(|it| Rules::new(120, 0).is_checkpoint(Frame(it))),
        [false, false, false, true]
    );
}

#[test]
fn four_certificates_are_kept_in_order_and_none_from_long_before_the_newest() {
    let (field, mut checkpoints) =
        (Field::after(&[]), Checkpoints::new(120, Snapshot::start(Vec::new())));
    let mut certify = |frame| checkpoints.believe(field.certificate("", checkpoint(frame, 1)));
    let news = [480, 120, 240, 360, 720, 600].map(|frame| certify(frame).is_some());
    assert_eq!(news, [true, false, true, true, true, true]);
    assert_eq!(checkpoints.horizon(), Frame(600));
    let kept = [240, 360].map(|frame| checkpoints.certificate(Frame(frame)).is_some());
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
    let certified = [("01234", checkpoint(480, 1))];
    assert_eq!([place(&certified, 120, 1), place(&certified, 240, 1)], [None, Some(2)]);

    let votes = [120, 240, 600].map(|frame| ("7", checkpoint(frame, 1)));
    let kept = votes.map(|(_, checkpoint)| after(&field, &votes).voters_for(&checkpoint));
    assert_eq!(kept, ["", "7", "7"].map(seats));
}

#[test]
fn a_peer_is_outvoted_only_by_nearly_a_quorum_with_the_same_inputs() {
    let (own, rival) = (checkpoint(120, 1), checkpoint(120, 2));
    let outvoted = |rulings: &[_], ours, theirs, rival| {
        let field = Field::after(rulings);
        after(&field, &[(ours, own), (theirs, rival)]).outvoted(&own, 4, field.log.lineup())
    };
    assert!(outvoted(&[], "0", "1234", rival) && outvoted(&[], "0567", "1234", rival));
    assert!(!outvoted(&[], "0", "123", rival) && !outvoted(&[], "0567", "1", rival));
    assert!(!outvoted(&[], "0", "1234", Checkpoint { inputs: Bytes([1; _]), ..rival }));
}

#[test]
fn the_vote_of_a_seat_that_was_removed_vouches_for_no_inputs() {
    let (field, own) = (Field::after(&[remove(7, 9)]), checkpoint(120, 1));
    let checkpoints = after(&field, &[("017", own)]);
    assert_eq!(checkpoints.with_inputs_of(&own, field.log.lineup()), seats("01"));
}

#[test]
fn the_vote_of_a_seat_that_was_removed_neither_outvotes_a_peer_nor_backs_it() {
    let (field, [own, rival]) =
        (Field::after(&[remove(7, 9)]), [1, 2].map(|it| checkpoint(120, it)));
    let outvoted = |ours, theirs| {
        after(&field, &[(ours, own), (theirs, rival)]).outvoted(&own, 4, field.log.lineup())
    };
    assert!(outvoted("0", "1234") && !outvoted("0", "1237"));
    assert!(outvoted("01237", "3456") && !outvoted("01234", "3456"));
}

#[test]
fn a_tally_is_backed_only_by_one_of_the_last_two_certificates() {
    let (field, mut checkpoints) =
        (Field::after(&[]), Checkpoints::new(120, Snapshot::start(Vec::new())));
    let tallies = [Tally::default(), checkpoint(120, 1).tally(), checkpoint(240, 1).tally()];
    let backed = [120, 240, 360].map(|frame| {
        checkpoints.believe(field.certificate("01234", checkpoint(frame, 1)));
        checkpoints.keep_fair(&field.log);
        tallies.each_ref().map(|tally| checkpoints.backs(tally, &field.log))
    });
    assert_eq!(backed, [[true, true, false], [false, true, true], [false, false, true]]);
    assert!(
        !checkpoints.backs(
            &Checkpoint { charged: PerSeat([1; _]), ..checkpoint(360, 1) }.tally(),
            &field.log
        )
    );
    assert!(!checkpoints.backs(&checkpoint(360, 2).tally(), &field.log));
}

impl Checkpoints {
    /// Takes a vote, and believes any certificate at once.
    fn vote(&mut self, field: &Field, by: usize, checkpoint: Checkpoint) -> Option<Certified> {
        self.handle_vote(field.checkpoint_vote(by, checkpoint), &field.log, Time(0));
        self.poll_believed(Frame::NEVER)
    }

    fn believe(&mut self, certificate: CheckpointCertificate) -> Option<Certified> {
        self.handle_certificate(certificate, Time(0));
        self.poll_believed(Frame::NEVER)
    }

    pub fn snapshots_mut(&mut self) -> &mut super::Snapshots {
        &mut self.snapshots
    }
}

#[test]
fn a_checkpoint_is_split_once_no_state_can_get_a_quorum_of_the_members_and_until_one_has() {
    let (field, [own, rival]) =
        (Field::after(&[remove(7, 9)]), [1, 2].map(|it| checkpoint(240, it)));
    let split = |checkpoints: &Checkpoints| checkpoints.split(seat(0), field.log.lineup());
    let by = |ours, theirs| after(&field, &[(ours, own), (theirs, rival)]);
    let told = Some((Frame(240), seats("456")));
    let splits = [by("0123", "45"), by("01237", "456"), by("0123", "4567")];
    assert_eq!(splits.each_ref().map(split), [None, told, told]);
    assert_eq!(split(&by("012", "3456")), Some((Frame(240), seats("3456"))));
    for (certified, told) in [(120, told), (240, None), (360, None)] {
        let mut checkpoints = by("0123", "456");
        checkpoints.believe(field.certificate("12345", checkpoint(certified, 3)));
        assert_eq!(split(&checkpoints), told);
    }
}

#[test]
fn votes_on_a_frame_beyond_a_strike_count_only_if_their_signers_knew_of_it() {
    let holds = |signed: &Field, frame, out| {
        let known = Field::after(&[strike(out, 120)]);
        signed.certificate("01234", checkpoint(frame, 1)).verify(&known.log, &known.context)
    };
    let (before, since) = (Field::after(&[]), Field::after(&[strike("7", 120)]));
    assert!(holds(&before, 120, "7") && holds(&since, 240, "7") && holds(&before, 240, ""));
    assert!(!holds(&before, 240, "7"));
}
