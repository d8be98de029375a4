//! Telling a queue on this peer's own line from trouble elsewhere.

use crate::base::time::FRAME;
use crate::fixture::*;
use crate::network::downlink::Downlink;

struct Line {
    downlink: Downlink,
    now: Time,
}

impl Line {
    fn calm() -> Line {
        let mut line = Line { downlink: Downlink::new(at(9000)), now: at(9000) };
        line.pass(2, "", 0);
        line
    }

    /// For some seconds, the datagrams of `slow` take this many milliseconds longer than they can.
    fn pass(&mut self, seconds: u32, slow: &str, delay: u64) -> &Downlink {
        for _ in 0..60 * seconds {
            self.now += FRAME;
            for from in seats("1234567") {
                let delay = if seats(slow).contains(from) { delay } else { 0 };
                let sent = self.now - ms(20 * from.index() as u64 + delay);
                // Each clock has an origin of its own, and some wrap during the test.
                let stamp = ((sent.0 / STAMP_US) as u32).wrapping_sub(30_000 * from.index() as u32);
                self.downlink.handle_datagram(from, stamp, self.now, self.now);
            }
            self.downlink.handle_time(self.now);
        }
        &self.downlink
    }
}

#[test]
fn links_that_are_merely_long_are_no_queue() {
    let Line { downlink, .. } = Line::calm();
    assert!(!downlink.is_full() && downlink.extras() >= 7);
}

#[test]
fn when_everything_is_late_at_once_no_extras_are_asked_for_whatever_one_liar_fakes() {
    for slow in ["1234567", "123456"] {
        let mut line = Line::calm();
        let downlink = line.pass(1, slow, 300);
        assert!(downlink.is_full() && downlink.extras() == 0);
        assert!((ms(250)..=ms(301)).contains(&downlink.queue));
    }
}

#[test]
fn three_slow_links_are_not_taken_for_this_peers_queue() {
    let mut line = Line::calm();
    let extras = line.downlink.extras();
    assert_eq!(line.pass(2, "567", 300).extras(), extras);
}

#[test]
fn extras_come_back_slowly_once_the_queue_has_drained() {
    let mut line = Line::calm();
    let most = line.downlink.extras();
    line.pass(2, "1234567", 300);
    let soon = line.pass(1, "", 0);
    assert!(!soon.is_full() && (1..most).contains(&soon.extras()));
    assert_eq!(line.pass(60, "", 0).extras(), most);
}

#[test]
fn a_route_that_has_become_longer_is_taken_for_the_usual_in_the_end() {
    let mut line = Line::calm();
    assert!(line.pass(1, "1234567", 150).is_full());
    assert!(!line.pass(60, "1234567", 150).is_full());
}

#[test]
fn the_clock_of_a_new_life_is_no_queue() {
    let mut line = Line::calm();
    Seats::USUAL.iter().for_each(|seat| line.downlink.handle_new_life(seat));
    assert!(!line.pass(1, "1234567", 5000).is_full());
}
