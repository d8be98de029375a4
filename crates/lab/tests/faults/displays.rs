//! Games that run at the refreshes of a display, and that hitch or hang.

use std::time::Duration;

use skidline_lab::plan::Plan;
use skidline_lab::trace::Outcome;
use skidline_sync::{Change, Seats};

use crate::race::{Race, plan, seats};

fn on_display(mut plan: Plan, hz: f64, one_thread: bool) -> Race {
    (plan.scenario.game.display_hz, plan.scenario.game.one_thread) = (hz, one_thread);
    Race::run(&plan)
}

fn hitch(seconds: u32, more: &str) -> Plan {
    plan(seconds, &format!("{{ at_s = 3.9, kind = 'hitch', seats = [3], {more} }}"))
}

#[test]
fn a_game_that_hitches_across_a_checkpoint_stalls_nobody_and_loses_no_input() {
    for (hz, for_s) in [(0.0, 0.3), (60.0, 0.3), (144.0, 0.3), (60.0, 1.0)] {
        let race = on_display(hitch(8, &format!("for_s = {for_s}")), hz, false);
        race.untouched(Seats::USUAL);
        assert!(race.freeze() < Duration::from_millis(25), "{:?}", race.freeze());
        assert_eq!(race.report.stall_caveat(), None);
    }
}

#[test]
fn a_hitch_on_one_thread_is_a_pause() {
    let race = on_display(hitch(8, "for_s = 0.3"), 60.0, true);
    assert!(!race.drops(0, 3).is_empty());
    race.all_raced_on();
}

#[test]
fn a_game_that_hangs_within_the_window_drops_out_and_races_on() {
    for one_thread in [false, true] {
        let race = on_display(hitch(18, "for_s = 9.5"), 60.0, one_thread);
        assert_eq!(race.changes(0, 3), [Change::Suspend, Change::Readmit]);
        race.all_raced_on();
    }
}

#[test]
fn a_game_that_hangs_for_good_stops_racing_within_seconds_and_then_leaves() {
    let race = on_display(hitch(26, ""), 60.0, false);
    let after = |at: u64| Duration::from_micros(at - race.switched(0, true)).as_secs_f64();
    assert_eq!(race.changes(0, 3), [Change::Suspend, Change::Remove]);
    assert!(after(race.rulings(0, 3)[0].0) < 4.5 && after(race.end(3).unwrap().0) < 14.0);
    assert_eq!((race.ended(Outcome::Left), race.ranked_last(1)), (seats(&[3]), vec![3]));
}

#[test]
fn a_killed_game_comes_back_on_a_display() {
    for one_thread in [false, true] {
        let plan = plan(12, "{ at_s = 3.5, kind = 'kill', seats = [3], for_s = 3 }");
        on_display(plan, 60.0, one_thread).all_raced_on();
    }
}
