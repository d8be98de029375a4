//! The seats that nobody drove in the last frame: who countersigns it, and who is removed for not doing so.

use super::*;

/// The beats after which a seat is overdue: since it was last heard, and since it could sign.
const MISSED: i32 = 613;
const UNSIGNED: i32 = MISSED + 60;

impl Rig {
    /// It has come to the last frame, which has no certificate yet.
    fn reach_the_finish(&mut self) -> &mut Rig {
        self.race_to(FINISH).node.conclude();
        // Whoever is out has had its time to bring a proof.
        self.pass(ms(10_000)).node.search_for_forks();
        self
    }

    fn certify(&mut self, by: &str) -> &mut Rig {
        self.vouch(by, self.own(FINISH)).pass(ms(2000)).node.believe_certificates();
        assert!(self.node.checkpoints.certificate(Frame(FINISH)).is_some());
        self
    }

    fn countersign_by(&mut self, by: &str) -> &mut Rig {
        let (frame, state) = (Frame(FINISH), self.own(FINISH).state);
        self.hear(by, Message::Countersign, Countersign { frame, state })
    }

    /// So many beats pass in which it hears these seats.
    fn listen(&mut self, beats: i32, heard: &str) -> &mut Rig {
        for _ in 0..beats {
            self.pass(FRAME).clock_at(FINISH).report(heard, |_| {}).beat();
        }
        self
    }

    fn finishes(&self) -> bool {
        matches!(self.proposal(), Some(Ruling::End(..)))
    }

    fn has_countersigned(&self, frame: i32) -> bool {
        self.node.checkpoints.countersigners(Frame(frame)).contains(seat(0))
    }
}

fn finish_without(away: &str) -> Rig {
    let mut rig = Rig::without(away, FINISH - 100);
    rig.reach_the_finish().certify("12345");
    rig
}

fn forfeit(of: &str) -> Ruling {
    let remove = |it| Decision::new(it, Change::Remove, Frame(FINISH - 99), Why::TimedOut);
    let decisions = seats(of).iter().map(remove).collect();
    Ruling::Record { frame: Frame(FINISH + 1), decisions, finishers: Vec::new() }
}

fn vouching_for(of: usize) -> Mark {
    Mark { ready: Terms::from_fn(|it| (it == seat(of)).then_some(0)), ..prompt() }
}

#[test]
fn the_finish_waits_for_a_seat_that_is_out_unless_it_has_countersigned_or_had_crossed_the_line() {
    let finishes = |crossed: Option<i32>| {
        let mut rig = Rig::without("7", FINISH - 100);
        rig.simulation.game_mut().crossed = crossed.map(Frame);
        rig.reach_the_finish().certify("123456").finishes()
    };
    assert_eq!([Some(FINISH - 100), Some(FINISH - 99), None].map(finishes), [true, false, false]);
    assert!(finish_without("7").countersign_by("7").finishes());
    assert!(!finish_without("67").countersign_by("7").finishes());
}

#[test]
fn no_mark_no_vote_and_no_input_after_the_finish_keeps_a_place() {
    let mut rig = finish_without("7");
    rig.vouch("7", rig.own(FINISH));
    rig.say("123456", FINISH + 3, vouching_for(7)).hold("01234567", FINISH + 900);
    assert_eq!(rig.node.attendance.history().roll().last_counted(seat(7)).0.0, FINISH + 900);
    assert_eq!(rig.proposal(), None);
    assert_eq!(rig.listen(UNSIGNED, "1234567").proposal(), Some(forfeit("7")));
    assert!(rig.rule(forfeit("7")).finishes());
}

#[test]
fn a_seat_that_is_heard_has_a_window_and_a_second_from_the_certificate() {
    let mut rig = Rig::without("7", FINISH - 100);
    assert_eq!(rig.reach_the_finish().listen(900, "1234567").proposal(), None);
    assert!(!rig.certify("12345").listen(UNSIGNED - 1, "1234567").accepts(forfeit("7")));
    assert_eq!(rig.listen(1, "1234567").proposal(), Some(forfeit("7")));
    assert!(rig.countersign_by("7").finishes() && !rig.accepts(forfeit("7")));
}

#[test]
fn a_seat_that_comes_back_is_given_the_time_that_it_lost_but_no_more_than_a_window() {
    let waits = |absences, heard| {
        let mut rig = finish_without("7");
        let is_overdue = |rig: &mut Rig| {
            rig.pass(FRAME).clock_at(FINISH).report("1234567", |it| it.heard = seats("01")).beat();
            rig.accepts(forfeit("7"))
        };
        // In these reports it hears nobody.
        (0..absences).for_each(|_| assert!(!is_overdue(rig.listen(400, heard))));
        401 * absences + (1..).find(|_| is_overdue(&mut rig)).unwrap()
    };
    assert_eq!([0, 1, 2].map(|it| waits(it, "1234567") - UNSIGNED), [0, 400, 600]);
    assert_eq!(waits(1, "123456") - UNSIGNED, 399, "it is missed from the second beat");
}

#[test]
fn a_seat_that_is_back_after_its_window_countersigns_in_vain() {
    let finishes = |missed| {
        let mut rig = finish_without("7");
        while rig.node.attendance.witness().missed_for(seat(7)) < missed {
            rig.listen(1, "123456");
        }
        rig.listen(2, "1234567");
        let (frame, state) = (Frame(FINISH), rig.own(FINISH).state);
        rig.takes(Message::Countersign(rig.field.sign(7, Countersign { frame, state })));
        (rig.finishes(), rig.accepts(forfeit("7")))
    };
    assert_eq!([MISSED - 1, MISSED].map(finishes), [(true, false), (false, true)]);
}

#[test]
fn no_window_runs_without_a_quorum() {
    assert!(!finish_without("7").listen(2 * UNSIGNED, "123").accepts(forfeit("7")));
}

#[test]
fn one_that_is_not_heard_has_only_the_rest_of_its_window_though_another_has_longer() {
    let mut rig = Rig::without("67", FINISH - 100);
    rig.reach_the_finish().listen(300, "123456").certify("12345");
    // The roll's removal of it after the finish stops no timer.
    let expired = Mark { unheard: seats("7"), expired: seats("7"), ..prompt() };
    rig.say("012345", FINISH + 20, expired);
    assert!(!rig.node.attendance.history().roll().members().contains(seat(7)));
    let missed = rig.node.attendance.witness().missed_for(seat(7));
    assert!(missed > 200);
    assert_eq!(rig.listen(MISSED - missed - 1, "123456").proposal(), None);
    assert_eq!(rig.listen(1, "123456").proposal(), Some(forfeit("7")));
    assert!(!rig.accepts(forfeit("67")) && !rig.accepts(forfeit("6")) && !rig.accepts(forfeit("")));
    assert_eq!(rig.rule(forfeit("7")).proposal(), None);
    assert_eq!(rig.listen(UNSIGNED - (MISSED - missed), "123456").proposal(), Some(forfeit("6")));
    assert!(rig.rule(forfeit("6")).finishes());
}

#[test]
fn seats_that_went_together_are_removed_in_one_record() {
    let mut rig = finish_without("67");
    let missed_for = |rig: &Rig, of| rig.node.attendance.witness().missed_for(seat(of));
    rig.listen(1, "1234567").listen(10, "123456");
    while missed_for(&rig, 7) < MISSED {
        rig.listen(1, "12345");
    }
    assert_eq!(missed_for(&rig, 6), MISSED - 10);
    assert!(rig.accepts(forfeit("7")) && rig.proposal().is_none());
    assert_eq!(rig.listen(10, "12345").proposal(), Some(forfeit("67")));
}

#[test]
fn a_seat_that_liars_have_brought_back_with_no_input_must_countersign_though_its_kart_crosses_then()
{
    let mut rig = Rig::without("7", FINISH - 100);
    rig.simulation.game_mut().crossed = Some(Frame(FINISH - 2));
    rig.race_to(FINISH - 10).say("123456", FINISH - 9, vouching_for(7));
    let lacked = Mark { lacked: seats("7"), ..prompt() };
    rig.say("0123456", FINISH + 40, lacked).clock_at(FINISH).catch_up();
    let last = rig.node.attendance.history().at(Frame(FINISH)).unwrap();
    assert!(last.dropped().contains(seat(7)));
    let absentees = policy::countersigning::absentees(&rig.node.facts()).map(|it| it.unsigned());
    assert_eq!(absentees, Some(seats("7")));
}

#[test]
fn a_beat_of_the_wait_counts_as_progress_until_the_seat_is_overdue() {
    let mut rig = finish_without("7");
    let mut is_progress = |beats| rig.listen(beats, "1234567").node.finish.fruitless().is_zero();
    assert_eq!([200, 400, 200].map(&mut is_progress), [true, true, false]);
}

#[test]
fn a_countersignature_is_taken_only_for_a_certified_state_and_only_once() {
    let mut rig = Rig::without("7", FINISH - 100);
    let state = rig.reach_the_finish().own(FINISH).state;
    let takes = |rig: &mut Rig, frame, state| {
        let signed = rig.field.sign(7, Countersign { frame: Frame(frame), state });
        rig.pass(ms(100)).takes(Message::Countersign(signed))
    };
    assert!(!takes(&mut rig, FINISH, state));
    rig.certify("12345");
    assert!(!takes(&mut rig, FINISH, Bytes([9; _])) && !takes(&mut rig, FINISH + 1, state));
    let forged = rig.field.sign(6, Countersign { frame: Frame(FINISH), state });
    assert!(!rig.takes(Message::Countersign(Signed { seat: seat(7), ..forged })));
    assert!(takes(&mut rig, FINISH, state));
}

#[test]
fn a_seat_that_is_out_countersigns_only_if_its_player_is_there_or_has_earned_its_place() {
    let signs = |left_at, crossed: Option<i32>| {
        let mut rig = Rig::without("0", FINISH - 100);
        rig.simulation.game_mut().crossed = crossed.map(Frame);
        rig.race_to(left_at).node.leave();
        rig.race_to(FINISH).certify("1234567").refresh().has_countersigned(FINISH)
    };
    assert!(!signs(FINISH - 5, None) && signs(FINISH, None));
    assert!(!signs(FINISH - 30, Some(FINISH - 10)), "its kart crossed with no player");
    assert!(signs(FINISH - 5, Some(FINISH - 10)), "it has earned its place");
}

#[test]
fn a_new_process_countersigns_with_no_state_and_no_term_but_only_once_its_game_has_run() {
    let mut rig = Rig::started(REBORN);
    rig.refresh()
        .clock_at(120)
        .vouch("1234567", checkpoint(120, 1))
        .pass(ms(2000))
        .node
        .believe_certificates();
    assert!(rig.node.checkpoints.newest().is_some());
    let now = rig.now();
    rig.node.tick(now, |_, _| ());
    rig.simulation.handle_input(now, 1);
    rig.node.handle_feedback(rig.simulation.poll_feedback());
    assert!(!rig.has_countersigned(120), "controls can come from a thread of their own");
    assert!(rig.refresh().has_countersigned(120));
}

#[test]
fn a_game_that_has_come_to_the_last_frame_need_not_run_again() {
    let mut rig = Rig::without("0", FINISH - 100);
    let now = rig.reach_the_finish().certify("1234567").now();
    rig.node.tick(now, |_, _| ());
    assert!(rig.has_countersigned(FINISH));
}

#[test]
fn a_racer_countersigns_nothing() {
    let mut rig = Rig::racing(FINISH);
    assert!(!rig.certify("1234567").refresh().has_countersigned(0));
}

#[test]
fn a_voter_whose_game_has_hung_seconds_a_forfeit_that_an_honest_one_has_prevoted() {
    let accepts = |(hung_for, by)| {
        let mut rig = Rig::without("7", FINISH - 100);
        rig.listen(hung_for, "123456").prevote(by, forfeit("7")).proposal() == Some(forfeit("7"))
    };
    assert_eq!([(700, "1234"), (700, "123"), (100, "1234")].map(accepts), [true, false, false]);
}

#[test]
fn a_seat_does_not_wait_to_believe_a_certificate_and_signs_anew_if_a_strike_undoes_it() {
    let mut rig = Rig::started(REBORN);
    rig.clock_at(120).report("1234567", |_| {}).vouch("12345", checkpoint(120, 1));
    assert!(rig.node.checkpoints.newest().is_none());
    assert!(rig.refresh().has_countersigned(120));
    assert!(!rig.rule(strike("7", 110)).refresh().has_countersigned(120));
    assert!(rig.vouch("12345", checkpoint(120, 2)).refresh().has_countersigned(120));
}

#[test]
fn on_a_full_line_the_last_votes_go_on_to_a_seat_only_until_it_has_countersigned() {
    let mut rig = finish_without("7");
    let sent_votes = |rig: &mut Rig| {
        rig.pass(ms(5000)).report("1234567", |_| {}).line(-5000);
        let is_last_vote = |part: &Part| {
            matches!(part, Part::Gossip(it) if matches!(&**it, Message::Checkpoint(vote)
                if vote.seat == seat(5) && vote.body.checkpoint.frame == Frame(FINISH)))
        };
        rig.sends().iter().filter(|it| it.1.iter().any(is_last_vote)).map(|it| it.0).collect()
    };
    let before: Seats = sent_votes(&mut rig);
    assert!(before.contains(seat(7)) && !before.contains(seat(1)), "{before:?}");
    assert!(!sent_votes(rig.countersign_by("7")).contains(seat(7)));
}

#[test]
fn a_countersignature_counts_again_if_its_state_is_certified_again_after_a_strike() {
    let mut rig = Rig::started(REBORN);
    let Checkpoint { frame, state, .. } = checkpoint(120, 1);
    let signed = Message::Countersign(rig.field.sign(7, Countersign { frame, state }));
    assert!(rig.clock_at(120).vouch("12345", checkpoint(120, 1)).takes(signed.clone()));
    assert!(rig.rule(strike("6", 110)).node.checkpoints.countersigners(frame).is_empty());
    // To sign it anew makes the same bytes, which are no news.
    rig.vouch("12345", checkpoint(120, 1)).pass(ms(100)).takes(signed);
    assert_eq!(rig.node.checkpoints.countersigners(frame), seats("7"));
}

#[test]
fn a_voter_that_takes_a_beat_for_two_frames_waits_no_longer() {
    let beats = |heard| {
        let mut rig = finish_without("7");
        let is_due = |_: &i32| rig.pass(FRAME).listen(1, heard).accepts(forfeit("7"));
        (1..UNSIGNED).find(is_due).unwrap()
    };
    assert!((MISSED / 2 - 2..=MISSED / 2 + 2).contains(&beats("123456")));
    assert!((UNSIGNED / 2 - 2..=UNSIGNED / 2 + 2).contains(&beats("1234567")));
}

#[test]
fn the_time_for_which_a_seat_had_left_is_not_made_up_to_it() {
    let is_overdue = |need| {
        let mut rig = finish_without("7");
        rig.report("7", |its| its.need = need).listen(400, "123456");
        for _ in 400..UNSIGNED {
            rig.report("7", |its| its.heard = seats("01")).listen(1, "123456");
        }
        rig.accepts(forfeit("7"))
    };
    assert_eq!([Need::Inputs, Need::Leave].map(is_overdue), [false, true]);
}

#[test]
fn a_player_who_leaves_once_the_last_frame_is_decided_need_not_have_seen_it() {
    let signs = |decided| {
        let mut rig = Rig::without("0", FINISH - 100);
        rig.race_to(FINISH - 5).hold("1234567", decided + 2);
        assert_eq!(rig.node.attendance.history().frame().0 >= FINISH, decided > FINISH);
        rig.node.leave();
        rig.node.note_leavers();
        rig.race_to(FINISH).certify("1234567").refresh().has_countersigned(FINISH)
    };
    assert_eq!([FINISH - 4, FINISH + 4].map(signs), [false, true]);
}

#[test]
fn a_peer_that_has_just_gone_back_from_the_finish_takes_no_snapshot_for_the_last_frame() {
    let mut rig = Rig::racing(10);
    rig.agree_at(120);
    let snapshot = rig.node.checkpoints.snapshots().at(Frame(120)).unwrap().clone();
    let (hash, signers) = (snapshot.checkpoint.state, seats("012345"));
    let certified = crate::Certified { frame: Frame(120), hash, signers };
    rig.race_to(FINISH).listen(2 * MISSED, "123456").node.conclude();
    let overstayed = |rig: &Rig| policy::countersigning::overstayed(&rig.node.facts());
    assert_eq!(overstayed(&rig), seats("7"));

    let why = crate::LoadReason::Repair;
    rig.node.simulation.handle_load(crate::feed::Load { snapshot, certified, why });
    assert_eq!(rig.exchange().node.simulation.settled(), Frame(120));
    assert_eq!(overstayed(&rig), Seats::NONE);
    assert_eq!(rig.proposal(), None);
}
