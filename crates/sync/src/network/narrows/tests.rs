//! What makes a line narrow, and what does not.

use super::*;

/// The kbit/s that a racer may send and what it remembers, after queues of some milliseconds for so many beats in turn.
fn after(mut narrows: Narrows, spells: &[(u32, u64)]) -> (f64, Option<bool>) {
    let mut now = Time(10_000_000);
    for &(beats, queue_ms) in spells {
        for _ in 0..beats {
            now += FRAME;
            narrows.handle_racing(false);
            narrows.handle_queue(Duration::from_millis(queue_ms), 25_000.0, (now, 1.0 / 60.0));
        }
    }
    ((narrows.pace() / 125.0).round(), narrows.is_narrow())
}

const FREE: (f64, Option<bool>) = (f64::INFINITY, Some(false));

#[test]
fn a_queue_of_the_countdown_is_drained_and_the_line_is_then_held_to_a_slow_start() {
    assert_eq!(after(Narrows::UNTRIED, &[(30, 0), (30, 200)]), (64.0, Some(true)));
    assert_eq!(after(Narrows::UNTRIED, &[(30, 0), (30, 200), (1, 0)]), (176.0, Some(true)));
}

#[test]
fn a_later_queue_a_spike_and_a_queue_that_no_holding_back_shortens_are_no_evidence() {
    assert_eq!(after(Narrows::UNTRIED, &[(160, 0), (30, 200)]), FREE);
    assert_eq!(after(Narrows::UNTRIED, &[(30, 0), (6, 200), (160, 0)]), FREE);
    assert_eq!(after(Narrows::UNTRIED, &[(30, 0), (160, 200)]), FREE);
}

#[test]
fn a_recalled_line_starts_slowly_and_is_remembered_again_only_if_it_still_fills() {
    let recalled = |spells| {
        let mut narrows = Narrows::UNTRIED;
        narrows.handle_recalled();
        after(narrows, spells)
    };
    assert_eq!(recalled(&[(1, 0)]), (176.0, Some(false)));
    assert_eq!(recalled(&[(1, 0), (30, 20)]), (141.0, Some(true)));
}
