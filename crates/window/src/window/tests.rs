use super::*;

#[test]
fn the_button_is_let_go_with_the_focus_and_its_next_press_counts() {
    let keys = Arc::new(Keyboard::default());
    let press = || {
        Listener(keys.clone()).set_key_state(minifb::Key::Space, true);
        keys.space_hit.swap(false, Relaxed)
    };
    keys.handle_focus(true);
    assert!(press());
    keys.handle_focus(true);
    assert!(!press(), "a held key repeats");
    keys.handle_focus(false);
    assert!(!keys.space_down.load(Relaxed));
    keys.handle_focus(true);
    assert!(press());
}

#[test]
fn a_held_enter_is_one_press() {
    let keys = Arc::new(Keyboard::default());
    let hits = [true, true, false, true].map(|down| {
        Listener(keys.clone()).set_key_state(minifb::Key::Enter, down);
        keys.enter_hit.swap(false, Relaxed)
    });
    assert_eq!(hits, [true, false, false, true]);
}

#[test]
fn each_on_a_couch_has_a_key_and_no_tap_is_lost_between_frames() {
    use minifb::Key::{Q, Space, Up};
    let keys = Arc::new(Keyboard::default());
    for (key, down) in [(Up, true), (Space, true), (Up, false), (Q, true), (Space, false)] {
        Listener(keys.clone()).set_key_state(key, down);
    }
    let changes = keys.changes.lock().unwrap().split_off(0).into_iter().chain([keys.controls()]);
    assert_eq!(Vec::from_iter(changes.map(skidline_sync::Input::to_bits)), [2, 3, 1, 5, 4, 4]);
}
