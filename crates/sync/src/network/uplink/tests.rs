//! How the estimate of the line answers queues.

use super::*;
use crate::base::time::FRAME;

/// An uplink that sends as much as it may, up to `kbit`, and sees queues of some length in turn.
fn rate_after(kbit: f64, spells: &[(u32, u64)]) -> f64 {
    let (mut uplink, mut now) = (Uplink::new(950, Time(0)), Time(0));
    uplink.handle_start();
    for &(seconds, queue_ms) in spells {
        for _ in 0..60 * seconds {
            now += FRAME;
            uplink.handle_time(now, Duration::from_millis(queue_ms));
            uplink.handle_datagram((uplink.pace().min(kbit * 125.0) / 60.0) as usize);
        }
    }
    uplink.rate / 125.0
}

#[test]
fn a_queue_that_stays_however_little_is_sent_is_not_this_peers() {
    assert!(rate_after(600.0, &[(6, 0), (4, 10)]) < 500.0);
    assert_eq!(rate_after(600.0, &[(6, 0), (15, 10)]), 950.0);
}

#[test]
fn a_line_is_probed_again_after_a_transfer_but_not_after_probing_has_filled_it() {
    assert_eq!(rate_after(600.0, &[(6, 0), (2, 200), (3, 0)]), 950.0);
    assert!(rate_after(600.0, &[(1, 0), (2, 200), (3, 0)]) < 500.0);
}

#[test]
fn the_fastest_of_two_links_or_more_caps_the_pace() {
    let pace = |kbit: &[f64]| {
        let mut uplink = Uplink::new(950, Time(0));
        uplink.handle_speeds(kbit.iter().map(|it| it * 125.0));
        uplink.pace() / 125.0
    };
    assert_eq!([pace(&[600.0]), pace(&[1.0, 600.0]), pace(&[1.0, 1.0])], [950.0, 510.0, 352.0]);
    assert_eq!(pace(&[600.0, f64::INFINITY]), 950.0);
}

#[test]
fn a_line_on_which_a_queue_has_stood_however_little_was_sent_has_nothing_to_spare() {
    let may_spare = |queued_seconds: u32| {
        let (mut uplink, mut now) = (Uplink::new(0, Time(0)), Time(0));
        for beat in 0..60 * (queued_seconds + 1) {
            now += FRAME;
            uplink.handle_time(
                now,
                Duration::from_millis(30) * u32::from(beat < 60 * queued_seconds),
            );
        }
        uplink.poll_spare_turn(Beat::default().next())
    };
    assert_eq!([1, 6].map(may_spare), [true, false]);
}
