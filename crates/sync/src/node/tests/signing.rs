//! What the witness is shown, and how far this peer's own stream may go.

use super::*;
use crate::feed::{Feedback, News};
use crate::policy::signing::{limit, observation};

#[test]
fn signing_stops_by_the_last_checkpoint_whose_vote_still_stands() {
    let limit = |last| limit(&Rig::racing(130).rule(strike("7", last)).node.facts()).0;
    assert_eq!([119, 120].map(limit), [209, 329]);
}

#[test]
fn a_seat_that_is_heard_in_two_ways_is_heard_and_one_that_has_ended_is_not() {
    let mut rig = Rig::racing(100);
    rig.send(6, Part::Inputs(rig.field.claim(6, 110, &[(1, 20)])));
    rig.hold("7", 120);
    rig.report("123456", |_| {}).report("7", |its| its.need = Need::Nothing);
    assert_eq!(observation(&rig.node.facts()).unheard, seats("7"));
}

#[test]
fn the_line_is_busy_while_a_ruling_is_under_way_or_inputs_have_to_wait() {
    let is_busy = |rig: &mut Rig| observation(&rig.node.facts()).busy;
    assert!(!is_busy(Rig::racing(100).line(ROOMY)) && is_busy(Rig::racing(100).line(-2000)));
    assert!(is_busy(Rig::racing(100).ask_to_return("7").deliberate()));
}

#[test]
fn the_stalls_of_the_screen_are_blamed_on_the_seat_that_it_waits_for() {
    let mut rig = Rig::racing(100);
    let (settled, shown) = (Frame(100), Frame(102));
    for clock in 103..108 {
        rig.hold("123456", 120).clock_at(clock);
        rig.node.handle_feedback(Feedback {
            news: vec![News::Stalled],
            settled,
            shown,
            has_run: true,
            emptied: Default::default(),
        });
    }
    rig.node.sign_inputs();
    assert_eq!(rig.stream(0).newest_cell().unwrap().mark.blamed, seats("7"));
}

#[test]
fn a_stall_for_a_verdict_is_blamed_on_the_late_seat_and_never_on_a_juror() {
    let blamed = |(members, lacking)| {
        let mut rig = Rig::of(roster_of("field", members), life(seat(0)));
        rig.rule(start(&"01234567"[..members], rig.node.identity.setup()));
        let lacked = seat(members - 1).into();
        rig.hold("01234567", 100).hold(lacking, 102).say(lacking, 103, Mark { lacked, ..prompt() });
        rig.hold("1234567", 102);
        let (settled, shown) = (Frame(100), Frame(102));
        for clock in 103..140 {
            rig.clock_at(clock);
            rig.node.handle_feedback(Feedback {
                news: vec![News::Stalled],
                settled,
                shown,
                has_run: true,
                emptied: Default::default(),
            });
        }
        rig.node.sign_inputs();
        rig.stream(0).cell(Frame(104)).unwrap().mark.blamed
    };
    let cases = [(8, "012345"), (8, "01234"), (4, "01"), (3, "0")];
    assert_eq!(cases.map(blamed), ["7", "7", "3", "2"].map(seats));
}

#[test]
fn a_new_process_tells_its_game_of_no_input_for_a_frame_that_its_last_life_played() {
    let (mut rig, snapshot) = (Rig::started(REBORN), recover::snapshot(120, 121));
    rig.rule(strike("0", 130)).rule(struck("0", 130)).admit(0, REBORN);
    rig.offer("1234567", Some(&snapshot)).recover().serve_all(&snapshot).loads();
    rig.hold("0", 130).hold("1234567", 150).clock_at(140).catch_up();
    rig.node.sign_inputs();
    let signed = |event: &Event<u8>| match *event {
        Event::Signed { frame, .. } => Some(frame.0),
        _ => None,
    };
    assert_eq!(rig.events(signed).first(), Some(&131));
}

#[test]
fn a_seat_that_has_said_it_is_leaving_is_vouched_for_only_once_it_is_overdue() {
    let is_welcome = |frame| {
        let mut rig = Rig::without("7", 100);
        rig.race_to(frame).say("7", frame + 6, Mark { stance: Stance::Leaving, ..prompt() });
        observation(&rig.node.facts()).returning[seat(7)].is_some()
    };
    assert_eq!([1290, 1310].map(is_welcome), [false, true]);
}
