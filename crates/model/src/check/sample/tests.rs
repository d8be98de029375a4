use std::sync::Barrier;

use super::*;

/// Runs seeds 0 and 1 at the same time. One of them panics, and the other breaks a claim.
fn beside_a_panic(seed: u64) -> Findings {
    let (panics, both) = (Rng::with_seed(seed).fork().get_seed(), Barrier::new(2));
    sample(None, 0..2, |rng, mut run| {
        if run.story.is_none() {
            both.wait();
        }
        assert!(rng.get_seed() != panics, "a damaged rule");
        run.require(Claim::OneRuling, false);
        run
    })
}

#[test]
fn a_panic_beyond_the_first_break_does_not_count() {
    beside_a_panic(1).assert_breaks(Claim::OneRuling);
}

#[test]
#[should_panic(expected = "a damaged rule")]
fn a_panic_before_the_first_break_counts() {
    beside_a_panic(0);
}
