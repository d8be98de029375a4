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
            uplink.handle_time(now, Duration::from_millis(queue_ms), Duration::ZERO);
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
fn little_more_than_usual_is_sent_while_everything_comes_late() {
    let (mut uplink, mut now) = (Uplink::new(950, Time(0)), Time(0));
    for queue in [Duration::ZERO; 900].into_iter().chain([DEEP; 30]) {
        now += FRAME;
        uplink.handle_time(now, queue, queue);
        uplink.handle_datagram(1000);
    }
    assert!((560.0..620.0).contains(&(uplink.pace() / 125.0)), "{uplink:?}");
}
