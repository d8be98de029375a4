//! Which rulings this peer proposes, and which it goes along with.

use super::*;

/// At frame 100, with seat 7 suspended since frame 51.
fn without_7() -> Rig {
    let mut rig = Rig::racing(50);
    rig.rule(suspend("7", 50)).race_to(100);
    rig
}

/// It has offered to race again from `frame`, and so have the others `away`.
fn suspended_with(away: &str, frame: i32) -> Rig {
    let mut rig = Rig::racing(50);
    rig.rule(suspend(away, 50)).race_to(100).knock("7", Some(frame));
    rig
}

fn into_round(rig: &mut Rig, round: Round) -> &mut Rig {
    let give_up = Vote { round: round - 1, ..rig.field.vote(Ballot::GiveUp) };
    rig.hear("12345", Message::Vote, give_up)
}

#[test]
fn the_start_waits_for_everyone_and_then_for_a_quorum() {
    let wish =
        |knocked, waited| Rig::lobby(life(seat(0))).knock(knocked, None).pass(ms(waited)).wish();
    let setup = Rig::lobby(REBORN).session.setup;
    assert_eq!(wish("1234567", 0), Some(start("01234567", setup)));
    assert_eq!(wish("12345", 3000), Some(start("012345", setup)));
    assert_eq!([wish("123456", 2999), wish("1234", 3000)], [None, None]);
}

#[test]
fn a_start_is_accepted_only_if_it_names_just_the_lives_that_knocked() {
    let mut rig = Rig::lobby(life(seat(0)));
    let setup = rig.session.setup;
    assert!(!rig.knock("1234", None).accepts(start("01234", setup)));
    assert!(rig.knock("56", None).accepts(start("0123456", setup)));
    for unfair in ["012345", "123456", "01234567"] {
        assert!(!rig.accepts(start(unfair, setup)));
    }
    assert!(!rig.accepts(start("0123456", Bytes::default())) && !rig.accepts(Ruling::Release));
    assert!(!rig.rule(start("0123456", setup)).accepts(start("0123456", setup)));
    assert!(!Rig::lobby(REBORN).knock("0123456", None).accepts(start("0123456", setup)));
}

#[test]
fn a_void_needs_a_proof_and_a_proof_rules_out_all_else() {
    let mut rig = Rig::racing(10);
    assert!(
        rig.accepts(Ruling::Release) && !rig.accepts(void(2)) && !rig.accepts(suspend("7", 10))
    );
    rig.expose(2);
    assert!(rig.accepts(void(2)) && !rig.accepts(void(3)) && !rig.accepts(Ruling::Release));
}

#[test]
fn a_readmission_is_of_the_life_that_knocked_for_that_term_of_this_race() {
    let accepts = |change: fn(&mut Knock)| {
        let mut rig = without_7();
        let mut knock = rig.knock_of(7, None);
        change(&mut knock);
        rig.hear("7", Message::Knock, knock).accepts(readmit(7, 120))
    };
    assert!(accepts(|_| {}) && !accepts(|knock| knock.life = REBORN));
    assert!(!accepts(|knock| knock.term = 0) && !accepts(|knock| knock.term = 2));
    assert!(!accepts(|knock| knock.setup = Bytes::default()));
    assert!(!without_7().knock("6", None).accepts(readmit(6, 120)));
}

#[test]
fn a_ruling_names_only_a_frame_that_is_unsigned_and_not_far_ahead() {
    let mut rig = without_7();
    rig.knock("7", None);
    let accepted = |rig: &Rig, frames: [i32; 4]| frames.map(|frame| rig.accepts(readmit(7, frame)));
    assert_eq!(accepted(&rig, [106, 107, 346, 347]), [false, true, true, false]);
    assert_eq!(accepted(rig.hold("0", 110), [110, 111, 346, 347]), [false, true, true, false]);
    assert_eq!(
        accepted(&suspended_with("07", 0), [100, 101, 346, 347]),
        [false, true, true, false]
    );
    let mut watching = suspended_with("07", 0);
    assert_eq!(
        accepted(watching.hold("123456", 103), [103, 104, 346, 347]),
        [false, true, true, false]
    );
    assert_eq!(
        accepted(watching.hold("123456", 120), [106, 107, 346, 347]),
        [false, true, true, false]
    );
    let mut cut_late = Rig::racing(100);
    cut_late.rule(suspend("7", 120)).knock("7", None);
    assert_eq!(accepted(&cut_late, [121, 122, 346, 347]), [false, true, true, false]);
}

#[test]
fn a_seat_whose_window_closed_is_removed_unless_four_rounds_fail_to() {
    let mut rig = without_7();
    let timed_out = |frame| removal(7, frame, Why::TimedOut);
    assert!(!rig.accepts(timed_out(51)));
    assert_eq!(rig.time_out("7").knock("7", Some(120)).wish(), Some(timed_out(51)));
    assert!(rig.accepts(timed_out(51)) && !rig.accepts(timed_out(52)));
    assert!(!rig.accepts(removal(7, 51, Why::Late)));
    let pardoned = |rig: &mut Rig, round| {
        into_round(rig, round).session.pardon();
        rig.accepts(readmit(7, 120))
    };
    assert!(!pardoned(without_7().time_out("7").knock("7", Some(120)), 4), "it hadn't tried");
    rig.prevote("0", timed_out(51));
    assert!(!pardoned(&mut rig, 3) && pardoned(&mut rig, 4));
    assert_eq!(rig.rule(Ruling::Release).wish(), Some(readmit(7, 120)), "a pardon lasts");
    assert!(!rig.rule(readmit(7, 120)).accepts(timed_out(130)));
}

#[test]
fn the_suspended_vote_to_readmit_only_where_a_racing_seat_must_hold_the_race_back() {
    let accepts = |away| suspended_with(away, 120).accepts(readmit(7, 120));
    assert_eq!(["067", "0567", "01234567"].map(accepts), [true, false, true]);
    let promised = |frame| {
        suspended_with("0567", 120).prevote("1", readmit(7, frame)).accepts(readmit(7, 120))
    };
    assert_eq!([120, 121].map(promised), [true, false]);
    assert!(suspended_with("4567", 120).accepts(readmit(7, 120)));
}

#[test]
fn a_suspended_peer_leaves_the_first_vote_to_those_who_race() {
    let mut rig = suspended_with("07", 120);
    assert_eq!(rig.wish(), Some(readmit(7, 120)));
    assert_eq!(rig.report("1", |_| {}).prevote("2", readmit(7, 120)).wish(), None);
    assert_eq!(rig.prevote("1", readmit(7, 120)).wish(), Some(readmit(7, 120)));
    let mut rig = suspended_with("07", 120);
    assert_eq!(rig.farewell("6", 130).report("1", |_| {}).wish(), None);
}

#[test]
fn a_readmission_waits_while_half_of_the_members_are_keeping_the_seat_out() {
    let objected = |by| {
        let mut rig = suspended_with("7", 120);
        rig.report(by, |its| its.late = seats("7"));
        rig
    };
    let wish = Some(readmit(7, 120));
    assert_eq!(objected("123").wish(), wish, "three could all be liars");
    assert_eq!(objected("1234").wish(), None);
    assert!(objected("1234").accepts(readmit(7, 120)));
    assert_eq!(objected("1234").pass(ms(500)).wish(), wish, "they are out of touch");
}

#[test]
fn a_peer_whose_motions_keep_failing_makes_none_for_a_while() {
    let mut rig = suspended_with("7", 120);
    (0..3).for_each(|_| _ = rig.prevote("0", readmit(7, 120)).rule(Ruling::Release));
    assert_eq!(rig.wish(), None);
    assert_eq!(rig.pass(ms(250)).wish(), Some(readmit(7, 120)));
}

#[test]
fn a_seat_that_leaves_is_removed_at_its_frame_or_once_it_has_signed_up_to_it() {
    assert!(!Rig::racing(100).accepts(remove(7, 120)));
    let mut rig = Rig::racing(100);
    assert_eq!(rig.farewell("7", 120).wish(), Some(remove(7, 120)));
    assert!(rig.accepts(remove(7, 107)) && !rig.accepts(remove(7, 106)));
    assert!(!rig.rule(remove(7, 120)).accepts(remove(7, 120)));
    assert_eq!(Rig::racing(100).farewell("7", 101).wish(), None);
    assert_eq!(Rig::racing(100).farewell("7", 100).wish(), Some(remove(7, 150)));
    assert_eq!(without_7().farewell("7", 120).wish(), Some(remove(7, 51)));
}

#[test]
fn a_ruling_is_given_three_crossings_of_the_longest_link() {
    let mut rig = Rig::racing(100);
    assert_eq!(rig.session.frame_after_ruling(), Frame(106 + 31));
    rig.rule(suspend("1234567", 100));
    assert_eq!(rig.session.frame_after_ruling(), Frame(106 + 7));
}

#[test]
fn a_divergent_seat_is_removed_at_its_third_checkpoint_and_nothing_is_signed_past_it() {
    let mut rig = Rig::racing(10);
    assert!(!rig.accepts(removal(7, 360, Why::Divergent)));
    rig.certify_against_7([120, 240]);
    assert_eq!(rig.wish(), Some(removal(7, 360, Why::Divergent)));
    assert!(!rig.accepts(removal(6, 360, Why::Divergent)));
    assert_eq!(rig.hold("0", 359).session.signing_limit(), Frame(360));
    assert_eq!(rig.hold("0", 360).clock_at(354).session.signing_limit(), Frame::NEVER);
    assert_eq!(rig.wish(), Some(removal(7, 420, Why::Divergent)));
    assert_eq!(rig.farewell("7", 9999).wish(), Some(remove(7, 420)));
}

#[test]
fn rounds_that_a_release_cut_short_count_toward_a_pardon() {
    let mut rig = without_7();
    rig.time_out("7").knock("7", Some(120));
    for releases in 1..=4 {
        rig.prevote("0", removal(7, 51, Why::TimedOut));
        rig.rule(Ruling::Release).session.pardon();
        assert_eq!(rig.accepts(readmit(7, 120)), releases == 4);
    }
}

#[test]
fn the_finish_waits_a_while_for_every_seat_to_agree() {
    let mut rig = Rig::racing(FINISH);
    rig.session.conclude();
    let (last, finished) = (rig.own(FINISH), rig.finished());
    assert_eq!(rig.vouch("123456", last).pass(ms(1499)).wish(), None);
    assert!(!rig.accepts(finished.clone()));
    assert_eq!(rig.pass(ms(1)).wish(), Some(finished.clone()));
    let hash = Bytes::default();
    let other = Outcome::Finished { frame: last.frame, hash, ranking: Seats::ALL.iter().collect() };
    assert!(rig.accepts(finished) && !rig.accepts(Ruling::End(other)));
    rig.session.recovery.rejoin();
    assert_eq!(rig.wish(), None);
}

#[test]
fn the_finish_waits_for_a_suspended_seat_unless_it_is_back_or_had_crossed_the_line() {
    let finishes = |crossed: Option<i32>, knocked| {
        let mut rig = without_7();
        rig.session.game.crossed = crossed.map(Frame);
        rig.race_to(FINISH).session.conclude();
        let last = rig.own(FINISH);
        rig.vouch("123456", last).knock(knocked, Some(FINISH + 20)).wish() == Some(rig.finished())
    };
    assert!(finishes(Some(50), "") && finishes(None, "7"));
    assert!(!finishes(Some(51), "") && !finishes(None, ""));
}

#[test]
fn any_life_will_do_for_a_seat_that_knocked_with_three() {
    let accepts = |mut rig: Rig, lives, ruling| {
        for life in 0..lives {
            let knock = Knock { life: Bytes([0xf0 + life; _]), ..rig.knock_of(7, None) };
            rig.hear("7", Message::Knock, knock);
        }
        rig.knock("123456", None).accepts(ruling)
    };
    for (lives, fickle) in [(2, false), (3, true)] {
        let lobby = Rig::lobby(life(seat(0)));
        let start = start("01234567", lobby.session.setup);
        assert_eq!(accepts(lobby, lives, start), fickle);
        assert_eq!(accepts(without_7(), lives, readmit(7, 120)), fickle);
    }
}

#[test]
fn a_penalty_holds_back_this_peers_motion_but_not_its_consent() {
    let mut rig = suspended_with("7", 120);
    rig.session.windows.suspend(seat(7), true);
    assert!(rig.wish().is_none() && rig.accepts(readmit(7, 120)));
}

#[test]
fn a_promise_is_called_for_only_by_a_seat_that_is_away_leaving_soon_or_convicted() {
    let leaving = |frame| Rig::racing(100).farewell("7", frame).session.calls_for_a_promise();
    assert_eq!([346, 347].map(leaving), [true, false]);
    assert!(without_7().session.calls_for_a_promise());
    assert!(Rig::racing(10).certify_against_7([120, 240]).session.calls_for_a_promise());
}

#[test]
fn a_peer_that_must_wait_with_its_own_motions_seconds_the_same_one_from_another() {
    let mut rig = suspended_with("7", 120);
    (0..3).for_each(|_| _ = rig.prevote("0", readmit(7, 120)).rule(Ruling::Release));
    assert_eq!(rig.prevote("1", readmit(7, 121)).wish(), None);
    assert_eq!(rig.prevote("2", readmit(7, 120)).wish(), Some(readmit(7, 120)));
}

#[test]
fn from_the_fifth_round_on_each_motion_gets_its_turn() {
    let mut rig = suspended_with("7", 120);
    rig.farewell("6", 130);
    let [early, last_early, fifth, sixth, seventh] =
        [3, 4, 5, 6, 7].map(|round| into_round(&mut rig, round).wish());
    assert!(matches!(early, Some(Ruling::Remove { .. })));
    assert_eq!([last_early, sixth], [early.clone(), early]);
    assert_eq!([fifth, seventh], [Some(Ruling::Release), Some(readmit(7, 120))]);
}

#[test]
fn a_suspended_peer_takes_no_frame_beyond_its_own_clock_for_signed() {
    let mut rig = suspended_with("07", 0);
    rig.hold("123456", 200);
    assert_eq!([106, 107].map(|frame| rig.accepts(readmit(7, frame))), [false, true]);
}

#[test]
fn a_peer_holds_out_fifteen_seconds_for_a_divergent_seats_removal() {
    let mut rig = Rig::racing(10);
    rig.certify_against_7([120, 240]);
    for (wait, limit) in [(14_999, Frame(360)), (1, Frame::NEVER)] {
        rig.pass(ms(wait)).report("1234", |_| {}).session.keep_time();
        assert_eq!(rig.session.signing_limit(), limit);
    }
}

#[test]
fn a_seat_that_leaves_after_the_finish_is_not_removed() {
    assert_eq!(Rig::racing(FINISH).farewell("7", FINISH + 20).wish(), None);
}

#[test]
fn a_seat_that_keeps_offering_a_frame_is_not_timed_out_for_loading() {
    for (from, expired) in [(None, true), (Some(120), false)] {
        let mut rig = without_7();
        (0..4).for_each(|_| rig.knock("7", from).session.windows.pass(ms(9000), seats("7"), true));
        assert_eq!(rig.session.windows.expired(seat(7)), expired);
    }
}

#[test]
fn late_rounds_call_for_no_release_of_their_own_and_shift_the_turns_with_each_lap() {
    assert_eq!(into_round(&mut Rig::racing(100), 5).wish(), None);
    let mut rig = suspended_with("7", 120);
    assert_eq!(into_round(rig.farewell("6", 130), 8).wish(), Some(remove(6, 130)));
}

#[test]
fn a_removal_that_the_race_waits_for_is_moved_however_often_motions_have_failed() {
    let wish = |rig: &mut Rig| {
        let now = rig.session.now.session;
        (0..3).for_each(|_| rig.session.petitions.were_in_vain(seats("0"), now));
        rig.wish()
    };
    let divergent = wish(Rig::racing(10).certify_against_7([120, 240]));
    assert_eq!(divergent, Some(removal(7, 360, Why::Divergent)));
    let timed_out = |settled| wish(without_7().time_out("7").race_to(settled));
    assert_eq!([200, FINISH].map(timed_out), [None, Some(removal(7, 51, Why::TimedOut))]);
}
