//! Inputs that come late are dropped the same way by everyone.

use std::time::Duration;

use skidline_lab::plan::Plan;
use skidline_lab::seed::Seed;
use skidline_lab::sim::Passage;
use skidline_lab::trace::Entry;
use skidline_sync::{Change, Frame};

use crate::race::{Race, parts, plan, seat, seats};

/// Among five or fewer no juror is outvoted.
#[test]
fn a_dying_peers_last_inputs_reach_only_two_others_or_among_five_one_and_count_everywhere() {
    for (players, heirs) in [(8, &[0, 1][..]), (8, &[6, 7]), (5, &[0]), (5, &[4]), (4, &[0])] {
        let mut scenario = plan(5, "{ at_s = 2, kind = 'kill', seats = [3] }").scenario;
        scenario.players = players;
        let (plan, heirs) = (Plan::new(scenario, Seed(1)), seats(heirs));
        let (mut to_heir, mut to_rest) = (Frame::START, Frame::START);
        let race = Race::tapped(&plan, |packet| {
            let last_moments = packet.racing_for > Some(Duration::from_millis(1850));
            if packet.from != seat(3) {
                return Passage::Pass;
            } else if last_moments && !heirs.contains(packet.to) {
                return Passage::Drop;
            }
            let newest = if heirs.contains(packet.to) { &mut to_heir } else { &mut to_rest };
            for part in parts(packet) {
                let own = crate::rejoining::inputs_in(&part).filter(|&(of, _)| of == seat(3));
                *newest = own.map_or(*newest, |(_, frame)| frame.max(*newest));
            }
            Passage::Pass
        });
        assert!(to_heir > to_rest + 6, "the heirs alone must have been sent some inputs");

        // The checker has compared every settled input and the depth of every rollback.
        for witness in (0..players).filter(|&witness| witness != 3) {
            let (_, cut) = race.rulings(witness, 3)[0];
            assert_eq!(cut.kind, Change::Suspend);
            let counted = race.find(witness, |entry| match entry {
                Entry::Settle { frame, inputs, .. } => inputs[seat(3)].map(|_| *frame),
                _ => None,
            });
            let end = counted.last().unwrap().1 + 1;
            assert!(end > to_rest + 6 && end <= to_heir + 1, "{end}, of {to_rest} to {to_heir}");
            assert_eq!(race.drops(witness, 3), Vec::from_iter((end.0..cut.frame.0).map(Frame)));
            assert_eq!(race.loads(witness), []);
        }
    }
}

#[test]
fn those_that_reach_only_one_are_dropped_everywhere_or_nowhere() {
    for heir in [0, 6] {
        let race = Race::tapped(&plan(5, "{ at_s = 2, kind = 'kill', seats = [3] }"), |packet| {
            let last_moments = packet.racing_for > Some(Duration::from_millis(1850));
            let is_lost = last_moments && packet.from == seat(3) && packet.to != seat(heir);
            if is_lost { Passage::Drop } else { Passage::Pass }
        });
        assert!(race.drops(heir, 3)[0] < Frame(120), "it is outvoted");
        for witness in (0..8).filter(|&witness| witness != 3) {
            assert_eq!(
                (race.drops(witness, 3), race.loads(witness)),
                (race.drops(heir, 3), vec![])
            );
        }
    }
}
