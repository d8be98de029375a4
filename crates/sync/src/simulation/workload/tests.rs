use super::*;

/// After refreshes of a 60 Hz display with so many steps, that each took so many frames.
fn reserve(refreshes: &[(u32, usize)]) -> i32 {
    let mut workload = Workload::default();
    for &(steps, took) in refreshes {
        workload.handle_steps(steps);
        workload.handle_refresh(took, 1);
    }
    workload.reserve()
}

#[test]
fn it_keeps_as_many_frames_in_hand_as_catching_up_will_miss() {
    assert_eq!(reserve(&[(2, 2), (2, 2), (3, 2)]), 1);
    assert_eq!(reserve(&[(2, 2), (2, 2), (3, 3), (4, 3)]), 2);
}

#[test]
fn one_missed_refresh_and_any_hitches_are_no_slow_physics() {
    assert_eq!(reserve(&[(2, 2), (2, 1), (2, 2), (1, 1)]), 0);
    assert_eq!(reserve(&[(2, 9), (3, 9), (1, 2), (1, 2)]), 0);
}

#[test]
fn a_game_that_has_become_quick_needs_none() {
    assert_eq!(reserve(&[(2, 2), (2, 2), (3, 1)]), 0);
}
