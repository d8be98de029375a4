//! A state that goes wrong once is repaired. One that stays wrong costs its peer the race.

use skidline_lab::trace::Outcome;
use skidline_sync::{Change, Frame, LoadReason, Seats, Why};

use crate::race::{Race, plan, race, seats};

#[test]
fn a_one_off_glitch_is_repaired() {
    // A big state is replayed from the peer's own last good one, and a small one is fetched.
    for state_bytes in [0, 100_000] {
        let mut plan = plan(9, "{ at_s = 2.5, kind = 'glitch', seats = [3] }");
        plan.scenario.game.state_bytes = state_bytes;
        let race = Race::run(&plan);
        let reasons: Vec<_> = race.loads(3).iter().map(|&(_, (_, why))| why).collect();
        assert_eq!(reasons, [LoadReason::Repair]);
        assert_eq!(race.changes(0, 3), []);
        race.all_raced_on();
    }
}

#[test]
fn one_wrong_frame_that_repeats_is_repaired_whatever_the_size_of_the_state() {
    for state_bytes in [0, 40_000, 250_000] {
        let mut plan = plan(11, "{ at_s = 2.5, kind = 'glitch', seats = [3], repeats = true }");
        plan.scenario.game.state_bytes = state_bytes;
        let race = Race::run(&plan);
        assert_eq!(race.changes(0, 3), [], "{state_bytes} bytes");
        race.all_raced_on();
    }
}

#[test]
fn a_fetch_that_is_too_slow_does_not_put_off_the_removal_of_a_divergent_peer() {
    let mut plan = plan(11, "{ at_s = 2.5, kind = 'diverge', seats = [3] }");
    plan.scenario.game.state_bytes = 1 << 20;
    plan.scenario.network.downlink_kbit = 1000.0;
    let (_, removal) = Race::run(&plan).rulings(0, 3)[0];
    assert_eq!((removal.kind, removal.why), (Change::Remove, Some(Why::Divergent)));
    assert!(removal.frame <= Frame(240 + 2 * 120), "{removal:?}");
}

#[test]
fn a_glitch_after_the_last_checkpoint_is_repaired_before_the_result() {
    let race = race(5, "{ at_s = 4.3, kind = 'glitch', seats = [3] }");
    assert_eq!(race.loads(3).len(), 1);
    race.all_raced_on();
}

#[test]
fn peers_that_stay_divergent_are_removed_by_the_third_checkpoint() {
    for wrong in [&[3][..], &[1, 4, 6]] {
        let race = race(11, &format!("{{ at_s = 2.5, kind = 'diverge', seats = {wrong:?} }}"));
        for &index in wrong {
            let (_, removal) = race.rulings(0, index)[0];
            assert_eq!((removal.kind, removal.why), (Change::Remove, Some(Why::Divergent)));
            assert!(removal.frame <= Frame(240 + 2 * 120), "{removal:?}");
        }
        assert_eq!(race.ended(Outcome::Removed), seats(wrong));
        assert_eq!(seats(&race.ranked_last(wrong.len())), seats(wrong));
    }
}

#[test]
fn with_no_quorum_for_any_state_nobody_is_removed_and_there_is_no_result() {
    let race = race(8, "{ at_s = 1, kind = 'diverge', seats = [0, 2, 4, 6] }");
    assert_eq!(race.ended(Outcome::NoQuorum), Seats::ALL);
    assert!((0..8).all(|index| !race.changes(1, index).contains(&Change::Remove)));
}
