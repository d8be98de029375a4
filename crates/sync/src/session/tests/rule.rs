//! Taking part in rulings, and acting on them.

use super::*;
use crate::Change;
use crate::link::gossip::Topic;

fn ruled(rig: &Rig) -> Vec<(usize, Change, i32)> {
    rig.events(|event| match *event {
        Event::Ruled { seat, change, frame, .. } => Some((seat.index(), change, frame.0)),
        _ => None,
    })
}

/// Everyone else has sealed on seat 7 at frame 100, and so has this peer, which races on.
fn past_a_foregone_cut() -> Rig {
    let mut rig = Rig::racing(100);
    rig.answer("123456", Answer::Seal(seal("7", 100))).session.deliberate();
    assert_eq!(rig.hold("0123456", 130).clock_at(130).catch_up(), 130);
    rig
}

#[test]
fn only_the_admitted_life_of_a_member_votes() {
    let votes = |mut rig: Rig| {
        rig.prevote("12345", Ruling::Release).session.deliberate();
        rig.session.hearing.court.petitioners().contains(seat(0))
    };
    let mut removed = Rig::racing(10);
    removed.rule(remove(0, 50));
    assert_eq!([Rig::racing(10), Rig::started(REBORN), removed].map(votes), [true, false, false]);
}

#[test]
fn a_foregone_suspension_is_not_told_and_no_checkpoint_is_signed_before_it_is_ruled() {
    let mut rig = past_a_foregone_cut();
    rig.session.deliberate();
    assert_eq!((ruled(&rig), rig.session.voted), (vec![], Frame::START));
    rig.rule(suspend("7", 100));
    assert_eq!((ruled(&rig), rig.session.voted), (vec![(7, Change::Suspend, 101)], Frame(120)));
    assert!(!rig.session.recovery.is_needed());
}

#[test]
fn a_ruling_that_undoes_a_settled_frame_sends_this_peer_to_rejoin() {
    let rejoins = |mut rig: Rig, ruling| rig.rule(ruling).session.recovery.is_rejoining();
    assert!(rejoins(past_a_foregone_cut(), Ruling::Release));
    assert_eq!([99, 100].map(|cut| rejoins(Rig::racing(100), suspend("7", cut))), [true, false]);
    assert!(!rejoins(Rig::racing(-20), suspend("7", -30)));
    assert!(Rig::started(REBORN).session.recovery.is_rejoining());
}

#[test]
fn a_ruling_drops_the_inputs_that_no_longer_count() {
    let mut rig = Rig::racing(100);
    assert_eq!(rig.hold("67", 120).rule(suspend("7", 110)).held(7), 110);
    assert_eq!(rig.rule(remove(6, 115)).held(6), 114);
    assert_eq!(rig.rule(readmit(7, 130)).held(7), 129);
    let told = [(7, Change::Suspend, 111), (6, Change::Remove, 115), (7, Change::Readmit, 130)];
    assert_eq!(ruled(&rig), told);
}

#[test]
fn a_seat_is_seconded_when_a_quorum_of_members_in_touch_complain() {
    let mut rig = Rig::racing(100);
    let late = |report: &mut Report| report.late = seats("7");
    rig.rule(remove(6, 150)).report("12346", late);
    assert_eq!(rig.session.seconded(), Seats::NONE);
    assert_eq!(rig.report("5", late).session.seconded(), seats("7"));
    assert_eq!(rig.pass(ms(500)).session.seconded(), Seats::NONE);
}

#[test]
fn a_peer_seals_on_a_lost_seat_unless_it_knows_of_a_cheat() {
    for cheat in [false, true] {
        let mut rig = Rig::racing(100);
        rig.hold("0123456", 120).clock_at(116).report("1234", |its| its.late = seats("7"));
        if cheat {
            rig.expose(2);
        }
        rig.session.measure_lateness();
        rig.session.deliberate();
        let lost = rig.session.hearing.court.own_seal().map(|seal| seal.lost);
        assert_eq!(lost, (!cheat).then_some(seats("7")));
    }
}

#[test]
fn a_seal_is_not_refused_while_this_peer_or_a_quorum_has_doubts() {
    let refuses = |clock, complainers| {
        let mut rig = Rig::racing(100);
        rig.hold("0123456", 120).clock_at(clock).report(complainers, |its| its.late = seats("7"));
        rig.answer("1", Answer::Seal(seal("7", 100))).session.measure_lateness();
        rig.session.deliberate();
        rig.session.hearing.court.seals.refusers().contains(seat(0))
    };
    assert!(refuses(103, ""));
    assert!(!refuses(104, "") && !refuses(103, "12345") && !refuses(104, "12345"));
}

#[test]
fn a_polka_is_passed_on_and_a_ruling_leaves_only_this_peers_precommit_on_the_board() {
    let mut rig = Rig::racing(100);
    rig.prevote("12345", Ruling::Release).session.deliberate();
    let vote = |by, ballot| Message::Vote(rig.field.sign(by, rig.field.vote(ballot))).id();
    let ids = [
        Message::Polka(rig.session.hearing.polka().unwrap()).id(),
        vote(1, Ballot::Prevote(Ruling::Release)),
        vote(0, Ballot::Precommit(Ruling::Release)),
        Message::Farewell(rig.field.sign(7, Farewell { frame: Frame(150) })).id(),
    ];
    rig.farewell("7", 150);
    assert_eq!(ids.map(|id| rig.session.board.has(&id)), [true; 4]);
    rig.rule(Ruling::Release);
    assert_eq!(ids.map(|id| rig.session.board.has(&id)), [false, false, true, true]);
}

#[test]
fn a_knock_is_passed_on_until_it_is_answered() {
    let knock = |rig: &mut Rig, by: usize| {
        let knock = Message::Knock(rig.field.sign(by, rig.knock_of(by, None)));
        assert!(rig.takes(knock.clone()));
        knock.id()
    };
    let mut rig = Rig::lobby(life(seat(0)));
    let early = knock(&mut rig, 1);
    assert!(!rig.rule(start("012345", rig.session.setup)).session.board.has(&early));
    let ids = [6, 7].map(|by| knock(&mut rig, by));
    rig.rule(readmit(7, 50));
    assert_eq!(ids.map(|id| rig.session.board.has(&id)), [true, false]);
}

#[test]
fn a_polka_is_posted_once_so_that_its_wait_before_being_passed_on_can_end() {
    let mut rig = Rig::racing(100);
    rig.prevote("12345", Ruling::Release).session.deliberate();
    rig.pass(ms(100)).session.deliberate();
    assert!(rig.session.board.may_replace(Topic::Polka(1), seat(0), rig.session.now.session));
}

#[test]
fn a_peer_that_was_level_is_given_time_to_reach_a_ruling_by_itself() {
    let mut rig = Rig::racing(100);
    rig.report("1", |_| {}).report("2", |its| its.height = 0).rule(Ruling::Release);
    let next_sent = |to| rig.session.links.get(seat(to)).unwrap().owed.ruling.0;
    assert_eq!([1, 2].map(next_sent), [2, 0]);
}

#[test]
fn a_seal_claims_no_input_that_the_race_has_not_come_to() {
    let mut rig = Rig::racing(100);
    rig.hold("2", 500).answer("12345", Answer::Seal(seal("7", 100))).session.deliberate();
    assert_eq!(rig.session.hearing.court.own_seal().unwrap().holds[seat(2)], Frame(106));
}

#[test]
fn a_seal_stops_short_of_the_frame_that_a_divergent_seat_must_be_out_by() {
    let mut rig = Rig::racing(10);
    rig.certify_against_7([120, 240]).hold("7", 400).clock_at(360);
    rig.answer("12345", Answer::Seal(seal("6", 240))).session.deliberate();
    assert_eq!(rig.session.hearing.court.own_seal().unwrap().holds[seat(7)], Frame(359));
}

#[test]
fn the_shortcut_is_not_taken_by_a_peer_that_knows_of_a_cheat() {
    let mut rig = Rig::racing(100);
    rig.expose(2).answer("0123456", Answer::Seal(seal("7", 100))).session.deliberate();
    assert_eq!(rig.session.foregone, None);
}

#[test]
fn a_race_that_ends_without_a_quorum_tells_of_a_foregone_cut_only_if_no_other_can_be_ruled() {
    let told = |(in_touch, hears)| {
        let mut rig = past_a_foregone_cut();
        rig.pass(ms(31_000)).report(in_touch, |its| its.heard = seats(hears)).session.keep_time();
        rig.session.conclude();
        assert_eq!(rig.session.ending(), Some(&crate::Ending::NoQuorum));
        ruled(&rig)
    };
    let told = [("123", "0"), ("12", "0"), ("123", "")].map(told);
    assert_eq!(told, [vec![(7, Change::Suspend, 101)], vec![], vec![]]);
}

#[test]
fn a_foregone_suspension_lifts_the_seal_by_one_interval() {
    assert_eq!(past_a_foregone_cut().hold("0123456", 300).clock_at(300).catch_up(), 220);
}

#[test]
fn a_racing_seat_that_is_heard_through_a_stall_keeps_its_whole_window() {
    let mut rig = Rig::racing(100);
    rig.rule(suspend("7", 100)).pass(ms(3000)).report("123457", |_| {});
    rig.pass(ms(100)).session.keep_time();
    let silence = [1, 6, 7].map(|of| rig.session.windows.silence(seat(of)));
    assert_eq!(silence, [100, 3100, 3100].map(ms));
}

#[test]
fn a_peer_whose_frames_were_undone_seals_on_itself_once_accused_and_may_vote_on_them_again() {
    let undone = |cut| {
        let mut rig = Rig::racing(130);
        rig.rule(suspend("7", cut)).session.deliberate();
        assert_eq!(rig.session.hearing.court.own_seal(), None);
        rig.answer("1", Answer::Seal(seal("06", 130))).session.deliberate();
        (rig.session.hearing.court.own_seal().map(|seal| seal.lost), rig.session.voted.0)
    };
    let mut suspended = Rig::racing(130);
    suspended
        .rule(suspend("07", 119))
        .answer("1", Answer::Seal(seal("0", 130)))
        .session
        .deliberate();
    assert_eq!(suspended.session.hearing.court.own_seal(), None);
    let itself = Some(seats("0"));
    assert_eq!([119, 125, 130].map(undone), [(itself, 119), (itself, 120), (None, 120)]);
}
