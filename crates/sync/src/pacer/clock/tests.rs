use super::*;
use crate::base::time::FRAME;

const NOW: Time = Time(1 << 30);

/// A clock that has measured the first seats at these gaps.
fn measured(gaps_ms: &[i64]) -> Clock {
    let mut clock = Clock::new(NOW, Frame(100));
    for (seat, gap) in Seats::USUAL.iter().zip(gaps_ms) {
        let arrived = Time(NOW.0.saturating_add_signed(gap * 1000));
        (0..6).for_each(|_| clock.heard(seat, Frame(100), arrived, NOW));
    }
    clock
}

/// How far one beat moves such a clock, with seven seats racing.
fn moved_by(gaps_ms: &[i64]) -> i64 {
    let mut clock = measured(gaps_ms);
    let before = clock.origin;
    clock.steer(NOW, Seats::first(7), 0, |_| Some(Duration::ZERO));
    (clock.origin - before).0
}

#[test]
fn a_clock_falls_back_to_laggards_but_is_never_pushed_ahead_by_them() {
    let waited = |gaps_ms: &[i64]| {
        let mut clock = measured(gaps_ms);
        let before = clock.origin;
        clock.wait_for(NOW, Seats::first(3), |_| Some(Duration::ZERO));
        (clock.origin - before).0 / 1000
    };
    let gaps: [&[i64]; 5] = [&[90, 100, 900], &[900; 3], &[25; 3], &[-200; 3], &[200]];
    assert_eq!(gaps.map(waited), [100, 300, 0, 0, 0]);
}

#[test]
fn three_liars_that_are_measured_first_cannot_make_the_clock_jump() {
    assert!(moved_by(&[-900, -900, -900, 0]).abs() <= MAX_SLEW.0);
    assert_eq!(moved_by(&[-900, -900, -900, -100]), -100_000);
}

#[test]
fn a_clock_that_stood_still_makes_up_its_loss_as_far_as_it_is_let() {
    let next_frame = |(stood, moved, limit)| {
        let mut clock = Clock::new(NOW, Frame(100));
        let mut beat = |ceiling| clock.beat(clock.next_beat(), Frame(0), Frame(ceiling));
        (0..=stood).for_each(|_| beat(100));
        (0..moved).for_each(|_| beat(999));
        let now = clock.next_beat();
        clock.make_up(Frame(limit));
        clock.beat(now + Duration::from_micros(9), Frame(0), Frame(999));
        clock.frame().0
    };
    let cases = [(20, 0, 110), (5, 0, 110), (20, 0, 90), (20, 1, 110)];
    assert_eq!(cases.map(next_frame), [111, 106, 101, 102]);
}

#[test]
fn smaller_gaps_are_jumped_until_the_countdown_is_nearly_over() {
    let jumps = |frame, gap_ms| {
        let mut clock = Clock { frame: Frame(frame), ..measured(&[gap_ms]) };
        clock.steer(NOW, Seats::first(1), 0, |_| Some(Duration::ZERO));
        clock.deaf_until > NOW
    };
    assert!(jumps(100, 26) && jumps(-16, 3));
    assert!(!jumps(100, 25) && !jumps(-16, 2) && !jumps(-15, 3));
}

#[test]
fn a_jump_allows_for_half_the_round_trip_and_for_the_inputs_still_in_flight() {
    let (mut clock, seat) = (measured(&[100]), Seat::new(0).unwrap());
    clock.steer(NOW, Seats::first(1), 0, |_| Some(Duration::from_millis(80)));
    assert_eq!(clock.time_of(Frame(100)) - NOW, Duration::from_millis(60));
    for now in [NOW + SETTLE - FRAME, NOW + SETTLE] {
        clock.heard(seat, Frame(100), now, now);
    }
    assert_eq!(clock.phases[seat].samples, 1);
}

#[test]
fn no_clock_is_set_back_so_far_that_its_peer_falls_silent() {
    assert_eq!(moved_by(&[11_000; 7]), LONGEST_SETBACK.0);
}

#[test]
fn a_charge_moves_a_clock_once_toward_three_that_are_ahead() {
    let moved = |gaps_ms: &[i64], charged| {
        let mut clock = Clock { answered: Some(5), ..measured(gaps_ms) };
        let before = clock.origin;
        clock.answer(NOW, (charged, false), (Seats::first(7), 3), |_| Some(Duration::ZERO));
        ((clock.origin - before).0 / 1000, clock.answered.unwrap())
    };
    let split = [-900, -60, -40, 0, 900, 900, 900];
    assert_eq!([5, 10].map(|charged| moved(&split, charged)), [(0, 5), (-40, 10)]);
    assert_eq!([moved(&[-900; 3], 10), moved(&[-900, -900, 0], 10)], [(-50, 10), (0, 10)]);
}

#[test]
fn a_clock_answers_no_charge_from_before_it_raced() {
    let mut clock = measured(&[-900; 3]);
    let before = clock.origin;
    let moved = [(5, false), (10, false), (10, true), (15, false)].map(|charged| {
        clock.answer(NOW, charged, (Seats::first(7), 3), |_| Some(Duration::ZERO));
        (clock.origin - before).0 / 1000
    });
    assert_eq!(moved, [0, 0, 0, -50]);
}

#[test]
fn in_the_countdown_a_clock_creeps_toward_two_that_are_well_ahead() {
    let moved = |(gaps_ms, frame): ([i64; 2], i32)| {
        let mut clock = Clock { frame: Frame(frame), ..measured(&gaps_ms) };
        let before = clock.origin;
        clock.answer(NOW, (0, true), (Seats::first(7), 2), |_| Some(Duration::ZERO));
        (clock.origin - before).0 / 1000
    };
    assert_eq!([([-900; 2], -16), ([-900, -20], -16), ([-900; 2], -15)].map(moved), [-2, 0, 0]);
}

#[test]
fn a_clock_whose_jump_was_undone_listens_again_at_once() {
    let is_deaf = |ceiling| {
        let mut clock = measured(&[-70; 7]);
        clock.steer(NOW, Seats::first(7), 0, |_| Some(Duration::ZERO));
        clock.beat(NOW, Frame(0), Frame(ceiling));
        NOW < clock.deaf_until
    };
    assert_eq!([100, 200].map(is_deaf), [false, true]);
}

#[test]
fn in_the_countdown_it_goes_all_the_way_to_half_of_the_seats_if_it_hears_no_other() {
    let moved = |(gaps_ms, frame): (&[i64], i32)| {
        let mut clock = Clock { frame: Frame(frame), ..measured(gaps_ms) };
        let before = clock.origin;
        clock.steer(NOW, Seats::first(7), 1, |_| Some(Duration::ZERO));
        (clock.origin - before).0 / 1000
    };
    let gaps = [-900, -900, -900, -200, 0];
    let cases = [(&gaps[..4], -16), (&gaps[..4], -15), (&gaps[..], -16), (&gaps[..3], -16)];
    assert_eq!(cases.map(moved), [-200, -100, -100, 0]);
}
