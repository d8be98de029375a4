//! Whose word for an address is taken.

use super::*;
use crate::fixture::{at, seat, seats};

/// Whether seat 7 is tried where `told` say that they hear it, so long after they first did.
fn is_tried(told: &str, in_touch: &str, after_ms: u64) -> bool {
    let (mut whereabouts, address) = (Whereabouts::default(), ([192, 0, 2, 1], 9).into());
    for (by, now) in seats(told).iter().flat_map(|by| [(by, 0), (by, after_ms)]) {
        whereabouts.handle_word(by, seat(7), address, at(now));
    }
    whereabouts.vouched(seat(7), seats(in_touch), 3, at(after_ms)) == Some(address)
}

#[test]
fn three_liars_cannot_aim_this_peer_at_anyone_while_it_hears_one_honest_seat() {
    assert!(!is_tried("123", "123456", 9000) && !is_tried("123", "1234", 9000));
    assert!(!is_tried("1", "1", 300), "the honest have yet to answer");
}

#[test]
fn an_address_is_tried_on_the_word_of_four_or_of_all_who_are_heard() {
    assert!(is_tried("1234", "123456", 500) && is_tried("12", "12", 500));
}
