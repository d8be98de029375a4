//! The rules that answer the attacks of `journal/attacks-on-the-roll.md`, each brought into play directly.

use super::*;

#[test]
fn a_void_goes_without_its_standings_once_every_member_has_led_a_round() {
    let is_bare = |round: Round| {
        let (mut rig, bare) = (Rig::racing(250), void(2));
        let [earlier, later] = [120, 240].map(|frame| rig.own(frame));
        rig.vouch("1234", earlier).vouch("1234", later).expose(2);
        let give_up = Vote { round: round - 1, ..rig.field.vote(Ballot::GiveUp) };
        rig.hear("12345", Message::Vote, give_up);
        let padded = Tally { charged: PerSeat([9; _]), standings: None };
        assert!(!rig.accepts(Ruling::End(Outcome::Void { cheater: seat(2) }, padded)));
        [rig.proposal() == Some(bare.clone()), rig.accepts(bare)]
    };
    assert_eq!([8, 9].map(is_bare), [[false; 2], [true; 2]]);
}

#[test]
fn a_finish_that_is_not_its_own_is_endorsed_only_with_a_proof_and_after_time_for_a_repair() {
    let endorses = |(has_proof, wait)| {
        let (mut rig, (frame, hash)) = (Rig::racing(120), (Frame(120), Bytes([9; _])));
        let outcome = Outcome::Finished { frame, hash, ranking: Vec::new() };
        if has_proof {
            rig.expose(2);
        }
        rig.rule(Ruling::End(outcome, Tally::default())).pass(ms(wait));
        policy::ending::to_endorse(&rig.node.facts()).is_some()
    };
    assert_eq!([(true, 1500), (true, 1499), (false, 9000)].map(endorses), [true, false, false]);
}

#[test]
fn a_proof_against_one_seat_endorses_no_void_that_names_another() {
    let mut rig = Rig::racing(120);
    rig.expose(3).rule(void(2)).pass(ms(9000));
    assert_eq!(policy::ending::to_endorse(&rig.node.facts()), None);
}

#[test]
fn a_second_seal_is_passed_on_beside_the_first_and_a_third_is_not() {
    let mut rig = Rig::racing(100);
    let seal = |holds| Seal { seat: seat(7), term: 0, holds: Frame(holds), docket: None };
    let seals = [90, 91, 92].map(|holds| Message::Seal(rig.field.sign(2, seal(holds))));
    rig.condemn(7);
    seals.iter().for_each(|seal| _ = rig.pass(ms(100)).takes(seal.clone()));
    assert_eq!(seals.map(|seal| rig.node.network.gossip().has(&seal.id())), [true, true, false]);
}

#[test]
fn a_condemned_seat_pays_for_leniency_if_it_has_been_cut_before_but_not_if_it_has_restarted() {
    let mut rig = Rig::racing(100);
    let restarted = rig.datagram(6, REBORN, &[Part::Extra]);
    rig.node.receive(Time(0), Time(0), &restarted);
    rig.admit(7, life(seat(7))).condemn(6);
    rig.hear("12345", Message::Complaint, Complaint { term: 1, ..complaint(7, 0) });
    assert_eq!(policy::signing::observation(&rig.node.facts()).condemned, seats("7"));
}

#[test]
fn a_seat_that_only_another_says_it_hears_is_not_spared_after_a_cut() {
    let mut rig = Rig::racing(100);
    rig.hold("0123456", 160).clock_at(150).report("123456", |its| its.heard = Seats::ALL);
    let complaints = policy::complaints::of_lost_streams(&rig.stand_still(50).node.facts());
    assert!(rig.node.consensus.standstill().is_aftermath());
    assert_eq!(complaints, [complaint(7, 0)]);
}

#[test]
fn three_liars_cannot_raise_the_reported_frame_however_few_others_are_heard() {
    let reported = |liars| {
        let mut rig = Rig::racing(100);
        rig.report("1", holding(100)).report(liars, holding(9999)).node.facts().reported_frame()
    };
    assert_eq!(["567", "4567"].map(reported), [100, 9999].map(|frame| Some(Frame(frame))));
}

#[test]
fn a_peer_that_has_the_height_which_an_honest_seat_reported_is_level_once_any_member_agrees() {
    let mut rig = Rig::racing(100);
    rig.report("1", |its| its.height = 2).report("567", |its| its.height = 99).clock_at(100).beat();
    assert_eq!(rig.node.consensus.standstill().behind().map(|(_, height)| height), Some(2));
    rig.pass(ms(600)).rule(idle()).clock_at(100).beat();
    assert!(rig.node.consensus.standstill().behind().is_some());
    rig.report("1", |_| {}).report("567", |its| its.height = 99).clock_at(100).beat();
    assert_eq!(rig.node.consensus.standstill().behind(), None);
}

#[test]
fn no_links_set_a_timeout_where_the_race_can_do_without_them() {
    let allowed = |(near, far)| {
        let mut rig = Rig::racing(100);
        rig.measure(near, ms(20)).measure(far, ms(300)).node.network.quorum_round_trip(5) > ms(99)
    };
    assert_eq!([("1234", "567"), ("123", "567"), ("12", "7")].map(allowed), [false, true, true]);
}

#[test]
fn a_drop_shows_that_a_juror_has_lied_only_if_this_peer_went_by_its_word() {
    let believes_one = |stance| {
        let (mut rig, mark) = (Rig::started(life(seat(0))), Mark { stance, ..Mark::default() });
        rig.node.inputs.handle_acknowledgement(seat(1), Frame(100));
        rig.say("0", 106, mark).say("1234567", 100, mark);
        rig.say("1234567", 102, Mark { lacked: seats("0"), ..mark });
        rig.node.facts().evidence().is_acknowledged(seats("1"), Frame(100))
    };
    assert_eq!([Stance::Droppable, Stance::Firm].map(believes_one), [false, true]);
}

#[test]
fn a_seat_whose_datagrams_and_inputs_both_come_is_spared_after_a_cut() {
    let mut rig = Rig::racing(90);
    rig.hold("0123456", 160).clock_at(150).report("123456", |_| {}).stand_still(50);
    rig.send(7, Part::Inputs(rig.field.claim(7, 100, &[(1, 20)])));
    assert_eq!(policy::complaints::of_lost_streams(&rig.node.facts()), []);
}

#[test]
fn a_term_that_nobody_follows_holds_up_no_other_cut() {
    let mut rig = Rig::racing(100);
    rig.stand_still(60).admit(7, life(seat(7))).hear(
        "12345",
        Message::Complaint,
        Complaint { term: 1, ..complaint(7, 0) },
    );
    rig.pass(FRAME).beat();
    assert!(!rig.node.consensus.standstill().is_aftermath());
    let own = rig.condemn(6).deliberate().own_seal(6).unwrap();
    assert_eq!(rig.seal("1234567", 6, own).proposal(), Some(cut("6", own)));
}

#[test]
fn a_seal_names_nothing_that_a_seat_signed_after_a_gap() {
    let mut rig = Rig::racing(100);
    rig.hold("1234567", 104).say("0123456", 140, Mark { lacked: seats("7"), ..firm() });
    assert_eq!(rig.hold("7", 170).condemn(7).deliberate().own_seal(7), Some(104));
}

#[test]
fn a_seal_beyond_what_an_honest_one_can_name_raises_no_cut() {
    let mut away = Rig::racing(100);
    away.hold("1234567", 104).say("0123456", 140, Mark { lacked: seats("7"), ..firm() });
    for rig in [&mut away, &mut Rig::racing(100)] {
        let own = rig.hold("7", 600).condemn(7).deliberate().own_seal(7).unwrap();
        rig.seal("12346", 7, own).seal("5", 7, 600);
        assert!(rig.accepts(cut("7", own)) && rig.accepts(cut("7", 600)));
    }
}

#[test]
fn a_window_that_neither_runs_out_nor_starts_afresh_is_closed_a_second_late() {
    let mut rig = Rig::racing(100);
    rig.hold("07", 900).say("123456", 900, Mark { unheard: seats("7"), ..firm() });
    let closed = rig.node.attendance.history().windows_closed(Frame(110), seats("7"));
    assert_eq!(closed, Some(Frame(110 + 600 + 73)));
}

#[test]
fn leaders_take_the_condemned_streams_one_at_a_time() {
    let proposed = |round| {
        let mut rig = Rig::racing(100);
        rig.condemn(6).condemn(7).deliberate().seal("12345", 6, 100).seal("12345", 7, 100);
        let gives_up = Vote { height: 1, round, ballot: Ballot::GiveUp };
        rig.hear("12345", Message::Vote, gives_up).proposal()
    };
    assert_eq!([0, 1, 2].map(proposed), ["67", "6", "7"].map(|of| Some(cut(of, 100))));
}
