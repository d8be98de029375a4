//! Reading a line's speed from pairs of datagrams.

use super::*;

/// The kbit/s that are read, if every so many beats a pair has 500 bytes between, which take 8 ms.
fn kbit(every: u64, jitter: i32) -> Option<f64> {
    let (mut near, mut far) = (Spacing::default(), Spacing::default());
    for beat in 0..600 {
        near.handle_sent(beat * 2000, false);
        if beat % every == 0 {
            near.handle_sent(beat * 2000 + 500, true);
            far.handle_pair(125 + if (beat / every).is_multiple_of(2) { jitter } else { -jitter });
        }
        near.handle_beat();
        far.handle_beat();
    }
    near.speed(far.spread()).map(|speed| speed / 125.0)
}

#[test]
fn pairs_show_the_speed_of_the_line_through_jitter_if_there_are_enough() {
    for (every, jitter) in [(1, 0), (1, 300), (4, 300)] {
        assert!(kbit(every, jitter).is_some_and(|it| (475.0..525.0).contains(&it)));
    }
    assert_eq!(kbit(20, 0), None);
}
