//! Where this peer stands, and whom it counts as there.

use super::*;
use crate::Status;

#[test]
fn the_status_follows_the_race() {
    assert_eq!(Rig::lobby(REBORN).node.status(), Status::Lobby);
    let racing = [-2, -1, 0, FINISH].map(|frame| Rig::racing(frame).node.status());
    assert_eq!(racing, [Status::Countdown, Status::Countdown, Status::Racing, Status::Finishing]);
    assert_eq!(Rig::racing(10).expose(2).node.status(), Status::Finishing);
    assert_eq!(Rig::without("0", 10).node.status(), Status::Rejoining);
    assert_eq!(Rig::racing(10).rule(strike("7", 5)).node.status(), Status::Rejoining);
}

#[test]
fn a_stall_is_put_down_to_the_seats_whose_next_input_counts_and_is_missing() {
    let mut rig = Rig::without("7", 10);
    rig.hold("123", 11).hold("4", 20);
    assert_eq!(rig.node.waiting_for(), (Frame(11), seats("56")));
    let view = rig.simulation.view();
    assert_eq!((view.frame.0, view.state.len(), view.previous.len()), (10, 11, 10));
}

#[test]
fn only_a_seats_admitted_life_counts_toward_being_in_touch_with_a_quorum() {
    let mut rig = Rig::lobby(life(seat(0)));
    assert_eq!(rig.report("17", |_| {}).node.facts().in_touch(), seats("017"));
    rig.rule(start("0123456", rig.node.identity.setup()));
    let restarted = rig.datagram(2, REBORN, &[]);
    rig.node.receive(rig.now, rig.now, &restarted);
    assert_eq!(rig.node.facts().in_touch(), seats("01"));
    for (others, out_of_touch) in [("134", true), ("1345", false)] {
        rig.pass(ms(10)).report(others, |_| {}).keep_time();
        assert_eq!(!rig.node.finish.out_of_touch().is_zero(), out_of_touch);
    }
}
