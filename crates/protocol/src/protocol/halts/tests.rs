//! Complaints, namings and halts, as seat 0 sees them.

use crate::fixture::*;

/// It is sure of this frame, and these seats are racing.
struct At(i32, &'static str);

impl Progress for At {
    fn sure(&self) -> Frame {
        Frame(self.0)
    }
    fn floor(&self) -> Option<Frame> {
        None
    }
    fn active_after(&self, _: Frame) -> Option<Seats> {
        Some(seats(self.1))
    }
}

fn complaint(of: usize, checkpoint: i32) -> Complaint {
    Complaint { turn: 0, checkpoint: Frame(checkpoint), seat: seat(of) }
}

/// Seat 7 was named at checkpoint 120, and these have halted.
fn halted(halts: &[(&str, i32)]) -> Halts<()> {
    let mut all = Halts::new(seat(0), 120);
    all.handle_naming(&complaint(7, 120), at(0));
    for &(by, after) in halts {
        seats(by).iter().for_each(|by| all.handle_halt(by, Frame(after)));
    }
    all
}

#[test]
fn it_takes_a_quorum_of_members_at_one_checkpoint_to_name_a_seat() {
    let names = |last: usize, checkpoint| {
        let mut halts = Halts::new(seat(0), 120);
        let mut complain =
            |by, at| halts.handle_complaint((seat(by), complaint(7, at), ()), seats("012347"), 4);
        (0..3).for_each(|by| assert_eq!(complain(by, 120), None));
        complain(last, checkpoint).is_some()
    };
    assert_eq!([names(3, 120), names(3, 240), names(5, 120)], [true, false, false]);
}

#[test]
fn a_strike_needs_every_other_racing_seat_and_the_voter_to_have_halted_by_its_frame() {
    let allows =
        |halts: &[_], out, active| halted(halts).allow(&At(130, active), Frame(130), seats(out));
    assert!(allows(&[("012", 125), ("3", 130)], "7", "01237"));
    assert!(!allows(&[("012", 125), ("3", 131)], "7", "01237"));
    assert!(!allows(&[("012", 125)], "37", "01237"), "seat 3 is not named");
    assert!(!allows(&[("123", 125), ("0", 131)], "7", "1237"), "the voter has gone further");
    assert!(!allows(&[("0123", 125)], "", "01237") && allows(&[("01237", 125)], "", "01237"));
}

#[test]
fn a_naming_that_a_liar_has_kept_stops_the_race_but_strikes_nobody() {
    assert_eq!([359, 360].map(|at| halted(&[]).named(Frame(at))), ["7", ""].map(seats));
    assert!(halted(&[]).is_stopped() && halted(&[]).is_new_naming(&complaint(7, 360)));
}

#[test]
fn a_halt_is_replaced_by_any_earlier_one() {
    let halts = halted(&[("0", 130), ("1", 130), ("2", 140)]);
    let is_new = |(by, after)| halts.is_new_halt(seat(by), Frame(after));
    let cases = [(3, 999), (2, 139), (2, 141), (1, 129), (0, 129)];
    assert_eq!(cases.map(is_new), [true, true, false, true, true]);
    let proposed = [129, 139, 140].map(|sure| halts.strike(&At(sure, "017")));
    assert_eq!(proposed, [None, Some(strike("7", 130)), Some(strike("7", 140))]);
}
