use super::*;
use crate::base::time::FRAME;

/// Whether there is a strain after each spell of so many wake-ups, a frame apart and so many microseconds late.
fn strained<const N: usize>(spells: [(u32, u64); N]) -> [bool; N] {
    let (mut strain, mut now) = (Strain::default(), Time(0));
    spells.map(|(wake_ups, late)| {
        for _ in 0..wake_ups {
            now += FRAME;
            strain.handle_wake_up(Duration::from_micros(late), now);
        }
        strain.is_on(now)
    })
}

#[test]
fn a_pause_or_a_coarse_timer_is_no_strain() {
    assert_eq!(strained([(60, 100), (2, 5_000_000), (600, 100), (600, 1_500)]), [false; 4]);
}

#[test]
fn a_strain_begins_within_a_few_late_wake_ups_and_outlasts_the_relief() {
    let spells = [(10, 5_000), (3_600, 1_000), (1_100, 100), (200, 100)];
    assert_eq!(strained(spells), [true, true, true, false]);
}
