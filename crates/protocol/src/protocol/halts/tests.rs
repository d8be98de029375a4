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
    /// It holds every cell up to frame 133, and then lacks only those of seat 7.
    fn prospects(&self, after: Frame) -> impl Iterator<Item = Prospect> {
        let since = PerSeat::from_fn(|it| seats(self.1).contains(it).then_some(Frame(0)));
        let lacked = |frame| seats(if frame > 133 { "7" } else { "" });
        (after.0 + 1..=134.max(after.0 + 1)).map(move |it| Prospect {
            frame: Frame(it),
            since,
            lacked: lacked(it),
            needs_words: false,
        })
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
        seats(by).iter().for_each(|by| all.handle_halt(by, Halt::bare(0, Frame(after))));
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
    let allows = |halts: &[_], out, active| {
        halted(halts).allow(&At(130, active), &Strike::bare(Frame(130), seats(out)))
    };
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
    let is_new = |(by, after)| halts.is_new_halt(seat(by), &Halt::bare(0, Frame(after)));
    let cases = [(3, 999), (2, 139), (2, 141), (1, 129), (0, 129)];
    assert_eq!(cases.map(is_new), [true, true, false, true, true]);
    let proposed = [129, 139, 140].map(|sure| halts.strike(&At(sure, "017")));
    assert_eq!(proposed, [None, Some(strike("7", 130)), Some(strike("7", 140))]);
}

/// Seats 0 to 2 have halted after frame 130, and the last holds so many more cells of every seat.
fn holding(cells: u8) -> Halts<()> {
    let mut halts = halted(&[("01", 130)]);
    halts.handle_halt(seat(2), Halt { holds: PerSeat([cells; _]), ..Halt::bare(0, Frame(130)) });
    halts
}

#[test]
fn a_strike_keeps_the_frames_that_a_halt_holds() {
    let (at, bare) = (At(130, "0127"), |after| Strike::bare(Frame(after), seats("7")));
    let keeping = |kept| Strike { kept, ..bare(130 + i32::from(kept)) };
    assert_eq!(holding(2).strike(&at), Some(Ruling::Strike(keeping(2))));
    let allowed = [0, 1, 2, 3, 4].map(|kept| holding(2).allow(&at, &keeping(kept)));
    assert_eq!(allowed, [false, false, true, true, false], "it lacks a cell of the fourth");
}

#[test]
fn a_halt_that_holds_what_nobody_can_get_is_complained_of_or_gives_way_to_its_heirs() {
    let (mut halts, progress) = (holding(9), At(130, "0127"));
    assert_eq!(halts.strike(&progress), None);
    assert_eq!(halts.missing(&progress, Seats::NONE, at(0)), seats("2"));
    let heirs = Halt { term: 1, ..Halt::bare(0, Frame(131)) };
    assert!(halts.is_new_halt(seat(2), &heirs));
    halts.handle_halt(seat(2), heirs);
    assert!(halts.strike(&At(131, "0127")).is_some());
}

/// A liar could show one peer only harmless halts, and the rest lesser ones that are in the way.
#[test]
fn a_seat_that_changes_its_halt_within_one_life_is_complained_of() {
    let missing = |term| {
        let mut halts = halted(&[("012", 130)]);
        halts.handle_halt(seat(2), Halt { term, ..Halt::bare(0, Frame(129)) });
        halts.missing(&At(130, "0127"), Seats::NONE, at(0))
    };
    assert_eq!([0, 1].map(missing), ["2", ""].map(seats));
}
