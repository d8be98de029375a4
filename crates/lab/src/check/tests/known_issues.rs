//! What the checker ought to flag, and does not. Each test is expected to fail.

use super::*;

/// Seat 0 is gone for good. Seat 3 is paused for a second, and is kept out for fifteen more.
#[test]
#[should_panic(expected = "known issue C1")]
fn liars_among_seven_may_not_keep_a_rival_out() {
    let is_flagged = |liars: &str| {
        let gone = "kind='kill', seats=[0], at_s=1.0";
        let faults = format!("{gone}\nkind='pause', seats=[3], at_s=15.0, for_s=1.0\n{liars}");
        let mut race = Fixture::new(&faults, &[(0, 66, None), (3, 906, Some(1866))]);
        race.record.traces[seat(3)] = race.record.traces[seat(2)].clone();
        race.verdict().to_string().contains("is still out")
    };
    assert!(is_flagged(""));
    let liars = lie("accuse", 14.0).replace("[7]", "[5, 6, 7]");
    assert!(is_flagged(&liars), "known issue C1: with no timely quorum, no return is demanded");
}
