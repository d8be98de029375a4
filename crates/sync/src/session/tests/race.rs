//! How far this peer signs, settles and lets its clock run.

use super::*;

/// Where the clock comes to rest, with no more inputs.
fn clock_stops_at(rig: &mut Rig) -> i32 {
    for _ in 0..100 {
        rig.pass(ms(17)).session.beat();
    }
    rig.session.clock.frame().0
}

fn signs_up_to(rig: &mut Rig) -> i32 {
    rig.session.sign_inputs();
    rig.held(0)
}

#[test]
fn inputs_are_signed_the_input_delay_ahead_in_runs_that_others_accept() {
    let mut rig = Rig::started(life(seat(0)));
    assert!(rig.clock_at(100).session.sign_inputs() && !rig.session.sign_inputs());
    let signed = rig.events(|event| match *event {
        Event::Signed { frame, .. } => Some(frame.0),
        _ => None,
    });
    assert_eq!(signed, Vec::from_iter(0..=106));
    assert_eq!(signs_up_to(rig.clock_at(101)), 107);
    assert!(rig.session.streams.0[seat(0)].newest().unwrap().holds(&rig.field.notary));
}

#[test]
fn nothing_is_signed_by_a_peer_that_is_not_racing() {
    let stops: [fn(&mut Rig); 4] = [
        |rig| _ = rig.expose(2),
        |rig| _ = rig.rule(suspend("0", 106)),
        |rig| rig.session.recovery.rejoin(),
        |rig| {
            let (frame, hash, ranking) = Default::default();
            rig.rule(Ruling::End(Outcome::Finished { frame, hash, ranking }));
        },
    ];
    for stop in stops {
        let mut rig = Rig::racing(100);
        stop(&mut rig);
        assert_eq!(signs_up_to(rig.clock_at(110)), 106);
    }
    let mut reborn = Rig::started(REBORN);
    reborn.session.recovery = Default::default();
    assert!(!reborn.clock_at(110).session.sign_inputs());
}

#[test]
fn a_promised_frame_is_neither_signed_nor_settled() {
    let mut rig = Rig::racing(100);
    assert_eq!(signs_up_to(rig.prevote("0", remove(7, 110)).clock_at(130)), 109);
    assert_eq!(rig.hold("01234567", 140).catch_up(), 109);
    assert_eq!(rig.rule(Ruling::Release).catch_up(), 130);
}

#[test]
fn nothing_is_settled_beyond_this_peers_seal() {
    let mut rig = Rig::racing(100);
    rig.answer("0", Answer::Seal(Seal { lost: seats("7"), holds: held_but(120, "7", 104) }));
    assert_eq!(rig.hold("01234567", 140).clock_at(130).catch_up(), 104);
}

#[test]
fn nothing_is_settled_after_a_proof_or_while_rejoining() {
    let stops: [fn(&mut Rig); 2] = [|rig| _ = rig.expose(2), |rig| rig.session.recovery.rejoin()];
    for stop in stops {
        let mut rig = Rig::racing(100);
        stop(&mut rig);
        assert_eq!(rig.hold("01234567", 140).clock_at(130).catch_up(), 100);
    }
}

#[test]
fn one_call_simulates_one_frame_more_than_the_deepest_rollback() {
    let mut rig = Rig::racing(100);
    rig.hold("01234567", 140).clock_at(130).session.behind = true;
    rig.session.simulate();
    assert_eq!(rig.session.timeline.head(), Frame(103));
}

#[test]
fn a_peer_that_is_leaving_signs_all_it_owes_within_reason() {
    assert_eq!(signs_up_to(Rig::racing(100).farewell("0", 150)), 149);
    assert_eq!(signs_up_to(Rig::racing(100).farewell("0", 150).rule(remove(0, 140))), 139);
    assert_eq!(signs_up_to(Rig::racing(100).farewell("0", 99_999)), 1000);
}

#[test]
fn a_run_of_a_later_term_names_it_and_the_ruling_that_began_it() {
    let mut rig = Rig::racing(100);
    rig.rule(suspend("0", 106)).rule(readmit(0, 120));
    assert_eq!(signs_up_to(rig.clock_at(114)), 120);
    let run = &rig.session.streams.0[seat(0)].newest().unwrap().run.body;
    assert_eq!((run.term, run.news), (1, 3));
}

#[test]
fn the_clock_stops_a_lead_past_the_inputs_or_at_a_promise_that_is_kept() {
    assert_eq!(clock_stops_at(&mut Rig::racing(100)), 142);
    assert_eq!(clock_stops_at(Rig::racing(100).prevote("0", remove(7, 110))), 111);
    let promised_by_1 = |held, in_vain| {
        let mut rig = Rig::racing(100);
        let now = rig.session.now.session;
        (0..in_vain).for_each(|_| rig.session.petitions.were_in_vain(seats("1"), now));
        clock_stops_at(rig.farewell("7", 110).hold("1", held).prevote("1", remove(7, 110)))
    };
    assert_eq!(
        [promised_by_1(109, 0), promised_by_1(108, 0), promised_by_1(109, 9)],
        [111, 142, 142]
    );
    let lobby = clock_stops_at(&mut Rig::lobby(REBORN));
    assert_eq!(Frame(lobby), FIRST_FRAME - 7);
}

#[test]
fn the_clock_jumps_to_where_every_other_seat_has_signed() {
    let mut rig = Rig::racing(100);
    rig.hold("01234567", 130).hold("234567", 200).session.beat();
    assert_eq!(rig.session.clock.frame(), Frame(122));
}

#[test]
fn nobody_is_late_for_a_peer_that_has_finished_or_is_out_and_rejoining() {
    let complains = |rig: &mut Rig| {
        rig.clock_at(FINISH + 30).session.measure_lateness();
        rig.session.lateness.doubted().contains(seat(7))
    };
    assert!(!complains(&mut Rig::racing(FINISH)));
    assert!(
        complains(&mut Rig::started(REBORN)) && complains(Rig::racing(9).rule(suspend("0", 15)))
    );
    assert!(!complains(Rig::started(REBORN).rule(suspend("0", 15))));
}

#[test]
fn inputs_are_kept_for_fifteen_seconds_and_back_to_the_certificate_before_last() {
    let oldest = |certified| {
        let mut rig = Rig::racing(10);
        rig.hold("0", certified).vouch("12345", checkpoint(certified, 1)).race_to(1200);
        rig.session.streams.0[seat(1)].oldest().0
    };
    assert_eq!([120, 240, 1080].map(oldest), [FIRST_FRAME.0, 120, 300]);
}

#[test]
fn only_an_admitted_peer_with_a_state_of_its_own_votes_on_checkpoints() {
    let mut reborn = Rig::started(REBORN);
    reborn.session.recovery = Default::default();
    assert_eq!(reborn.race_to(120).session.voted, Frame::START);
    let mut rig = Rig::racing(120);
    assert_eq!(std::mem::replace(&mut rig.session.voted, Frame::START), Frame(120));
    rig.session.recovery.rejoin();
    rig.session.vote_on_checkpoint();
    assert_eq!(rig.session.voted, Frame::START);
}

#[test]
fn a_seats_input_is_nothing_from_its_cut_on() {
    let mut rig = Rig::racing(0);
    rig.rule(suspend("0", 1)).race_to(3);
    assert_eq!(rig.session.timeline.settled_state(), &[1, 1, 0, 0]);
}

#[test]
fn a_seat_is_lost_only_by_a_peer_that_beats_in_touch_with_a_quorum() {
    for (in_touch, lost) in [("123", ""), ("1234", "7")] {
        let mut rig = Rig::racing(100);
        rig.hold("0123456", 120).clock_at(116).report(in_touch, |_| {});
        assert_eq!([rig.session.beat(), rig.session.beat()], [true, false]);
        assert_eq!(rig.session.lateness.lost(Seats::ALL, 3), seats(lost));
    }
}

#[test]
fn the_clock_of_a_peer_that_steers_stops_soon_after_its_screen_though_inputs_keep_coming() {
    let beyond = |settled, away| {
        let mut rig = Rig::racing(settled);
        let ahead = settled + 60;
        clock_stops_at(rig.rule(suspend(away, ahead)).hold("01234567", ahead)) - settled
    };
    assert_eq!(beyond(100, ""), 54);
    assert!(beyond(100, "0") > 90 && beyond(FINISH, "") > 90);
}

#[test]
fn a_run_repeats_what_a_peer_lacks_unless_that_peer_is_far_behind() {
    let first = |acknowledged| {
        let mut rig = Rig::racing(100);
        for clock in 101..=150 {
            let held = Held::new(&held_but(acknowledged, "", 0));
            rig.report("1", |its| its.held = held).session.controls.read(clock as u64);
            rig.clock_at(clock).session.sign_inputs();
        }
        rig.session.streams.0[seat(0)].newest().unwrap().first().0
    };
    assert_eq!([first(140), first(124), first(123)], [141, 125, first(155)]);
}

#[test]
fn a_racing_peer_never_forgets_the_inputs_that_its_next_run_must_repeat() {
    let oldest = |away| {
        let mut rig = Rig::racing(100);
        rig.rule(suspend(away, 106)).session.forget_inputs_before(Frame(105));
        [0, 1].map(|of| rig.session.streams.0[seat(of)].oldest().0)
    };
    assert_eq!([oldest("7"), oldest("0")], [[98, 105], [105, 105]]);
}

#[test]
fn a_frame_whose_inputs_were_forgotten_is_never_settled() {
    let settles_to = |oldest| {
        let mut rig = Rig::racing(100);
        rig.hold("01234567", 140).session.forget_inputs_before(Frame(oldest));
        rig.clock_at(130).catch_up()
    };
    assert_eq!([101, 102, 110].map(settles_to), [130, 100, 100]);
}

#[test]
fn a_link_is_judged_only_while_its_seat_races_signs_and_is_heard() {
    let judged = |away, flowing, silence| {
        let mut rig = Rig::racing(100);
        rig.session.routes.progressed(seat(flowing), rig.session.now.session);
        rig.rule(suspend(away, 100)).report("1", |_| {}).pass(silence).session.beat();
        rig.session.links.get(seat(1)).unwrap().margin.care() == Care::Double
    };
    assert!(judged("7", 1, 4 * FRAME - MICROSECOND) && !judged("7", 1, 4 * FRAME));
    assert!(!judged("1", 1, FRAME) && !judged("7", 2, FRAME));
}

#[test]
fn the_clock_falls_back_to_most_members_or_to_laggards_who_are_half_of_the_race() {
    let falls_back = |behind, laggards| {
        let mut rig = Rig::racing(100);
        let punctual = (Seats::ALL - seats(laggards)).iter().map(|seat| seat.to_string());
        rig.rule(suspend("67", 100)).hold(&punctual.collect::<String>(), 120);
        rig.clock_at(110).measure(behind, Duration::ZERO).session.measure_lateness();
        let Session { clock, lateness, log, now, .. } = &mut rig.session;
        for _ in 0..31 {
            lateness.beat(log.lineup(), true, Seats::NONE);
            let late = now.session + ms(100);
            seats(behind).iter().for_each(|seat| clock.heard(seat, Frame(111), late, now.session));
        }
        rig.session.beat();
        rig.session.clock.time_of(Frame(111)) - rig.session.now.session > ms(90)
    };
    assert!(falls_back("12345", "") && falls_back("123", "123") && !falls_back("123", "12"));
}

#[test]
fn only_a_wrong_guess_counts_as_a_rollback() {
    let counted = |input| {
        let mut rig = Rig::racing(100);
        rig.clock_at(102).catch_up();
        rig.send(7, Part::Inputs(rig.field.claim(7, 110, &[(input, 10), (1, 10)]))).catch_up();
        let stats = rig.session.stats();
        (stats.rollbacks, stats.rolled_back_frames)
    };
    assert_eq!([1, 2].map(counted), [(0, 0), (1, 2)]);
}
