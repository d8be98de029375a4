//! When a seat is doubted, complained of, lost, or a nuisance.

use super::*;
use crate::rulings::lateness::Lateness;

struct Watcher {
    lateness: Lateness,
    field: Field,
}

impl Watcher {
    fn new() -> Watcher {
        Watcher { lateness: Lateness::default(), field: Field::after(&[]) }
    }

    /// For this many beats, `late` are `overdue` frames behind and a quorum complains of `seconded`.
    fn pass(&mut self, beats: u32, late: &str, overdue: i32, seconded: &str) -> &Lateness {
        let lineup = self.field.log.lineup();
        self.lateness.measure(Frame(100), &held_but(100, late, 100 - overdue), lineup);
        (0..beats).for_each(|_| self.lateness.beat(lineup, true, seats(seconded)));
        &self.lateness
    }

    /// Stalls of one beat on the account of `late`, each with a few punctual beats after it.
    fn offend(&mut self, late: &str, times: u32) {
        for _ in 0..times {
            self.pass(1, late, 3, "");
            self.pass(9, "", 0, "");
        }
    }
}

#[test]
fn a_seat_is_doubted_then_complained_of_then_lost() {
    let first = |holds: fn(&Lateness) -> Seats| {
        (0..99).find(|&overdue| holds(Watcher::new().pass(1, "7", overdue, "")) == seats("7"))
    };
    assert_eq!(first(Lateness::doubted), Some(2));
    assert_eq!(first(Lateness::complaints), Some(6));
    assert_eq!(first(|lateness| lateness.lost(Seats::ALL, 3)), Some(14));
}

#[test]
fn a_seat_that_is_nearly_lost_goes_into_the_same_seal() {
    let lost = |overdue: i32| {
        let (mut watcher, mut held) = (Watcher::new(), held_but(100, "7", 80));
        held[seat(6)] = Frame(100 - overdue);
        watcher.lateness.measure(Frame(100), &held, watcher.field.log.lineup());
        watcher.lateness.lost(seats("7"), 3)
    };
    assert_eq!([9, 10].map(lost), ["7", "67"].map(seats));
}

#[test]
fn a_seat_that_owes_nothing_is_never_late() {
    let late = |rulings: &[Ruling], held: i32| {
        let mut watcher = Watcher { field: Field::after(rulings), ..Watcher::new() };
        !watcher.pass(1, "7", 100 - held, "").doubted().is_empty()
    };
    assert!(!late(&[suspend("7", 50)], 40));
    assert!(late(&[remove(7, 50)], 48) && !late(&[remove(7, 50)], 49));
    let back = [suspend("7", 50), readmit(7, 60)];
    assert!(late(&back, 59) && !late(&back, 58));
}

#[test]
fn without_a_quorums_complaints_it_takes_a_second_more() {
    let mut watcher = Watcher::new();
    assert_eq!(watcher.pass(60, "7", 14, "").lost(Seats::NONE, 3), Seats::NONE);
    assert_eq!(watcher.pass(1, "7", 14, "").lost(Seats::NONE, 3), seats("7"));
    assert_eq!(watcher.pass(0, "7", 13, "").lost(Seats::NONE, 3), Seats::NONE);
}

#[test]
fn nobody_is_lost_just_after_a_quorum_comes_back() {
    let mut watcher = Watcher::new();
    watcher.lateness.beat(watcher.field.log.lineup(), false, Seats::NONE);
    assert_eq!(watcher.pass(39, "7", 14, "").lost(Seats::ALL, 3), Seats::NONE);
    assert_eq!(watcher.pass(1, "7", 14, "").lost(Seats::ALL, 3), seats("7"));
}

#[test]
fn a_fourth_offence_makes_a_nuisance_unless_many_were_late_at_once() {
    let nuisances = |late, times| {
        let mut watcher = Watcher::new();
        watcher.offend(late, times);
        assert_eq!(watcher.lateness.doubted(), watcher.lateness.complaints());
        watcher.lateness.complaints()
    };
    let found = [nuisances("7", 3), nuisances("567", 4), nuisances("4567", 4)];
    assert_eq!(found, ["", "567", ""].map(seats));

    let mut watcher = Watcher::new();
    watcher.pass(90, "7", 6, "");
    assert_eq!(watcher.pass(0, "", 0, "").complaints(), Seats::NONE);
    watcher.pass(1, "7", 6, "");
    assert_eq!(watcher.pass(0, "", 0, "").complaints(), seats("7"));
    assert_eq!(
        Watcher::new().pass(999, "7", 5, "").complaints(),
        Seats::NONE,
        "the cushion covers it"
    );
}

#[test]
fn nobody_is_a_nuisance_while_half_of_the_seats_have_a_record() {
    let nuisances = |others: &[&str], times| {
        let mut watcher = Watcher::new();
        others.iter().for_each(|other| watcher.offend(other, times));
        watcher.offend("7", 4);
        watcher.lateness.complaints()
    };
    let found = [nuisances(&["12"], 2), nuisances(&["12", "3"], 1), nuisances(&["12", "3"], 2)];
    assert_eq!(found, ["7", "7", ""].map(seats));
}

#[test]
fn the_countdown_is_no_offence() {
    let nuisance = |held: i32, overdue| {
        let Watcher { mut lateness, field } = Watcher::new();
        for late in [overdue, 0].repeat(4) {
            lateness.measure(
                Frame(held + late),
                &held_but(held + 99, "7", held),
                field.log.lineup(),
            );
            lateness.beat(field.log.lineup(), true, Seats::NONE);
        }
        !lateness.complaints().is_empty()
    };
    assert_eq!([nuisance(-2, 30), nuisance(-1, 5)], [false, true]);
}

#[test]
fn a_release_restarts_the_wait_for_complaints_and_only_that() {
    let mut watcher = Watcher::new();
    watcher.pass(61, "7", 14, "");
    watcher.lateness.released();
    assert_eq!(watcher.lateness.lost(Seats::NONE, 3), Seats::NONE);
    assert_eq!(watcher.lateness.lost(seats("7"), 3), seats("7"));
}

#[test]
fn a_laggard_has_been_complained_of_for_half_a_second() {
    let laggards = |beats, overdue| Watcher::new().pass(beats, "7", overdue, "").laggards();
    assert_eq!([laggards(30, 6), laggards(31, 5), laggards(31, 6)], ["", "", "7"].map(seats));
}

#[test]
fn a_seat_that_is_usually_late_is_merely_far_and_gets_two_frames_more() {
    let nuisance = |beats_late, stall| {
        let mut watcher = Watcher::new();
        for _ in 0..4 {
            watcher.pass(60, "", 0, "");
            watcher.pass(beats_late, "7", 2, "");
            watcher.pass(1, "7", stall, "");
        }
        !watcher.lateness.complaints().is_empty()
    };
    assert!(nuisance(3, 3) && !nuisance(5, 4) && nuisance(5, 5));
}

#[test]
fn the_worst_record_stops_being_a_nuisance_in_five_seconds() {
    let mut watcher = Watcher::new();
    watcher.offend("7", 9);
    assert_eq!(watcher.pass(290, "", 0, "").complaints(), seats("7"));
    assert_eq!(watcher.pass(1, "", 0, "").complaints(), Seats::NONE);
}

#[test]
fn a_nuisance_is_lost_once_a_quorum_keeps_complaining_and_comes_back_on_probation() {
    let mut watcher = Watcher::new();
    watcher.offend("7", 4);
    assert_eq!(watcher.pass(10, "", 0, "67").lost(seats("67"), 3), Seats::NONE);
    assert_eq!(watcher.pass(1, "", 0, "67").lost(seats("67"), 3), seats("7"));
    let late_too = watcher.pass(0, "7", 14, "");
    assert_eq!(
        [late_too.complaints(), late_too.doubted(), late_too.lost(seats("7"), 3)],
        [seats("7"); 3]
    );

    assert_eq!([6, 7].map(|index| watcher.lateness.suspended(seat(index))), [false, true]);
    assert_eq!(watcher.lateness.complaints(), Seats::NONE);
    watcher.offend("67", 1);
    assert_eq!(watcher.lateness.complaints(), seats("7"));
}

#[test]
fn only_as_many_nuisances_are_lost_as_can_be_spared_but_any_number_of_overdue_seats() {
    let mut watcher = Watcher::new();
    watcher.offend("67", 4);
    let lateness = watcher.pass(11, "", 0, "67");
    assert_eq!(
        [0, 1, 2].map(|spare| lateness.lost(seats("67"), spare)),
        ["", "6", "67"].map(seats)
    );
    assert_eq!(watcher.pass(0, "67", 14, "").lost(seats("67"), 0), seats("67"));
}

#[test]
fn a_far_seat_is_still_known_to_be_far_after_a_suspension() {
    let mut watcher = Watcher::new();
    watcher.offend("7", 4);
    watcher.pass(20, "7", 2, "");
    assert!(watcher.lateness.suspended(seat(7)));
    assert_eq!(watcher.pass(1, "7", 4, "").complaints(), Seats::NONE);
}

#[test]
fn one_offence_by_each_of_several_seats_does_not_excuse_a_nuisance() {
    let mut watcher = Watcher::new();
    watcher.offend("7", 9);
    assert_eq!(watcher.pass(1, "456", 3, "").complaints(), seats("7"));
}

#[test]
fn one_long_dropout_does_not_make_a_nuisance() {
    let nuisance = |overdue| {
        let mut watcher = Watcher::new();
        watcher.pass(200, "7", overdue, "");
        watcher.lateness.suspended(seat(7))
    };
    assert_eq!([13, 14].map(nuisance), [true, false]);
}
