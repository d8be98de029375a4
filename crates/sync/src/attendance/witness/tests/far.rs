//! What a drop costs where marks take long to cross, and what is done about a seat that keeps causing one.

use super::*;
use crate::protocol::roll::{Amendment, MOST_DROPS};

impl Stand {
    /// Seats 1 and 7 are 4 frames away, and the rest 7.
    fn far(config: &Config) -> Stand {
        let mut stand = Stand::new(config);
        stand.ages = PerSeat::from_fn(|it| if seats("17").contains(it) { 4 } else { 7 });
        stand.signed = PerSeat::from_fn(|it| stand.due - stand.ages[it]);
        stand.witness.watches.0.iter_mut().for_each(|watch| watch.transits.clear());
        stand.race(300);
        stand
    }

    /// Beats in which the roll keeps up, and the others give seat 7 a deadline of 9 and vouch for it.
    fn step(&mut self, beats: i32, silent: &str) {
        let mut cell = Cell::default();
        cell.mark.deadlines.set(seat(7), 9);
        cell.mark.ready.set(seat(7), Some(0).filter(|_| silent.is_empty()));
        for _ in 0..beats {
            self.pass(1, silent);
            while self.roll.frame() < self.due - 9 {
                let has = |it| self.roll.frame() < self.signed[it];
                let counts = self.roll.active().filter(has);
                let cells = PerSeat::from_fn(|it| counts.contains(it).then_some(cell));
                self.roll.step(&cells, Rules::new(120, 10_000), &mut Vec::new());
                self.witness.handle_roll(&self.roll);
            }
        }
    }

    fn race(&mut self, beats: i32) {
        self.step(beats, "");
    }

    fn drop_out(&mut self) {
        self.step(MOST_DROPS + 20, "7");
        assert_eq!(self.roll.suspended(), seats("7"));
    }

    fn deadline(&mut self) -> i32 {
        self.show(|witness, roll, view| witness.deadlines(roll, view)).of(seat(7))
    }

    fn vouches(&mut self, extra_delay: i32) -> bool {
        (self.returning[seat(7)], self.extra_delays[seat(7)]) = (Some(0), extra_delay);
        self.pass(200, "").pop().unwrap().ready.of(seat(7)).is_some()
    }
}

#[test]
fn for_three_seconds_after_a_drop_a_seat_gets_only_the_time_that_its_link_needs() {
    let patience = |beats| {
        let mut stand = Stand::far(&Config::default());
        stand.step(15, "7");
        stand.race(beats);
        stand.patience() + 4
    };
    assert_eq!([90, 240].map(patience), [5, 12]);
}

#[test]
fn but_it_gets_the_allowance_while_lines_are_busy_and_a_new_process_gets_all_its_time() {
    let patience = |(busy, term)| {
        let mut stand = Stand::far(&Config::default());
        stand.step(15, "7");
        stand.race(60);
        stand.witness.watches[seat(7)].record.term = term;
        stand.busy = busy;
        stand.race(30);
        stand.patience() + 4
    };
    assert_eq!([(true, 0), (true, 1), (false, 1)].map(patience), [8, 17, 12]);
}

#[test]
fn after_four_gaps_running_a_seat_must_keep_in_time_for_longer_to_come_back() {
    let beats_to_prove = |(gaps, between)| {
        let mut stand = Stand::far(&Config::default());
        for _ in 1..gaps {
            stand.step(12, "7");
            stand.race(between);
        }
        stand.drop_out();
        stand.returning[seat(7)] = Some(0);
        stand.pass(99, "").iter().take_while(|mark| mark.ready.of(seat(7)).is_none()).count() + 1
    };
    assert_eq!([(4, 90), (3, 90), (4, 200)].map(beats_to_prove), [80, 6, 6]);
}

#[test]
fn a_seat_that_drops_out_twice_must_sign_early_to_come_back_and_for_sixteen_seconds() {
    let vouches = |(between, extra_delay)| {
        let mut stand = Stand::far(&Config::default());
        stand.drop_out();
        stand.race(between);
        stand.drop_out();
        stand.vouches(extra_delay)
    };
    assert_eq!([(900, 0), (900, 1), (1000, 0)].map(vouches), [false, true, true]);

    let mut stand = Stand::far(&Config::default());
    stand.drop_out();
    stand.race(200);
    stand.drop_out();
    stand.race(880);
    assert_eq!(stand.deadline(), 3, "whether or not it declares a delay");
    stand.race(90);
    assert_eq!(stand.deadline(), 12);
}

#[test]
fn a_juror_that_would_take_no_extra_delay_asks_for_none() {
    let mut stand = Stand::far(&Config { max_extra_delay: 0, ..Config::default() });
    stand.drop_out();
    stand.race(200);
    stand.drop_out();
    assert!(stand.vouches(0));
}

/// Liars can have a seat struck or benched. They can't have every juror lack its input.
#[test]
fn a_seat_that_is_put_out_with_none_of_its_inputs_dropped_is_never_on_probation() {
    let mut stand = Stand::far(&Config::default());
    for _ in 0..3 {
        stand.race(200);
        stand.roll.amend(Amendment::Strike(seats("7")), &mut Vec::new());
        stand.witness.handle_roll(&stand.roll);
        assert!(!stand.witness.is_on_probation(seat(7)));
    }
}

#[test]
fn a_seat_that_signs_early_gets_as_long_as_the_farthest_unless_its_last_gap_was_long() {
    let patience = |gap| {
        let mut stand = Stand::far(&Config::default());
        stand.step(gap, "7");
        stand.race(1);
        stand.extra_delays[seat(7)] = 6;
        stand.race(300);
        stand.patience() + 4 - 6
    };
    assert_eq!([8, 20].map(patience), [8, 2]);
}
