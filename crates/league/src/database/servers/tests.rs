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
