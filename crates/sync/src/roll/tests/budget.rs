//! What a seat is charged for making others wait, and how long it sits out.

use super::*;

fn blame(of: &str) -> impl Fn(&mut Mark) {
    move |mark| mark.blamed = seats(of)
}

impl Race {
    /// How many frames it takes for seat 7 to be in or out as asked.
    fn frames_until(&mut self, active: bool) -> i32 {
        (1..9999).find(|_| self.run(1).roll.active().contains(seat(7)) == active).unwrap()
    }
}

#[test]
fn a_seat_is_charged_what_a_quorum_has_waited_for_it_whenever_each_did() {
    let mut race = Race::full();
    let budget = race.roll.budget_left(seat(7));
    race.say("0123", blame("7")).run(5).say("0123", blame(""));
    assert_eq!(race.roll.charged(), PerSeat([0; _]));
    race.say("4", blame("7")).run(3);
    assert_eq!(race.roll.charged(), PerSeat([0, 0, 0, 0, 0, 0, 0, 3]));
    assert_eq!(race.roll.budget_left(seat(7)), budget - 3);
    race.say("4", blame("")).run(9999);
    assert_eq!((race.roll.budget_left(seat(7)), race.roll.charged()[seat(7)]), (budget, 3));
}

#[test]
fn three_liars_and_one_bad_link_can_charge_nobody() {
    for victims in ["0", "01", "01234567"] {
        let mut race = Race::full();
        assert_eq!(race.say("04567", blame(victims)).run(9999).decided(), []);
        assert_eq!(race.roll.charged()[seat(0)], 0);
    }
}

#[test]
fn the_blame_of_seats_that_have_left_does_not_make_up_a_quorum() {
    let mut race = Race::full();
    race.say("567", blame("0")).run(999).say("3467", stance(Stance::Leaving)).run(1).decided();
    assert_eq!(race.roll.members(), seats("0125"));
    assert_eq!(race.run(999).decided(), [], "one liar of four has benched a seat");
}

#[test]
fn a_seat_that_has_spent_its_budget_sits_out_for_longer_each_time() {
    let mut race = Race::full();
    let budget = race.say("0123456", ready(7, 0)).roll.budget_left(seat(7));
    let [first, second, third] = [(); 3].map(|()| {
        let raced = race.say("01234", blame("7")).frames_until(false);
        (raced, race.say("01234", blame("")).frames_until(true))
    });
    assert!(first.0 == budget + 1 && second.0 < first.0, "it comes back on probation");
    assert!(1 < first.1 && first.1 < second.1 && second.1 < third.1);
}

#[test]
fn a_seat_that_the_quorum_needs_is_charged_but_races_on() {
    let mut race = Race::of("012367");
    race.say("0123", blame("67")).say("6", blame("7")).say("7", blame("6")).run(99);
    assert_eq!(race.roll.active().len(), 5, "only one of the two can be spared");
    assert!(race.roll.charged()[seat(7)] > 0);
}

#[test]
fn nobody_sits_out_when_everyone_waits_for_everyone() {
    let mut race = Race::full();
    for turn in 0..4000 {
        race.say("01234567", blame(&(turn % 8).to_string())).run(1);
    }
    assert_eq!(race.decided(), []);
}
