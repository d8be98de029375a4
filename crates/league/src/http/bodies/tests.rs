use super::*;

#[test]
fn slow_bodies_are_few_from_each_address_and_in_all_and_give_their_places_back() {
    let (lane, from) = (SlowLane::default(), |it: u8| IpAddr::from([10, 0, 0, it]));
    let mut places = Vec::from_iter((0..255).filter_map(|_| lane.enter(from(0))));
    assert_eq!(places.len(), MOST_SLOW_FROM_ONE);
    places.extend((1..255).filter_map(|it| lane.enter(from(it))));
    assert_eq!(places.len(), MOST_SLOW);
    places.swap_remove(0);
    assert!(lane.enter(from(0)).is_some() && lane.enter(from(255)).is_some());
}

/// With no place, a body that is not through in [`PATIENCE`] is refused, as `tests/service/slow.rs` shows.
#[test]
#[should_panic(expected = "known issue L7")]
fn slow_senders_who_hold_every_place_leave_one_for_a_long_result() {
    let (lane, from) = (SlowLane::default(), |it: u8| IpAddr::from([10, 0, 0, it]));
    let _held = Vec::from_iter((0..128).filter_map(|it| lane.enter(from(it / 4))));
    assert!(lane.enter(from(255)).is_some(), "known issue L7: 32 addresses keep all others out");
}
