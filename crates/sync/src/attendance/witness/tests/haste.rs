//! How soon a juror signs for a cell that has come.

use super::*;

/// Seat 7 is 4 frames away, seat 1 is next door, and the rest are in between.
fn continent(input_delay: u8) -> Stand {
    let mut stand = Stand::new(&Config { input_delay, ..Config::default() });
    stand.ages = PerSeat([3; _]);
    (stand.ages[seat(1)], stand.ages[seat(7)]) = (1, 4);
    stand.pass(2, "234567");
    stand.pass(600, "");
    stand
}

/// The age at which seat 7 is signed for in each of so many beats.
fn signed_at(stand: &mut Stand, beats: i32, silent: &str) -> Vec<i32> {
    stand.pass(beats, silent).iter().map(|mark| mark.deadlines.of(seat(7))).collect()
}

#[test]
fn a_verdict_has_no_slack_where_screens_wait_for_it() {
    assert_eq!([6, 4].map(|delay| signed_at(&mut continent(delay), 1, "")[0]), [5, 4]);
}

#[test]
fn but_it_keeps_that_on_a_jittery_link_or_a_busy_line() {
    let troubles: [fn(&mut Stand); 2] = [|it| it.jittery = seats("7"), |it| it.busy = true];
    for trouble in troubles {
        let mut stand = continent(4);
        trouble(&mut stand);
        assert_eq!(signed_at(&mut stand, 1, ""), [5]);
    }
}

#[test]
fn after_a_late_cell_the_slack_stays_until_a_signature_is_due_anyway() {
    let mut stand = continent(4);
    stand.pass(7 - stand.marked.0 % 7, "");
    assert_eq!(signed_at(&mut stand, 1, "7"), [5]);
    assert_eq!(signed_at(&mut stand, 7, ""), [5, 5, 5, 5, 5, 4, 4]);
}

#[test]
fn a_drop_does_not_wait_for_the_slack_of_other_verdicts() {
    let mut stand = continent(6);
    let marks = stand.pass(10, "1");
    let lacking = marks.iter().find(|mark| mark.lacked == seats("1")).unwrap();
    assert_eq!([&marks[0], lacking].map(|mark| mark.deadlines.of(seat(7))), [5, 4]);
}

#[test]
fn a_stream_that_is_quick_again_is_signed_for_as_soon_as_the_rest() {
    let mut stand = continent(6);
    (stand.ages[seat(6)], stand.ages[seat(7)]) = (4, 9);
    stand.pass(5, "67");
    assert_eq!(signed_at(&mut stand, 300, "").pop(), Some(9));
    stand.ages[seat(7)] = 1;
    assert_eq!(signed_at(&mut stand, 8, ""), [4; 8]);
}

#[test]
fn a_deadline_follows_at_once_as_its_seat_gives_back_a_long_delay() {
    let mut stand = continent(6);
    (stand.ages[seat(7)], stand.extra_delays[seat(7)]) = (20, 16);
    stand.pass(600, "");
    for given_back in 1..=4 {
        stand.extra_delays[seat(7)] = 16 - given_back;
        stand.pass(1, "");
        assert_eq!(stand.witness.lazy.1.deadlines.of(seat(7)), 5 + given_back);
        stand.pass(9, "");
    }
}

#[test]
fn a_liar_whose_delay_keeps_changing_gets_three_new_marks_a_second() {
    let ways: [fn(i32) -> i32; 5] =
        [|it| it % 2, |it| it % 2 * 8, |it| it % 9, |it| 8 - it % 9, |it| it / 4 % 2 * 16];
    for (way, declared) in ways.into_iter().enumerate() {
        for age in [2, 4] {
            let mut stand = continent(6);
            let mut lie = |beat| {
                let extra = declared(beat);
                (stand.ages[seat(7)], stand.extra_delays[seat(7)]) = (age + extra, extra);
                signed_at(&mut stand, 1, "")[0]
            };
            let deadlines = Vec::from_iter((0..900).map(&mut lie).skip(300));
            let changes = deadlines.windows(2).filter(|it| it[0] != it[1]).count();
            assert!(changes <= 31, "{changes} in 10 s, by way {way} at an age of {age}");
        }
    }
}
