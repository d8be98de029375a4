//! Just when a peer complains, and what its seals hold.

use super::*;
use crate::policy::complaints::{has_company, keeps_its_seals, of_lost_streams, seals_due};

impl Rig {
    /// The seats that it complains of when frame `due` is to be signed, with `in_touch` heard for `beats`.
    fn accuses(&mut self, due: i32, in_touch: &str, beats: i32) -> Seats {
        self.clock_at(due - 6).report(in_touch, |_| {}).stand_still(beats);
        of_lost_streams(&self.node.facts()).iter().map(|complaint| complaint.seat).collect()
    }

    fn condemn_term(&mut self, of: usize, term: Term) -> &mut Rig {
        self.hear("12345", Message::Complaint, Complaint { term, ..complaint(of, 0) })
    }

    fn would_seal(&self) -> Vec<Frame> {
        seals_due(&self.node.facts()).iter().map(|seal| seal.holds).collect()
    }
}

/// Seat 7 has signed nothing since frame 100, and seat 6 nothing since `last`.
fn stuck(last: i32) -> Rig {
    let mut rig = Rig::racing(100);
    rig.hold("012345", 160).hold("6", last);
    rig
}

#[test]
fn a_complaint_waits_for_the_allowance_and_16_frames_and_a_crossing() {
    assert_eq!([131, 132].map(|due| stuck(160).accuses(due, "12345", 60)), ["", "7"].map(seats));
}

#[test]
fn a_complaint_waits_until_this_peer_has_been_in_touch_for_two_thirds_of_a_second() {
    let accused = |beats| stuck(160).accuses(150, "12345", beats);
    assert_eq!([39, 40].map(accused), ["", "7"].map(seats));
}

#[test]
fn a_seat_that_is_not_waited_for_is_complained_of_only_if_it_is_both_overdue_and_silent() {
    let accused = |(last, in_touch)| stuck(last).accuses(150, in_touch, 60);
    let cases = [(126, "12345"), (127, "12345"), (110, "123456")];
    assert_eq!(cases.map(accused), ["67", "7", "7"].map(seats));
}

#[test]
fn a_juror_whose_verdict_is_waited_for_is_complained_of_only_once_its_own_stream_is_overdue() {
    let accused = |last| {
        let (mut rig, mut patient) = (Rig::started(life(seat(0))), Mark::default());
        patient.deadlines.set(seat(7), Deadlines::LONGEST);
        rig.say("7", 100, Mark::default()).say("6", last, patient).hold("012345", 102);
        rig.say("012345", 160, Mark { lacked: seats("7"), ..firm() }).accuses(140, "123456", 60)
    };
    assert_eq!([116, 117].map(accused), ["67", "7"].map(seats));
}

#[test]
fn company_is_a_quorum_of_streams_that_have_not_stalled_the_screen_for_long() {
    let has = |clock| has_company(&stuck(160).clock_at(clock).report("1234", |_| {}).node.facts());
    assert_eq!([167, 168].map(has), [true, false]);
}

#[test]
fn a_complaint_is_signed_once() {
    let mut rig = stuck(160);
    assert_eq!(rig.accuses(150, "12345", 60), seats("7"));
    let signed = rig.deliberate().node.public_key_operations();
    assert_eq!(rig.deliberate().node.public_key_operations(), signed);
}

#[test]
fn a_seal_on_a_stream_of_which_nothing_is_held_claims_only_what_needs_no_cell() {
    let mut rig = Rig::started(life(seat(0)));
    rig.admit(7, REBORN).condemn_term(7, 0).condemn_term(7, 1);
    assert_eq!(rig.would_seal(), [FIRST_FRAME - 1, Stream::NOTHING]);
}

#[test]
fn a_new_process_does_not_seal_a_stream_short_of_the_snapshot_that_it_loaded() {
    assert_eq!(recover::reloaded().condemn(7).would_seal(), [Frame(120)]);
}

#[test]
fn a_seal_outlasts_a_new_term_of_its_signer_but_not_a_new_life() {
    let stands = |life| {
        let mut rig = Rig::racing(100);
        rig.condemn(7).seal("1", 7, 100).admit(1, life);
        rig.node.consensus.seals().seal(seat(1), seat(7), 0).is_some()
    };
    assert_eq!([life(seat(1)), REBORN].map(stands), [true, false]);
}

#[test]
fn the_seals_of_others_do_not_put_off_a_cut() {
    let mut rig = Rig::racing(100);
    rig.condemn(7).stand_still(60).deliberate().pass(ms(3000)).seal("12345", 7, 100);
    assert_eq!(rig.report("123456", |_| {}).proposal(), Some(cut("7", 100)));
}

#[test]
fn a_peer_notices_if_a_cell_beyond_its_seal_has_just_counted() {
    let seal = |term, holds| Seal { seat: seat(7), term, holds: Frame(holds), docket: None };
    let keeps = |rig: &mut Rig, seal: Seal, before| {
        rig.condemn_term(7, seal.term).hear("0", Message::Seal, seal);
        keeps_its_seals(&rig.node.facts(), Frame(before))
    };
    let cases = [(seal(0, 99), 99), (seal(0, 100), 99), (seal(0, 99), 100), (seal(1, 50), 99)];
    let kept = cases.map(|(seal, before)| keeps(Rig::racing(100).admit(7, REBORN), seal, before));
    assert_eq!(kept, [false, true, true, true]);
    // What counted before a return was of another stream.
    for (held, kept) in [(101, true), (102, false)] {
        let (mut rig, ready) = (Rig::without("7", 100), vec![(seat(7), 1)].into());
        rig.admit(7, life(seat(7))).say("0123456", 110, Mark { ready, ..firm() }).hold("7", held);
        assert_eq!(keeps(&mut rig, seal(1, 50), 0), kept);
    }
}

#[test]
fn a_first_return_goes_before_a_cut_only_when_voters_are_short() {
    let admits = |(in_touch, returns)| {
        let mut rig = Rig::racing(100);
        (0..returns).for_each(|_| _ = rig.admit(6, REBORN));
        rig.report(in_touch, |_| {}).condemn(7).seal("0123456", 7, 100).ask_to_join("6");
        matches!(rig.proposal().unwrap(), Ruling::Admit(_))
    };
    assert_eq!([("12345", 0), ("123457", 0), ("12345", 1)].map(admits), [true, false, false]);
}

#[test]
fn a_stall_is_hopeless_after_two_seconds_at_one_frame_and_until_a_snapshot_is_loaded() {
    let mut rig = Rig::racing(100);
    assert!(!rig.stand_still(120).node.consensus.standstill().is_hopeless());
    assert!(rig.stand_still(1).node.consensus.standstill().is_hopeless());
    rig.node.consensus.handle_load();
    assert!(!rig.node.consensus.standstill().is_hopeless());
}

#[test]
fn only_complaints_of_an_open_stream_from_before_the_last_checkpoint_are_dismissed() {
    let dismisses = |(by, checkpoint, is_cut)| {
        let mut rig = Rig::racing(130);
        rig.hear(by, Message::Complaint, complaint(7, checkpoint));
        if is_cut {
            rig.rule(cut("7", 130));
        }
        policy::complaints::to_dismiss(&rig.node.facts()).is_some()
    };
    let cases = [("12", 0, false), ("12", 120, false), ("12", 0, true)];
    assert_eq!(cases.map(dismisses), [true, false, false]);
}

#[test]
fn one_liar_needs_two_complaints_to_make_a_quorum_of_four_and_one_of_three() {
    let dismisses = |(members, by)| {
        let mut rig = Rig::racing(130);
        (members..8).for_each(|of| _ = rig.rule(remove(of, 126 + of as i32)));
        rig.hear(by, Message::Complaint, complaint(2, 0));
        policy::complaints::to_dismiss(&rig.node.facts()).is_some()
    };
    assert_eq!([(4, "1"), (4, "13"), (3, "1")].map(dismisses), [false, true, true]);
}
