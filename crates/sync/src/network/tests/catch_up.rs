//! A peer that is behind: what it keeps, what it asks for, and when it gives up on old inputs.

use super::*;
use crate::network::plateau::Plateau;

impl Rig {
    fn out_at_100() -> Rig {
        let mut rig = Rig::racing(90);
        rig.rule(strike("0", 90)).hold("1234567", 100);
        rig
    }

    /// Seat `from` sends the shortest claim of seat 1 that ends at `last`.
    fn claim_from(&mut self, from: usize, last: i32) -> &mut Rig {
        self.send(from, Part::Inputs(self.field.claim(1, last, &[(1, 8)])))
    }
}

#[test]
fn claims_beyond_a_gap_count_once_it_is_closed() {
    let mut rig = Rig::out_at_100();
    (116..=400).for_each(|last| _ = rig.claim_from(1, last));
    assert_eq!(rig.held(1), 100);
    // No datagram sets off more than a few checks.
    assert_eq!(rig.claim_from(1, 108).held(1), 108 + 6 * 8);
    (0..6).for_each(|_| _ = rig.send(1, Part::Extra));
    assert_eq!(rig.held(1), 400);
}

#[test]
fn early_claims_are_checked_and_a_liars_displace_nobody_elses() {
    let mut rig = Rig::out_at_100();
    rig.claim_from(1, 116);
    for last in (124..2000).step_by(8) {
        let claim = rig.field.claim(1, last, &[(1, 8)]);
        rig.send(2, Part::Inputs(Claim { run: forged(claim.run), ..claim }));
    }
    assert_eq!(rig.claim_from(1, 108).send(2, Part::Extra).held(1), 116);
}

#[test]
fn rulings_may_come_in_any_order() {
    let mut rig = Rig::racing(10);
    let entries = ["5", "6", "7"].map(|it| rig.field.rule(suspend(it, 50)));
    let heights = [2, 1, 0].map(|it| {
        rig.send(1, Part::Ruled(entries[it].clone().into())).node.supply().1.log.height()
    });
    assert_eq!(heights, [1, 1, 4]);
}

#[test]
fn a_seat_that_gains_too_little_on_the_race_asks_for_a_snapshot() {
    let asks = |frames_a_beat: i32| {
        let mut rig = Rig::racing(130);
        rig.rule(suspend("0", 130)).clock_at(360).vouch("12345", checkpoint(360, 1));
        (1..=70).any(|beat| {
            rig.hold("01234567", 130 + beat * frames_a_beat).pass(FRAME);
            let now = rig.report("1234567", holding(380 + beat)).now();
            rig.refresh().node.tick(now, |_, _| {});
            rig.node.supply().1.situation.need == Need::Snapshot
        })
    };
    assert_eq!([1, 3].map(asks), [true, false]);
}

#[test]
fn a_delay_is_taken_for_the_route_only_if_it_does_not_drain() {
    let seconds_until = |drained: u64| {
        let mut plateau = Plateau::default();
        (0..4).find(|it| plateau.handle_beat(Some(ms(400 - it * drained)), at(it * 1000)))
    };
    assert_eq!([0, 10, 100].map(seconds_until), [Some(2), Some(2), None]);
}

#[test]
fn only_a_state_of_over_64_mib_is_refused() {
    let refusal = |bytes| {
        let setup = crate::Setup::new(roster("big"), key(seat(0)), life(seat(0)));
        let node =
            crate::Node::new(setup, String::new(), (0, Vec::new(), 0), vec![0; bytes], at(0));
        node.err().map(|it| it == crate::SetupError::StateTooBig(bytes))
    };
    assert_eq!([64 << 20, (64 << 20) + 1].map(refusal), [None, Some(true)]);
}

#[test]
fn a_line_that_serves_a_racers_repair_is_busy() {
    let mut rig = Rig::racing(130);
    assert!(!rig.line_with_shares(400).network().is_uplink_behind());
    rig.send(1, Part::Ask(Frame(120), vec![PieceId { level: 0, index: 0 }]));
    assert!(rig.network().is_uplink_behind());
}
