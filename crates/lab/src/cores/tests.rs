use super::*;

#[test]
fn every_item_is_done_once_and_results_keep_their_order() {
    assert_eq!(on_all_cores(0..1000, |it| 2 * it), Vec::from_iter((0..2000).step_by(2)));
}

#[test]
#[should_panic(expected = "the last item")]
fn a_panic_keeps_its_message() {
    on_all_cores(0..100, |it| assert!(it < 99, "the last item"));
}
