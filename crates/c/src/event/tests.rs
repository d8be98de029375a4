use super::*;

#[test]
fn each_dropped_input_is_an_event_of_its_own() {
    let seats = [2, 5].into_iter().filter_map(Seat::new).collect();
    let events = Event::all_of(&sync::Event::Dropped { frame: Frame(77), seats });
    assert!(events.iter().all(|it| matches!(it.kind, EventKind::Dropped) && it.frame == 77));
    assert_eq!(Vec::from_iter(events.iter().map(|it| it.seat)), [2, 5]);
}
