//! What an excuse lets pass is reported as a known issue, and never as held.

use super::*;

#[test]
fn a_race_that_needs_no_excuse_has_no_known_issue() {
    assert_eq!(Fixture::calm().with_hold(3, 500, 100).known(), [""; 0]);
    assert_eq!(rejoined().known(), [""; 0]);
}

#[test]
fn a_lost_input_that_only_a_hold_explains_has_not_held() {
    let race = (0..8).fold(Fixture::calm(), |race, it| race.with_drop(it, 3, 500, 1));
    assert_eq!(race.with_hold(3, 500, 100).known(), ["C334"]);
}

#[test]
fn a_long_hold_that_no_other_process_shared_is_no_ground_for_a_removal() {
    let held = || Fixture::new("", &[(3, 966, None)]).with_hold(3, 965, 4000);
    breaks(held(), "was removed, though away for only 1.0 s");
    breaks(held().with_hold(2, 900, 20), "was removed, though away for only 4.0 s");
}

#[test]
#[should_panic(expected = "known issue C334")]
fn a_hold_that_nobody_witnessed_excuses_no_lost_input() {
    let race = (0..8).fold(Fixture::calm(), |race, it| race.with_drop(it, 3, 500, 1));
    assert!(!race.with_hold(3, 500, 100).verdict().all_held(), "known issue C334");
}

/// Seat 3 dies with seven seconds to go, and there are no replays.
#[test]
#[should_panic(expected = "known issue C1")]
fn traces_alone_show_a_place_that_was_never_won() {
    let is_flagged = |at_s: i32| {
        let kill = format!("kind='kill', seats=[3], at_s={at_s}.0");
        let race = Fixture::new(&kill, &[(3, 60 * at_s + 6, None)]);
        let race = race.edit_results(ranking(|it| it.rotate_right(1)));
        let verdict = race.edit_results(|it| it.finishers = seat(3).into()).verdict();
        verdict.to_string().contains("was removed, yet ranks above")
    };
    assert!(is_flagged(20));
    assert!(is_flagged(33), "known issue C1: traces don't say who has crossed the line");
}

/// A power cut has taken every line of seat 3's first process, and the scenario tells of that kill.
#[test]
#[should_panic(expected = "known issue C903")]
fn a_lost_trace_breaks_no_promise_beside_a_scenario() {
    let kill = "kind='kill', seats=[3], at_s=20.0, for_s=5.0";
    let mut race = on_one_host(Fixture::new(kill, &[(3, 1206, Some(1560))]));
    race.record.traces[seat(3)].retain(|it| it.t >= time(1500));
    let verdict = race.verdict();
    assert!(verdict.held(Promise::Inputs), "{verdict}");
    assert!(verdict.all_held(), "known issue C903: it is taken for a latecomer\n{verdict}");
}
