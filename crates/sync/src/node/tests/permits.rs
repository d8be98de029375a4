//! Just when a peer that has been away may sign and vote again.

use super::*;
use crate::policy::permits::{has_caught_up, signing_term};

#[test]
fn a_suspended_peer_signs_only_if_it_is_no_further_behind_than_a_racing_one_can_be() {
    let signs = |ahead| {
        let mut rig = Rig::without("0", 100);
        let decided = rig.admit(0, life(seat(0))).node.attendance.history().frame().0;
        signing_term(&rig.report("1234", holding(decided + ahead)).node.facts()).is_some()
    };
    assert_eq!([76, 77].map(signs), [true, false]);
}

#[test]
fn a_new_process_need_not_hold_what_a_few_seats_have_signed_far_ahead() {
    let is_caught_up = |middle| {
        let (mut rig, held) = (Rig::started(REBORN), [0, 0, 0, 0, middle, middle, 999, 999]);
        rig.node.recovery = Default::default();
        rig.hold("01234567", 130)
            .report("12345", |its| its.held = Held::new(&PerSeat::from_iter(held.map(Frame))));
        has_caught_up(&rig.node.facts())
    };
    assert_eq!([70, 71].map(is_caught_up), [true, false]);
}

#[test]
fn a_new_process_is_level_with_the_race_within_twice_the_allowance() {
    let is_caught_up = |ahead| {
        let mut rig = Rig::started(REBORN);
        rig.node.recovery = Default::default();
        let decided = rig.admit(0, REBORN).race_to(100).node.attendance.history().frame().0;
        rig.stand_still(60).report("1234", holding(decided + ahead));
        has_caught_up(&rig.node.facts())
    };
    assert_eq!([16, 17].map(is_caught_up), [true, false]);
}

#[test]
fn inputs_that_come_second_hand_do_not_tell_a_new_process_that_it_has_found_the_race() {
    let mut rig = Rig::started(REBORN);
    (2..8).for_each(|of| _ = rig.send(1, Part::Inputs(rig.field.claim(of, -80, &[(1, 20)]))));
    assert_eq!(rig.node.facts().in_touch().len(), 7);
    assert_eq!(policy::pacing::deciding_limit(&rig.node.facts()), None);
}

#[test]
fn a_peer_that_has_ended_says_so_and_signs_no_more() {
    let mut rig = Rig::racing(100);
    rig.rule(remove(0, 150)).node.conclude();
    assert_eq!((rig.node.status(), signing_term(&rig.node.facts())), (crate::Status::Ended, None));
}
