use std::cell::Cell;

use super::*;

/// The seconds that have passed after each of these moves of the steady clock and of the date.
fn passed<const N: usize>(moves: [(i64, i64); N]) -> [u64; N] {
    let clocks = Cell::new((0, 2_000_000_000));
    let time = |seconds: i64| Time(seconds as u64 * 1_000_000);
    let (steady, date) = (|| time(clocks.get().0), || time(clocks.get().1));
    let steps = Steps::new(steady, date);
    moves.map(|by| {
        clocks.set((clocks.get().0 + by.0, clocks.get().1 + by.1));
        steps.now(steady, date).0 / 1_000_000
    })
}

#[test]
fn a_pause_counts_once_whichever_clock_shows_it() {
    assert_eq!(passed([(0, 40), (1, 1), (70, 70)]), [40, 41, 111]);
}

#[test]
fn a_date_that_is_set_by_years_counts_as_a_minute_and_a_leap_second_not_at_all() {
    assert_eq!(passed([(0, 1), (0, 999_999_999)]), [0, 60]);
}

#[test]
fn a_date_that_is_set_back_is_no_pause_and_hides_no_later_one() {
    assert_eq!(passed([(1, -3600), (0, 40)]), [1, 41]);
}

#[test]
fn a_thread_that_is_held_up_between_the_two_clocks_sees_no_step() {
    for held_up_in in 1..4 {
        let (time, reads) = (Cell::new(0), Cell::new(0));
        let date = || {
            reads.set(reads.get() + 1);
            time.set(time.get() + u64::from(reads.get() == held_up_in) * 9_000_000);
            Time(time.get())
        };
        let steps = Steps::new(|| Time(time.get()), date);
        let times = [(); 3].map(|()| steps.now(|| Time(time.get()), date));
        assert_eq!(times[2], Time(9_000_000));
    }
}
