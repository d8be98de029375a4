//! The roll of eight seats, a frame at a time.

mod budget;
mod history;

use super::*;
use crate::fixture::{seat, seats};

const RULES: Rules = Rules { interval: 120, window: 600, protocol: PROTOCOL_VERSION };

/// A race whose seats go on saying the same until they are told otherwise.
struct Race {
    roll: Roll,
    cells: PerSeat<Cell>,
    /// Whom each seat blames anew in every frame.
    blames: PerSeat<Seats>,
    decisions: Vec<Decision>,
}

impl Race {
    /// Frame 0 has just counted, with only `present` racing.
    fn of(present: &str) -> Race {
        let (roll, cells) = (Roll::new(Seats::USUAL, seats(present)), PerSeat::default());
        let mut race = Race { roll, cells, blames: PerSeat::default(), decisions: Vec::new() };
        race.run_to(0);
        race
    }

    fn full() -> Race {
        Race::of("01234567")
    }

    fn say(&mut self, by: &str, change: impl Fn(&mut Mark)) -> &mut Race {
        seats(by).iter().for_each(|by| change(&mut self.cells[by].mark));
        self
    }

    /// Some frames in which the inputs of `late` are dropped.
    fn drop(&mut self, late: &str, frames: i32) -> &mut Race {
        for _ in 0..frames {
            for by in Seats::USUAL {
                self.cells[by].mark.blamed = self.cells[by].mark.blamed ^ self.blames[by];
            }
            let counting = self.roll.active() - seats(late);
            let cells = PerSeat::from_fn(|it| counting.contains(it).then_some(self.cells[it]));
            self.roll.step(&cells, RULES, &mut self.decisions);
        }
        self
    }

    fn run(&mut self, frames: i32) -> &mut Race {
        self.drop("", frames)
    }

    /// Runs until those seats have been removed.
    fn leave(&mut self, by: &str) -> &mut Race {
        self.say(by, stance(Stance::Leaving)).run(MOST_DROPS + 1)
    }

    fn run_to(&mut self, frame: i32) -> &mut Race {
        self.run(frame - self.roll.frame().0)
    }

    /// The decisions since the last call: whom each is about, from which frame, and why.
    fn decided(&mut self) -> Vec<(usize, i32, Why)> {
        self.decisions.drain(..).map(|it| (it.seat.index(), it.frame.0, it.why)).collect()
    }
}

fn ready(of: usize, term: Term) -> impl Fn(&mut Mark) {
    move |mark| mark.ready.set(seat(of), Some(term))
}

fn unheard(of: &str) -> impl Fn(&mut Mark) {
    move |mark| mark.unheard = seats(of)
}

fn state(state: u8) -> impl Fn(&mut Mark) {
    move |mark| mark.state = Bytes([state; _])
}

fn stance(stance: Stance) -> impl Fn(&mut Mark) {
    move |mark| mark.stance = stance
}

#[test]
fn a_dropped_input_plays_as_the_last_that_counted_and_an_absent_one_as_nothing() {
    let mut race = Race::of("0123456");
    race.cells[seat(6)].value = 5;
    race.run(1).cells[seat(6)].value = 9;
    let roll = &race.drop("6", 2).roll;
    assert_eq!((&roll.inputs().0[6..8], roll.dropped()), (&[Some(5), None][..], seats("6")));
    assert_eq!((roll.active(), roll.jurors()), (seats("0123456"), seats("012345")));
    let roll = &race.run(1).roll;
    assert_eq!(
        (roll.inputs()[seat(6)], roll.dropped(), roll.jurors()),
        (Some(9), Seats::NONE, roll.active())
    );
}

#[test]
fn the_digest_covers_every_value_mark_and_drop_so_far() {
    let changes: [fn(&mut Race); 5] = [
        |race| _ = race.run(1),
        |race| _ = race.drop("7", 1),
        |race| _ = race.drop("6", 1),
        |race| _ = race.say("7", unheard("1")).run(1),
        |race| {
            race.cells[seat(7)].value = 1;
            race.run(1);
        },
    ];
    let digests = changes.map(|change| {
        let mut race = Race::full();
        change(&mut race);
        race.cells = PerSeat::default();
        race.run(9).roll.digest()
    });
    assert_eq!(std::collections::BTreeSet::from(digests).len(), changes.len());
}

#[test]
fn a_seat_is_suspended_by_thirty_drops_in_a_row() {
    let mut race = Race::full();
    assert_eq!(race.drop("7", MOST_DROPS - 1).decided(), []);
    assert_eq!(race.drop("7", 1).decided(), [(7, MOST_DROPS + 1, Why::Late)]);
    assert_eq!((race.run(1).roll.inputs()[seat(7)], race.roll.suspended()), (None, seats("7")));
}

#[test]
fn a_seat_is_suspended_for_losing_half_of_its_inputs_but_not_for_a_spike_now_and_then() {
    let stays = |dropped, counted| {
        let mut race = Race::full();
        (0..50).for_each(|_| _ = race.drop("7", dropped).run(counted));
        race.decided().is_empty()
    };
    assert!(stays(20, 100) && !stays(1, 1) && !stays(20, 20));
}

#[test]
fn no_input_is_droppable_without_a_jury_that_makes_a_quorum_with_its_owner() {
    let droppable = |late| Race::full().drop(late, 1).roll.is_droppable(seat(0));
    assert_eq!(["567", "0567", "4567"].map(droppable), [true, true, false]);
    let among = |count| Roll::new(Seats::first(count), Seats::USUAL).is_droppable(seat(0));
    assert_eq!([2, 3].map(among), [false, true], "one juror never decides alone");
}

#[test]
fn the_drop_that_would_suspend_a_seat_which_the_quorum_needs_is_not_made() {
    let mut race = Race::of("01234");
    assert!(race.drop("4", MOST_DROPS - 2).roll.is_droppable(seat(4)));
    assert!(!race.drop("4", 1).roll.is_droppable(seat(4)));
    let on_the_brink = Race::of("012345").drop("4", MOST_DROPS - 1).roll.is_droppable(seat(4));
    assert!(on_the_brink, "one that the quorum can spare");
}

#[test]
fn a_seat_leaves_half_a_second_after_the_first_input_that_says_so_and_counts() {
    let mut race = Race::full();
    assert_eq!(race.say("67", stance(Stance::Leaving)).drop("67", 2).decided(), []);
    race.run(1).say("7", stance(Stance::Racing));
    assert_eq!(race.run(MOST_DROPS).decided(), [(6, 34, Why::Left), (7, 34, Why::Left)]);
    assert_eq!((race.roll.played(), race.roll.quorum()), (Seats::USUAL, 4));
    assert_eq!(race.say("012345", ready(7, 1)).run(9).roll.members(), seats("012345"));
}

#[test]
fn leavers_go_only_as_far_as_those_whose_inputs_count_remain_a_quorum() {
    let remain = |present, late, leavers| {
        let mut race = Race::of(present);
        race.say(leavers, stance(Stance::Leaving)).run(9).drop(late, 25).roll.members()
    };
    assert_eq!(remain("01234", "", "0"), Seats::USUAL);
    assert_eq!(remain("01234567", "567", "0"), Seats::USUAL);
    assert_eq!(remain("012345", "", "0123"), seats("234567"));
    assert_eq!(remain("01234567", "", "01234567"), seats("7"));
}

#[test]
fn seats_that_are_only_heard_take_over_from_a_leaver_well_after_a_window() {
    let mut race = Race::of("01234");
    assert_eq!(race.say("0", stance(Stance::Leaving)).run(RULES.window + 90).decided(), []);
    while race.decisions.is_empty() && race.roll.frame().0 < 2 * RULES.window {
        race.run(1);
    }
    assert_eq!(race.roll.members(), seats("1234567"));
}

#[test]
fn a_suspended_seat_is_removed_once_a_quorum_has_not_heard_it_for_the_window() {
    let mut race = Race::full();
    race.say("01234", unheard("7")).drop("7", RULES.window + TRANSIT);
    assert_eq!(race.decided(), [(7, 31, Why::Late)]);
    assert_eq!(race.run(1).decided(), [(7, 31, Why::TimedOut)]);
}

#[test]
fn fewer_than_a_quorum_time_a_seat_out_only_if_they_are_over_a_minority_and_the_rest_under_one() {
    let is_removed = |racing, missing| {
        let mut race = Race::of(racing);
        !race.say(missing, unheard("7")).run(RULES.window + TRANSIT + 1).decided().is_empty()
    };
    assert!(is_removed("01234", "0123") && is_removed("012345", "0123"));
    assert!(!is_removed("0123456", "0123") && !is_removed("01234", "012"));
}

#[test]
fn a_suspended_seat_is_removed_at_once_when_a_quorum_says_that_its_window_has_passed() {
    let expired = |mark: &mut Mark| (mark.expired, mark.unheard) = (seats("7"), seats("7"));
    let mut race = Race::of("0123456");
    assert_eq!(race.say("0123", expired).run(99).decided(), []);
    assert_eq!(race.say("4", expired).run(1).decided(), [(7, 0, Why::TimedOut)]);
}

/// Its window has closed in a standstill.
#[test]
fn so_is_one_that_races_but_not_by_version_6() {
    let removed = |protocol| {
        let expired = |mark: &mut Mark| (mark.expired, mark.unheard) = (seats("7"), seats("7"));
        let mut race = Race::of("01234567");
        assert_eq!(race.say("0123", expired).run(99).decided(), []);
        race.say("4", expired);
        let cells = PerSeat::from_fn(|it| race.roll.term(it).map(|_| race.cells[it]));
        race.roll.step(&cells, Rules { protocol, ..RULES }, &mut race.decisions);
        Vec::from_iter(race.decided().iter().map(|it| (it.0, it.2)))
    };
    assert_eq!([7, 6].map(removed), [vec![(7, Why::TimedOut)], vec![]]);
}

/// Seats 0 and 1 lie to both sides of a split.
#[test]
fn racers_that_accuse_each_other_do_not_all_go() {
    let accuse = |of| move |mark: &mut Mark| (mark.expired, mark.unheard) = (seats(of), seats(of));
    let mut race = Race::full();
    race.say("234", accuse("567")).say("567", accuse("234")).say("01", accuse("234567"));
    assert_eq!(race.run(99).decided(), []);
}

#[test]
fn a_suspended_seat_that_is_heard_is_removed_when_a_quorum_says_that_it_differs() {
    let differs = |mark: &mut Mark| mark.expired = seats("67");
    let mut race = Race::of("0123456");
    assert_eq!(race.say("0123", differs).run(99).decided(), []);
    assert_eq!(race.say("4", differs).run(1).decided(), [(7, 0, Why::Divergent)]);
}

#[test]
fn a_seat_that_has_just_come_back_starts_no_window_afresh() {
    let mut race = Race::of("01234");
    race.say("1234", unheard("7")).run(100);
    race.roll.readmit(seat(4), 0, &mut Vec::new());
    assert!(race.drop("4", 1).roll.is_unheard(seat(7)));
    assert!(!race.say("4", unheard("")).run(1).roll.is_unheard(seat(7)));
}

#[test]
fn a_seat_that_is_heard_or_racing_is_never_timed_out() {
    assert_eq!(Race::of("0123456").say("0123", unheard("7")).run(9999).decided(), []);
    assert_eq!(Race::full().say("0123456", unheard("7")).run(9999).decided(), []);
}

#[test]
fn the_window_begins_again_when_the_seat_is_heard() {
    let mut race = Race::of("0123456");
    assert!(race.say("01234", unheard("7")).run(RULES.window).roll.is_unheard(seat(7)));
    assert!(!race.say("0", unheard("")).run(1).roll.is_unheard(seat(7)));
    assert_eq!(race.say("0", unheard("7")).run(RULES.window).decided(), []);
}

#[test]
fn a_seat_that_differs_at_two_checkpoints_running_is_gone_by_the_third() {
    let mut race = Race::full();
    assert_eq!(race.say("567", state(9)).run_to(358).decided(), []);
    assert_eq!(race.run(1).decided(), [5, 6, 7].map(|of| (of, 360, Why::Divergent)));
}

#[test]
fn a_seat_that_repairs_itself_in_time_stays() {
    let mut race = Race::full();
    for (says, until) in [(9, 240), (0, 360), (9, 480), (0, 600)] {
        assert_eq!(race.say("7", state(says)).run_to(until).decided(), []);
    }
}

#[test]
fn nobody_is_divergent_unless_a_quorum_agrees() {
    assert_eq!(Race::full().say("4567", state(9)).run(999).decided(), []);
}

#[test]
fn a_seat_that_comes_back_after_a_checkpoint_is_held_to_it_all_the_same() {
    let removed_at = |back| {
        let mut race = Race::of("0123456");
        race.say("7", state(9)).run_to(back - 2).say("0123", ready(7, 0)).run_to(999).decided()[1]
    };
    assert_eq!([120, 121, 240].map(removed_at), [360, 360, 480].map(|at| (7, at, Why::Divergent)));
}

#[test]
fn a_mark_that_is_dropped_for_as_long_as_can_be_still_stands_for_the_right_checkpoint() {
    let mut race = Race::full();
    for checkpoint in [120, 240, 360] {
        let due = RULES.next_state_due(Frame(checkpoint - 120)).0;
        let before = checkpoint + 119 - (MOST_DROPS - 1);
        race.run_to(due - 1).say("01234567", state((checkpoint / 120) as u8)).run_to(before);
        assert!(!race.drop("7", MOST_DROPS - 1).roll.places[seat(7)].differed);
        race.roll.places[seat(7)].arrears = 0;
    }
}

#[test]
fn a_seat_comes_back_once_half_of_those_racing_vouch_for_one_term() {
    let mut race = Race::of("0123456");
    assert_eq!(race.say("012", ready(7, 2)).say("345", ready(7, 1)).run(9).decided(), []);
    assert_eq!(race.say("6", ready(7, 1)).run(1).decided(), [(7, 11, Why::Returned)]);
    assert_eq!((race.roll.term(seat(7)), race.roll.inputs()[seat(7)]), (Some(1), None));
    assert!(!race.roll.jurors().contains(seat(7)) && race.run(1).roll.jurors().contains(seat(7)));
}

#[test]
fn half_will_do_to_vouch_even_where_the_rest_cannot_all_be_liars() {
    let mut race = Race::of("0123456");
    race.leave("6");
    assert_eq!(race.say("01", ready(7, 0)).run(1).roll.term(seat(7)), None);
    assert_eq!(race.say("2", ready(7, 0)).run(1).roll.term(seat(7)), Some(0));
}

#[test]
fn three_of_five_who_vouch_for_nobody_keep_no_seat_out() {
    let mut race = Race::of("01234");
    assert_eq!(race.say("0", ready(7, 0)).run(9).decided(), []);
    assert_eq!(race.say("1", ready(7, 0)).run(1).decided(), [(7, 11, Why::Returned)]);
}

#[test]
fn a_seat_comes_back_with_its_hands_off_and_no_arrears() {
    let mut race = Race::full();
    race.cells[seat(7)].value = 5;
    race.run(1).drop("7", MOST_DROPS).say("0123", ready(7, 0)).run(1).decided();
    assert_eq!(race.drop("7", MOST_DROPS - 1).decided(), []);
    assert_eq!(race.roll.inputs()[seat(7)], Some(0));
}

#[test]
fn frames_stand_still_below_a_quorum_until_the_log_names_who_goes_on() {
    let (mut race, terms) = (Race::of("012345"), vec![(seat(0), 9), (seat(5), 1)].into());
    race.drop("5", MOST_DROPS).decided();
    race.roll.amend(Amendment::Resume(terms), &mut race.decisions);
    assert!(!race.roll.stands_still() && race.decided().is_empty());

    assert!(race.drop("4", MOST_DROPS).roll.stands_still());
    race.roll.amend(Amendment::Resume(terms), &mut race.decisions);
    assert_eq!(race.decided(), [(4, 61, Why::Late), (5, 61, Why::Returned)]);
    assert_eq!([0, 5].map(|of| race.roll.term(seat(of))), [Some(0), Some(1)]);
    assert!(!race.roll.stands_still());
}

#[test]
fn a_seat_is_not_held_to_a_state_while_it_is_suspended_or_has_yet_to_count_again() {
    let mut race = Race::of("0123456");
    assert_eq!(race.say("0123456", state(1)).run_to(476).decided(), []);
    race.say("0123", ready(7, 0)).run(1).drop("7", 2);
    assert_eq!(race.decided(), [(7, 478, Why::Returned)]);
    assert!(!race.roll.places[seat(7)].differed);
}

#[test]
fn dropping_out_and_coming_back_does_not_clear_a_seat_that_differed() {
    let mut race = Race::full();
    race.say("7", state(9)).run_to(239).drop("7", MOST_DROPS).say("0123", ready(7, 0)).run(1);
    assert_eq!(race.decided(), [(7, 270, Why::Late), (7, 271, Why::Returned)]);
    assert_eq!(race.run_to(359).decided(), [(7, 360, Why::Divergent)]);
}

#[test]
fn a_seat_is_not_removed_for_two_states_that_two_strikes_may_have_undone() {
    let removed_at = |strikes: &[i32]| {
        let mut race = Race::full();
        race.say("7", state(9));
        for &after in strikes {
            race.run_to(after);
            race.roll.amend(Amendment::Strike(seats("7")), &mut race.decisions);
            race.say("0123", ready(7, 0)).run(1).say("0123", |mark| mark.ready = Terms::default());
        }
        race.run_to(600).decided().into_iter().find(|it| it.2 == Why::Divergent).map(|it| it.1)
    };
    let strikes: [&[i32]; _] = [&[], &[200], &[10, 100], &[100, 200]];
    assert_eq!(strikes.map(removed_at), [360, 360, 360, 480].map(Some));
}

/// Liars can see to it that no quorum says one state at the checkpoint between, or that the seat is out then.
#[test]
fn nor_is_it_if_it_was_held_to_no_state_between_the_two() {
    let is_removed = |strikes: [bool; 2]| {
        let mut race = Race::full();
        let strike = |race: &mut Race, after, is_struck| {
            let out = seats("7").filter(|_| is_struck);
            race.run_to(after).roll.amend(Amendment::Strike(out), &mut Vec::new());
            race.say("0123", ready(7, 0)).run(1).say("0123", |mark| mark.ready = Terms::default());
        };
        strike(race.say("7", state(9)), 100, strikes[0]);
        strike(race.run_to(240).say("456", state(8)), 340, strikes[1]);
        race.run_to(360).say("456", state(0)).run_to(480);
        race.decided().iter().any(|it| it.2 == Why::Divergent)
    };
    assert_eq!([[true; 2], [false, true], [false; 2]].map(is_removed), [false, false, true]);
}

#[test]
fn a_mark_is_due_to_stand_for_a_state_once_in_each_interval() {
    let due = (100..400).filter(|&frame| RULES.is_state_due(Frame(frame)));
    assert_eq!(Vec::from_iter(due), [209, 329]);
}

#[test]
fn a_seat_that_is_suspended_in_a_frame_does_not_keep_anothers_window_open() {
    let mut race = Race::of("0123456");
    race.say("01234", unheard("7")).drop("6", MOST_DROPS - 1);
    assert!(race.roll.is_unheard(seat(7)));
    assert!(!race.say("4", unheard("")).drop("6", 1).roll.is_unheard(seat(7)));
}

#[test]
fn a_seat_that_is_resumed_just_as_it_went_out_is_no_juror_and_has_a_new_window() {
    let mut race = Race::full();
    let roll = &mut race.say("01234", unheard("7")).run(5).roll;
    seats("4567").iter().for_each(|seat| roll.suspend(seat, &mut Vec::new()));
    roll.amend(Amendment::Resume(vec![(seat(7), 1)].into()), &mut Vec::new());
    assert_eq!((roll.active(), roll.jurors()), (seats("01237"), seats("0123")));
    assert!(!roll.is_unheard(seat(7)));
}

#[test]
fn each_return_in_vain_doubles_the_time_before_those_who_can_all_be_liars_are_believed_again() {
    let gaps = |by| {
        let mut race = Race::of("012345");
        race.say(by, ready(7, 0));
        for _ in 0..3500 {
            race.drop("7", 1);
        }
        let returns = race.decided().into_iter().filter(|it| it.2 == Why::Returned);
        let frames: Vec<_> = returns.map(|it| it.1).collect();
        frames.windows(2).map(|it| it[1] - it[0] - 1).take(5).collect::<Vec<_>>()
    };
    assert_eq!(gaps("012"), [150, 300, 600, 1200, 1200]);
    assert_eq!(gaps("0123"), [75; 5]);
}

#[test]
fn marks_that_vouched_for_a_seat_before_its_strike_do_not_bring_it_back() {
    let mut race = Race::of("0123456");
    race.say("0123456", ready(7, 0)).run(5).decided();
    race.roll.amend(Amendment::Strike(seats("7")), &mut race.decisions);
    assert_eq!(race.run(99).decided(), [(7, 6, Why::Late), (7, 78, Why::Returned)]);
}

#[test]
fn liars_who_leave_remove_nobody_with_their_last_marks() {
    let mut race = Race { roll: Roll::new(seats("0123456"), seats("012345")), ..Race::full() };
    let accuse = |mark: &mut Mark| (mark.expired, mark.unheard) = (seats("6"), seats("6"));
    race.run_to(0).say("012", accuse).leave("012");
    assert_eq!(race.roll.members().without(seat(6)), seats("345"));
    assert!(race.roll.members().contains(seat(6)));
}

#[test]
fn a_replay_of_version_5_times_windows_as_that_did() {
    let is_kept = |protocol, all, accusers, leavers| {
        let (all, rules) = (seats(all), Rules { protocol, ..RULES });
        let mut race = Race { roll: Roll::new(all, all.without(seat(0))), ..Race::full() };
        race.say(accusers, |mark| (mark.expired, mark.unheard) = (seats("0"), seats("0")));
        race.say(leavers, stance(Stance::Leaving));
        for _ in 0..=MOST_DROPS {
            let cells = PerSeat::from_fn(|it| race.roll.term(it).map(|_| race.cells[it]));
            race.roll.step(&cells, rules, &mut race.decisions);
        }
        race.roll.members().contains(seat(0))
    };
    assert_eq!([5, 6].map(|it| is_kept(it, "01234", "123", "")), [true, false]);
    assert_eq!([5, 6].map(|it| is_kept(it, "0123456", "123", "123")), [false, true]);
}

#[test]
fn no_minority_that_leaves_removes_anybody_with_its_last_marks() {
    let mut removed = Vec::new();
    for (n, is_missed) in (4..=12).flat_map(|n| [(n, false), (n, true)]) {
        let (all, liars) = (Seats::first(n), Seats::first(minority(n)));
        let victim = all - Seats::first(n - 1);
        let mut race = Race { roll: Roll::new(all, all - victim), ..Race::full() };
        race.run_to(0);
        for liar in liars {
            let mark = &mut race.cells[liar].mark;
            (mark.stance, mark.expired) = (Stance::Leaving, victim);
            mark.unheard = victim.filter(|_| is_missed);
        }
        if race.run(MOST_DROPS + 1).roll.members() != all - liars {
            removed.push((n, race.decided().pop()));
        }
    }
    assert_eq!(removed, []);
}

#[test]
fn a_seat_that_is_back_is_driven_only_from_an_input_of_its_player() {
    for (mut race, out) in [(Race::of("0123456"), FIRST_FRAME), (Race::full(), Frame(1))] {
        race.roll.amend(Amendment::Strike(seats("7")), &mut race.decisions);
        let said =
            |race: &Race| (race.roll.undriven_since(seat(7)), race.roll.forfeits_from(seat(7)));
        assert_eq!(said(race.run(5)), (Some(out), Some(out)));
        race.say("0123456", ready(7, 0)).drop("7", 10);
        assert!(race.roll.played().contains(seat(7)));
        assert_eq!(said(&race), (Some(out), Some(out)));
        let mut leaver = Race { roll: race.roll.clone(), decisions: Vec::new(), ..race };
        assert_eq!(said(leaver.say("7", stance(Stance::Leaving)).run(2)), (Some(out), None));
        assert_eq!(said(race.run(1)), (None, None));
    }
}

#[test]
fn a_seat_whose_inputs_are_dropped_is_undriven_from_the_first_though_it_forfeits_only_from_when_it_is_out()
 {
    let said = |race: &Race| (race.roll.undriven_since(seat(7)), race.roll.forfeits_from(seat(7)));
    let mut race = Race::full();
    let first = race.run(5).roll.frame() + 1;
    assert_eq!(said(race.drop("7", 10)), (Some(first), Some(first + 10)));
    assert_eq!(said(race.run(1)), (None, None));
    let mut dead = Race::full();
    dead.run(5).drop("7", MOST_DROPS).run(5);
    assert_eq!(said(&dead), (Some(first), Some(first + MOST_DROPS)));
}

#[test]
fn up_to_version_6_a_return_needs_no_input_and_no_juror_is_left_out_or_outvoted() {
    let said = |protocol| {
        let roll = Roll::new(Seats::USUAL, seats("0123456")).under(Rules { protocol, ..RULES });
        let mut race = Race { roll, ..Race::full() };
        race.say("0123456", ready(7, 0)).say("1", |it| it.extra_delay = 1).drop("7", 10);
        let roll = race.roll;
        (roll.forfeits_from(seat(7)), roll.jury(seat(7)), roll.outvoted(seat(7)))
    };
    assert_eq!(said(6), (None, seats("0123456"), 0));
    assert_eq!(said(7), (Some(FIRST_FRAME), seats("023456"), 1));
}
