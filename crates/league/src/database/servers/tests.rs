use std::time::Duration;

use super::*;

/// As on a full disk, where the races to review can be read and not written.
#[test]
fn a_review_whose_own_batch_fails_is_made_again() {
    let servers = Servers::default();
    servers.handle_failure(Some(Instant::now()));
    let failed = servers.to_review().unwrap();
    for _ in 0..2 * REVIEWS {
        let began = Instant::now();
        servers.handle_failure(None);
        servers.handle_review(failed.clone(), began);
    }
    for _ in 0..REVIEWS {
        assert_eq!(servers.to_review(), Some(failed.clone()));
        servers.handle_review(failed.clone(), Instant::now() + Duration::from_secs(1));
    }
    assert_eq!(servers.to_review(), None);
}

#[test]
#[should_panic(expected = "known issue L882")]
fn the_time_between_two_players_who_are_turned_away_is_no_outage() {
    let (servers, first) = (Servers::default(), Instant::now());
    servers.handle_failure(Some(first));
    std::thread::sleep(Duration::from_millis(1));
    let between = Instant::now();
    std::thread::sleep(Duration::from_millis(1));
    servers.handle_failure(Some(Instant::now()));
    let is_in_it = servers.to_review().unwrap().contains(&between);
    assert!(!is_in_it, "known issue L882: a hearing that ended then is rated anew");
}
