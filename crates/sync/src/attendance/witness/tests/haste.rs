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
