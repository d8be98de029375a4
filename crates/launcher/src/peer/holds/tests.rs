use std::cell::Cell;

use super::*;

fn at(ms: u64) -> Time {
    Time(ms * 1000)
}

#[test]
fn a_hold_is_time_in_which_the_thread_neither_slept_by_choice_nor_worked() {
    let cpu_ms = Cell::new(0);
    let mut holds = Holds::new(at(0), || Duration::from_millis(cpu_ms.get()));
    let held_ms = |now, ms| Some(held(at(now), Duration::from_millis(ms)));

    assert_eq!(holds.handle_sleep(at(1), at(500)), None);
    assert_eq!(holds.handle_wake(at(516)), None, "it is less than a frame late");
    assert_eq!(holds.handle_sleep(at(517), at(530)), None);
    assert_eq!(holds.handle_wake(at(620)), held_ms(620, 90));

    cpu_ms.set(70);
    assert_eq!(holds.handle_sleep(at(700), at(710)), None, "it was busy");
    assert_eq!(holds.handle_wake(at(705)), None);
    assert_eq!(holds.handle_sleep(at(785), at(790)), held_ms(785, 80));
}
