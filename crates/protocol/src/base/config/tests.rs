use super::*;

/// The round trips among seats in these regions, which are so many milliseconds apart one way.
fn round_trips(regions: &[usize], ways: &[&[u64]]) -> Vec<Vec<Duration>> {
    let row = |&a: &usize| regions.iter().map(|&b| Duration::from_millis(2 * ways[a][b])).collect();
    regions.iter().map(row).collect()
}

#[test]
fn the_input_delay_grows_with_the_distance_up_to_the_one_that_is_set() {
    let delay = |regions, ways| Config::default().input_delay_for(&round_trips(regions, ways));
    assert_eq!(delay(&[0; 8], &[&[6]]), 2);
    assert_eq!(delay(&[0, 0, 0, 1, 1, 1, 2, 2], &[&[8, 22, 38], &[22, 8, 25], &[38, 25, 8]]), 4);
    assert_eq!(delay(&[0, 0, 0, 0, 1, 1, 1, 1], &[&[10, 133], &[133, 10]]), 6);
}

#[test]
fn any_round_trips_give_settings_that_can_be_raced() {
    for (max_rollback, seats) in (0..=8).flat_map(|most| (0..=12).map(move |seats| (most, seats))) {
        for trip in [Duration::ZERO, Duration::from_millis(40), Duration::MAX] {
            let config = Config { max_rollback, ..Config::default() };
            let input_delay = config.input_delay_for(&vec![vec![trip; seats]; seats]);
            assert_eq!(Config { input_delay, ..config }.problem(), None);
        }
    }
}

#[test]
fn a_pair_that_was_not_measured_leaves_the_input_delay_alone() {
    let ragged = [vec![Duration::ZERO; 2], vec![Duration::ZERO]];
    assert_eq!(Config::default().input_delay_for(&ragged), 6);
}
