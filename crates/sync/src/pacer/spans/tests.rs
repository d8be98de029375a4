//! Ten seconds of beats at one pace.

use super::*;

#[test]
fn ten_seconds_are_six_hundred_frames_at_any_pace_but_a_gap_is_only_one() {
    let frames = |hertz: u64| {
        let mut spans = Spans::new(Time(0));
        let span = |beat| {
            spans.handle_beat(Time(1_000_000 * beat / hertz));
            spans.last()
        };
        (1..=10 * hertz).map(span).sum::<i32>()
    };
    for hertz in [10, 24, 30, 40, 50, 60] {
        assert!((599..=600).contains(&frames(hertz)), "{} at {hertz} Hz", frames(hertz));
    }
    assert_eq!(frames(2), 20);
}
