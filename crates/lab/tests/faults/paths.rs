//! Paths that take only short packets, and seats that move.

use skidline_lab::sim::Passage;
use skidline_lab::trace::Outcome;
use skidline_sync::wire::Part;
use skidline_sync::{PerSeat, Seats};

use crate::race::{Race, parts, plan, seats};

#[test]
fn a_restart_behind_the_least_mtu_loads_a_snapshot_and_is_readmitted() {
    let mut plan = plan(12, "{ at_s = 5, kind = 'kill', seats = [3], for_s = 1, disk = 'empty' }");
    (plan.scenario.network.mtu, plan.scenario.game.state_bytes) = (576, 20_000);
    let race = Race::run(&plan);
    race.all_raced_on();
    assert_eq!(race.loads(3).len(), 1);
}

#[test]
fn seats_that_have_all_moved_come_to_hear_each_other() {
    let plan =
        plan(9, "{ at_s = 2, kind = 'kill', seats = [1, 3, 6], for_s = 1, new_address = true }");
    let mut heard = PerSeat([Seats::NONE; _]);
    let race = Race::tapped(&plan, |packet| {
        let is_racing = packet.racing_for.is_some_and(|it| it.as_secs() < 6);
        for part in parts(packet) {
            if let Part::Report(report) = part
                && is_racing
            {
                heard[packet.from] = report.heard.with(packet.from);
            }
        }
        Passage::Pass
    });
    assert_eq!(race.ended(Outcome::Finished), Seats::USUAL);
    assert!(seats(&[1, 3, 6]).iter().all(|seat| heard[seat] == Seats::USUAL), "{heard:?}");
}
