//! Telling a queue from jitter.

use super::*;

fn queue_after(beats: u64, excess_ms: impl Fn(u64, u64) -> u64) -> u128 {
    let mut bloat = Bloat::default();
    for beat in 0..beats {
        let links = (0..7).map(|link| Duration::from_millis(excess_ms(beat, link)));
        bloat.handle_beat(links);
    }
    bloat.queue().as_millis()
}

#[test]
fn jitter_that_holds_for_a_while_on_each_link_is_no_queue() {
    assert_eq!(queue_after(300, |beat, link| 20 + (beat / 20 + link) % 7 * 8), 0);
}

#[test]
fn what_all_links_have_in_common_is_a_queue_whatever_two_liars_fake() {
    assert_eq!(queue_after(300, |_, _| 6), 6);
    assert_eq!(queue_after(300, |_, link| if link < 3 { 900 } else { 0 }), 0);
    assert!(queue_after(300, |_, link| if link < 2 { 0 } else { 200 }) > 100);
}

#[test]
fn a_queue_that_only_as_many_show_as_can_be_liars_is_neither_sure_nor_deep() {
    let (mut bloats, excess) = (Bloats::default(), [Duration::from_millis(200); 3]);
    bloats.outside.handle_beat(excess);
    assert_eq!([2, 3].map(|liars| bloats.sure(excess, liars).as_millis()), [200, 0]);
    assert_eq!(bloats.pacing(Duration::from_millis(80)).as_millis(), 40);
}
