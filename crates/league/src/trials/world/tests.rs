use clap::Parser;

use super::*;

#[test]
fn with_no_flags_races_are_near_and_soon() {
    let it = simulate(&Arguments::parse_from(["world"]));
    assert!(quantile(&it.worst_ms, 0.9) < 55.0 && quantile(&it.waits, 0.99) < 6.0);
    assert_eq!(it.split, 0);
}

#[test]
fn no_pair_is_too_far_apart_even_in_a_quiet_league() {
    for hour in ["3", "11", "19"] {
        let it = simulate(&Arguments::parse_from(["world", "--rate", "1", "--hour", hour]));
        assert!(quantile(&it.worst_ms, 1.0) <= 110.0);
    }
}
