use super::*;

const SMALL: Sizes = Sizes { least: 0, small: 7_200, ample: 42_000, spread: 0 };

/// The cushion wanted, in milliseconds, after each of these spells. In a spell, most inputs come
/// that many milliseconds late, and one in ten a frame later still.
fn wanted<const N: usize>(spells: [i64; N]) -> [i64; N] {
    let mut cushion = Cushion::default();
    spells.map(|late| {
        for at in 0..2 * SAMPLES {
            cushion.sample((late + 17 * i64::from(at % 10 == 0)) * 1000, SMALL);
        }
        cushion.wanted / 1000
    })
}

#[test]
fn the_cushion_follows_the_inputs_and_past_the_largest_only_when_most_would_miss_it() {
    assert_eq!(wanted([-50, -40, -60, -62, 7, 20, 35]), [0, 7, 7, 0, 7, 20, 31]);
    assert_eq!(wanted([36, 32, 31, 200]), [53, 49, 31, 100]);
}

#[test]
fn the_largest_cushion_is_left_only_for_inputs_well_beyond_it() {
    let wanted = |wait| {
        let mut cushion = Cushion::default();
        (0..RESAMPLE_EVERY).for_each(|_| cushion.sample(wait, SMALL));
        cushion.wanted
    };
    assert_eq!([35_450, 35_451].map(wanted), [LARGEST, 35_451]);
}

#[test]
fn frames_that_keep_coming_late_now_and_then_get_the_largest_cushion() {
    let wanted = |every| {
        let mut cushion = Cushion::default();
        (0..SAMPLES).for_each(|at| cushion.sample(if at % every == 0 { 20_000 } else { 0 }, SMALL));
        cushion.wanted
    };
    assert_eq!([8, 6].map(wanted), [SMALL.small, LARGEST]);
}
