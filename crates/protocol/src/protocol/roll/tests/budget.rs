//! What a seat is charged for making others wait, and how long it sits out.

use super::*;

impl Race {
    fn blame(&mut self, by: &str, of: &str) -> &mut Race {
        seats(by).iter().for_each(|by| self.blames[by] = seats(of));
        self
    }

    /// How many frames it takes for seat 7 to be in or out as asked.
    fn frames_until(&mut self, active: bool) -> i32 {
        (1..9999).find(|_| self.run(1).roll.active().contains(seat(7)) == active).unwrap()
    }
}

#[test]
fn a_seat_is_charged_what_a_quorum_has_waited_for_it_whenever_each_did() {
    let mut race = Race::full();
    race.blame("0123", "7").run(5).blame("0123", "");
    assert_eq!(race.roll.charged(), PerSeat([0; _]));
    race.blame("4", "7").run(3);
    assert_eq!(race.roll.charged(), PerSeat([0, 0, 0, 0, 0, 0, 0, 3 * BLAME as u32]));
    assert_eq!(race.roll.owed(seat(7)), 3 * BLAME);
    race.blame("4", "").run(9999);
    assert_eq!((race.roll.owed(seat(7)), race.roll.charged()[seat(7)]), (0, 3 * BLAME as u32));
}

#[test]
fn three_liars_and_one_bad_link_can_charge_nobody() {
    for victims in ["0", "01", "01234567"] {
        let mut race = Race::full();
        assert_eq!(race.blame("4567", victims).run(9999).decided(), []);
        assert_eq!(race.roll.charged(), PerSeat([0; _]));
    }
}

#[test]
fn the_blame_of_seats_that_have_left_does_not_make_up_a_quorum() {
    let mut race = Race::full();
    race.blame("567", "0").run(999).leave("3467").decided();
    assert_eq!(race.roll.members(), seats("0125"));
    assert_eq!(race.run(9).roll.suspended(), Seats::NONE, "one liar of four has benched a seat");
}

#[test]
fn a_seat_that_has_spent_its_budget_sits_out_for_longer_after_the_first_time_but_under_five_seconds()
 {
    let mut race = Race::full();
    race.say("0123456", ready(7, 0));
    let offences = [(); 4].map(|()| {
        let raced = race.blame("01234", "7").frames_until(false);
        (raced, race.blame("01234", "").frames_until(true))
    });
    let [first, second, ..] = offences.map(|(raced, _)| raced);
    assert_eq!([first, second], [30 / BLAME + 1, 2], "it comes back on probation");
    assert_eq!(offences.map(|(_, sat_out)| sat_out), [90, 240, 240, 240]);
}

#[test]
fn blame_that_comes_while_a_seat_sits_out_does_not_shorten_its_probation() {
    let left = |late_blames| {
        let mut race = Race::full();
        race.blame("01234", "7").frames_until(false);
        race.run(late_blames).roll.owed(seat(7))
    };
    assert_eq!([1, 2, 3].map(left), [left(0); 3]);
}

#[test]
fn a_seat_that_the_quorum_needs_is_charged_but_races_on() {
    let mut race = Race::of("012367");
    race.blame("0123", "67").blame("6", "7").blame("7", "6").run(99);
    assert_eq!(race.roll.active().len(), 5, "only one of the two can be spared");
    assert!(race.roll.charged()[seat(7)] > 0);
}

#[test]
fn nobody_sits_out_when_everyone_waits_for_everyone() {
    let mut race = Race::full();
    for turn in 0..4000 {
        race.blame("01234567", &(turn % 8).to_string()).run(1);
    }
    assert_eq!(race.decided(), []);
}

#[test]
fn a_mark_that_stays_the_same_blames_once_even_across_a_suspension() {
    let mut race = Race::full();
    race.say("01234", |mark| mark.blamed = seats("7")).run(9).drop("012", MOST_DROPS);
    race.say("3456", |mark| mark.ready = Terms::from_fn(|_| Some(0))).run(9);
    assert_eq!((race.roll.active(), race.roll.charged()[seat(7)]), (Seats::ALL, BLAME as u32));
    assert_eq!(race.blame("34", "7").run(1).roll.charged()[seat(7)], BLAME as u32);
}

#[test]
fn twice_the_wait_for_the_usual_seat_is_excused() {
    let blames_borne = |usual: &str| {
        let mut race = Race::full();
        // Each of these has four accusers, which is no quorum.
        race.blame("01234", usual).run(3).blame("01234", "7").frames_until(false) - 1
    };
    assert_eq!(["01", "01234"].map(blames_borne), [6, 12]);
}

#[test]
fn a_removed_seat_is_charged_nothing_more() {
    let mut race = Race::full();
    race.leave("7").blame("0123456", "7").run(9);
    assert_eq!(race.roll.charged(), PerSeat([0; _]));
}

/// It would otherwise be put out at once, and the liar that is left could stop each frame of its penalty.
#[test]
fn a_seat_that_had_to_be_resumed_sits_out_no_longer() {
    let mut race = Race::of("012367");
    race.blame("01236", "7").frames_until(false);
    let both = Terms::from_fn(|it| seats("67").contains(it).then_some(0));
    race.roll.amend(Amendment::Strike(seats("6")), &mut race.decisions);
    race.roll.amend(Amendment::Resume(both), &mut race.decisions);
    assert_eq!(race.blame("01236", "").run(9).roll.active(), seats("012367"));
}
