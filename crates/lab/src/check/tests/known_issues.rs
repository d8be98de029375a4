//! What the checker ought to flag, and does not. Each test is expected to fail.

use super::*;

/// Seat 3 dies with seven seconds to go, long before any kart is at the line. The result says that it had crossed, and won.
#[test]
#[should_panic(expected = "known issue C1")]
fn a_seat_that_never_crossed_the_line_may_not_keep_a_place() {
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
