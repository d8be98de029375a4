//! Which gossip is taken in.

use super::*;

/// A message of each kind that is signed by one seat.
fn each_kind(rig: &Rig, by: usize, forge: bool) -> [Message; 5] {
    fn sign<T: Signable>(rig: &Rig, by: usize, forge: bool, body: T) -> Signed<T> {
        if forge { forged(rig.field.sign(by, body)) } else { rig.field.sign(by, body) }
    }
    let (height, checkpoint) = (rig.field.log.height(), checkpoint(120, 1));
    [
        Message::JoinRequest(sign(rig, by, forge, rig.join_request_of(by))),
        Message::Vote(sign(rig, by, forge, rig.field.vote(Ballot::GiveUp))),
        Message::Complaint(sign(rig, by, forge, complaint(6, 0))),
        Message::Halt(sign(rig, by, forge, Halt::bare(0, Frame(9)))),
        Message::Checkpoint(sign(
            rig,
            by,
            forge,
            CheckpointVote { checkpoint, height, fair: true },
        )),
    ]
}

#[test]
fn nothing_forged_is_taken_in() {
    for forge in [false, true] {
        for message in each_kind(&Rig::racing(114), 2, forge) {
            assert_eq!(Rig::racing(114).name(7).takes(message), !forge);
        }
    }
    let mut rig = Rig::racing(10);
    let claim = rig.field.claim(2, 5, &[(1, 1)]);
    assert!(!rig.takes(Message::Proof(Proof::Inputs(claim.clone(), claim))));
    assert!(rig.takes(Message::Proof(rig.field.equivocation(2))));
}

#[test]
fn a_removed_seat_has_no_say_and_the_lobby_hears_only_join_requests_and_votes() {
    let mut rig = Rig::racing(10);
    rig.name(7).rule(remove(2, 50));
    assert_eq!(each_kind(&rig, 2, false).map(|message| rig.takes(message))[..4], [false; 4]);
    let mut rig = Rig::lobby(life(seat(0)));
    let taken = each_kind(&rig, 2, false).map(|message| rig.takes(message));
    assert_eq!(taken, [true, true, false, false, false]);
}

#[test]
fn a_polka_is_a_quorum_of_prevotes_and_is_taken_once_a_round() {
    let mut rig = Rig::racing(10);
    let mut takes = |by, ballot| {
        let polka = rig.field.certify(seats(by), rig.field.vote(ballot));
        rig.pass(ms(100)).takes(Message::Polka(polka))
    };
    assert!(!takes("1234", Ballot::Prevote(idle())));
    assert!(!takes("12345", Ballot::Precommit(idle())));
    assert!(takes("12345", Ballot::Prevote(idle())));
    assert!(!takes("23456", Ballot::Prevote(idle())));
}

#[test]
fn a_complaint_is_of_this_turn_and_a_checkpoint_near_the_present() {
    let takes = |complaint| {
        let mut rig = Rig::racing(480);
        rig.vouch("1234", rig.own(480));
        rig.takes(Message::Complaint(rig.field.sign(2, complaint)))
    };
    assert_eq!(
        [120, 240, 481, 600, 720].map(|at| takes(complaint(7, at))),
        [false, true, false, true, false]
    );
    assert!(!takes(Complaint { turn: 1, ..complaint(7, 480) }));
}

#[test]
fn a_naming_takes_a_quorums_signatures_and_comes_before_any_halt() {
    let mut rig = Rig::racing(10);
    let halt = Message::Halt(rig.field.sign(2, Halt::bare(0, Frame(9))));
    let [few, enough] = ["1234", "12345"].map(|by| rig.field.certify(seats(by), complaint(7, 0)));
    let mut forged = enough.clone();
    forged.signatures[4].1 = forged.signatures[3].1;
    assert!(!rig.takes(Message::Naming(few)) && !rig.takes(Message::Naming(forged)));
    assert!(!rig.takes(halt.clone()));
    assert!(rig.takes(Message::Naming(enough)) && rig.takes(halt));
}

#[test]
fn an_earlier_lifes_halt_or_join_request_does_not_pass_for_this_ones() {
    let mut rig = Rig::racing(10);
    let halt = Halt::bare(0, Frame(5));
    let own = [
        Message::Halt(rig.field.sign(0, halt)),
        Message::JoinRequest(rig.field.sign(0, rig.join_request_of(0))),
    ];
    assert_eq!(own.map(|message| rig.name(7).takes(message)), [false; 2]);
}

#[test]
fn a_vote_to_admit_counts_only_with_a_signed_join_request_and_spreads_it() {
    for forge in [false, true] {
        let mut rig = Rig::racing(10);
        let request = rig.field.sign(7, rig.join_request_of(7));
        rig.knock(7, request.body.life);
        let admission = Ruling::Admit(if forge { forged(request) } else { request });
        let vote = rig.field.sign(2, rig.field.vote(Ballot::Prevote(admission.clone())));
        assert_eq!(
            (rig.takes(Message::Vote(vote)), rig.proposal() == Some(admission)),
            (!forge, !forge)
        );
    }
}

#[test]
fn votes_from_before_the_last_three_certificates_are_no_longer_passed_on() {
    let mut rig = Rig::racing(10);
    rig.clock_at(480);
    let ids = [120, 240, 360, 480].map(|frame| {
        rig.vouch("12345", checkpoint(frame, 1));
        Message::Checkpoint(rig.field.checkpoint_vote(1, checkpoint(frame, 1))).id()
    });
    assert_eq!(ids.map(|id| rig.node.network.gossip().has(&id)), [false, true, true, true]);
}

#[test]
fn a_vote_on_a_frame_that_the_race_has_not_reached_waits() {
    let takes = |rig: &mut Rig, frame| {
        rig.takes(Message::Checkpoint(rig.field.checkpoint_vote(1, checkpoint(frame, 1))))
    };
    assert_eq!([113, 114].map(|settled| takes(&mut Rig::racing(settled), 240)), [false, true]);
    let mut rig = Rig::racing(130);
    rig.rule(suspend("0", 130)).report("123", |_| {});
    assert_eq!([360, 240].map(|frame| takes(&mut rig, frame)), [false, true]);
}

#[test]
fn a_join_request_for_another_term_or_setup_displaces_no_other() {
    let mut rig = Rig::racing(10);
    let fitting = rig.rule(suspend("7", 10)).join_request_of(7);
    let others = [0, 2].map(|term| JoinRequest { term, ..fitting });
    for request in others.into_iter().chain([JoinRequest { setup: Bytes::default(), ..fitting }]) {
        assert!(!rig.takes(Message::JoinRequest(rig.field.sign(7, request))));
    }
    assert!(rig.takes(Message::JoinRequest(rig.field.sign(7, fitting))));
}

#[test]
fn a_vote_for_a_ranking_longer_than_any_roster_is_not_kept() {
    let takes = |places| {
        let (mut rig, (frame, hash)) = (Rig::racing(10), Default::default());
        let outcome = Outcome::Finished { frame, hash, ranking: vec![seat(1); places] };
        let vote = rig.field.vote(Ballot::Prevote(Ruling::End(outcome, Tally::default())));
        rig.takes(Message::Vote(rig.field.sign(2, vote)))
    };
    assert_eq!([12, 13].map(takes), [true, false]);
}

#[test]
fn a_suspended_peer_takes_votes_up_to_one_checkpoint_past_what_the_racers_report() {
    let takes = |signed| {
        let (mut rig, held) = (Rig::racing(10), Held::new(&held_but(signed, "", 0)));
        rig.rule(suspend("0", 16)).report("123", |its| its.held = held);
        rig.takes(Message::Checkpoint(rig.field.checkpoint_vote(1, checkpoint(240, 1))))
    };
    assert_eq!([119, 120].map(takes), [false, true]);
}
