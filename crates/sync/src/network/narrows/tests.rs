//! What makes a line narrow, and what does not.

use super::*;

/// The kbit/s that a racer may send, after queues of some milliseconds for so many beats in turn.
fn after(mut narrows: Narrows, spells: &[(u32, u64)]) -> f64 {
    let mut now = Time(10_000_000);
    for &(beats, queue_ms) in spells {
        for _ in 0..beats {
            now += FRAME;
            narrows.handle_racing(false);
            narrows.handle_queue(Duration::from_millis(queue_ms), 25_000.0, (now, 1.0 / 60.0));
        }
    }
    (narrows.pace() / 125.0).round()
}

const FREE: f64 = f64::INFINITY;

#[test]
fn a_queue_of_the_countdown_is_drained_and_the_line_is_then_held_to_a_slow_start() {
    assert_eq!(after(Narrows::UNTRIED, &[(30, 0), (30, 200)]), 64.0);
    assert_eq!(after(Narrows::UNTRIED, &[(30, 0), (30, 200), (1, 0)]), 176.0);
}

#[test]
fn a_later_queue_a_spike_and_a_queue_that_no_holding_back_shortens_are_no_evidence() {
    assert_eq!(after(Narrows::UNTRIED, &[(160, 0), (30, 200)]), FREE);
    assert_eq!(after(Narrows::UNTRIED, &[(30, 0), (6, 200), (160, 0)]), FREE);
    assert_eq!(after(Narrows::UNTRIED, &[(30, 0), (160, 200)]), FREE);
}

#[test]
fn a_line_that_never_fills_again_is_free_within_twenty_seconds() {
    let calm_for = |seconds: u32| after(Narrows::UNTRIED, &[(30, 0), (30, 200), (60 * seconds, 0)]);
    assert!(calm_for(4) < 200.0);
    assert!(calm_for(15) > 450.0);
    assert_eq!(calm_for(20), FREE);
}

#[test]
fn a_line_that_seems_to_have_just_enough_is_narrow_only_if_it_overflows() {
    let seeming = |queue_ms| {
        let mut narrows = Narrows::UNTRIED;
        narrows.handle_racing(true);
        after(narrows, &[(30, queue_ms), (160, 0)]).is_finite()
    };
    assert_eq!([60, 200].map(seeming), [false, true]);
}

#[test]
fn the_less_a_link_has_the_longer_is_its_stride() {
    let stride = |kbit: f64| Stride::at(kbit * 125.0, || 7);
    let strides = [f64::INFINITY, 256.0, 176.0, 64.0].map(stride).map(|it| (it.least, it.most));
    assert_eq!(strides, [(0, 0), (2, 4), (3, 5), (8, 8)]);
}
