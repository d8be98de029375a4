//! Verdicts, and the history that a peer makes of the streams that it holds.

use std::collections::BTreeMap;

use super::*;
use crate::fixture::Dice;
use crate::protocol::mark::Deadlines;
use crate::protocol::roll::history::History;
use crate::protocol::roll::verdict::{Evidence, Waiting};

/// Every seat's first term. Unless a mark is changed, it judges two frames back and had everything.
#[derive(Clone)]
struct Streams {
    held: PerSeat<i32>,
    changed: BTreeMap<(Seat, i32), Cell>,
    usual: Cell,
    amendments: Vec<(Frame, Amendment)>,
    me: Option<Seat>,
}

impl Evidence for Streams {
    fn cell(&self, seat: Seat, term: Term, Frame(at): Frame) -> Option<&Cell> {
        let is_held = term > 0 || at <= self.held[seat];
        is_held.then(|| self.changed.get(&(seat, at)).unwrap_or(&self.usual))
    }
    fn amendments(&self) -> &[(Frame, Amendment)] {
        &self.amendments
    }
    fn own(&self) -> Option<(Seat, Term)> {
        self.me.map(|me| (me, 0))
    }
}

impl Streams {
    fn up_to(frame: i32) -> Streams {
        let (changed, usual, amendments, me) = Default::default();
        Streams { held: PerSeat([frame; _]), changed, usual, amendments, me }
    }

    fn hold(mut self, of: &str, frame: i32) -> Streams {
        seats(of).iter().for_each(|seat| self.held[seat] = frame);
        self
    }

    fn strike(mut self, of: &str, after: i32) -> Streams {
        self.amendments.push((Frame(after), Amendment::Strike(seats(of))));
        self
    }

    fn resume(mut self, of: usize, after: i32) -> Streams {
        self.amendments.push((Frame(after), Amendment::Resume(vec![(seat(of), 1)].into())));
        self
    }

    fn seen_by(self, me: usize) -> Streams {
        Streams { me: Some(seat(me)), ..self }
    }

    fn mark(mut self, by: &str, at: i32, change: impl Fn(&mut Mark)) -> Streams {
        seats(by).iter().for_each(|by| change(&mut self.changed.entry((by, at)).or_default().mark));
        self
    }

    /// These jurors lacked the input of seat 7 for frame 10.
    fn lacked_by(self, jurors: &str) -> Streams {
        self.mark(jurors, 12, |mark| mark.lacked = seats("7"))
    }

    fn history(&self, limit: i32) -> History {
        let mut history = History::new(RULES, Roll::new(Seats::USUAL, Seats::USUAL));
        history.advance(self, Frame(limit));
        history
    }

    /// Whose inputs are dropped in frame 10, once that is decided.
    fn dropped(&self) -> Option<Seats> {
        self.history(10).at(Frame(10)).map(Roll::dropped)
    }
}

const COUNTS: Option<Seats> = Some(Seats::NONE);

#[test]
fn an_input_is_dropped_only_if_all_jurors_but_one_lacked_it_and_then_even_where_it_is_held() {
    for held in [9, 99] {
        assert_eq!(
            Streams::up_to(12).hold("7", held).lacked_by("0123456").dropped(),
            Some(seats("7"))
        );
    }
    let dropped = |jurors| Streams::up_to(12).lacked_by(jurors).dropped();
    assert_eq!(["012345", "01234"].map(dropped), [Some(seats("7")), COUNTS]);
    assert_eq!(Streams::up_to(12).hold("6", 11).lacked_by("012345").dropped(), Some(seats("7")));
}

#[test]
fn nobody_is_outvoted_on_a_jury_that_is_no_more_than_a_quorum() {
    let dropped = |jurors| Streams::up_to(12).strike("56", 5).lacked_by(jurors).dropped();
    assert_eq!(["01234", "0123"].map(dropped), [Some(seats("7")), COUNTS]);
}

#[test]
fn every_input_counts_in_a_frame_that_a_strike_has_kept() {
    let dropped = |kept| {
        let mut streams = Streams::up_to(12).lacked_by("0123456");
        streams.amendments.push((Frame(11), Amendment::Keep(kept)));
        streams.dropped()
    };
    assert_eq!([1, 2].map(dropped), [Some(seats("7")), COUNTS]);
}

#[test]
fn the_worst_line_is_off_the_jury_while_a_quorum_remain_and_one_to_outvote() {
    let jury = |(delayed, worse)| {
        let streams = Streams::up_to(12).mark(delayed, 9, |mark| mark.extra_delay = 1);
        streams.mark(worse, 9, |mark| mark.extra_delay = 2).history(9).roll().jury(seat(7))
    };
    assert_eq!(
        [("", ""), ("3", "7"), ("146", ""), ("14", "6")].map(jury),
        ["0123456", "012456", "023456", "012345"].map(seats)
    );
    let dropped = Streams::up_to(30).lacked_by("0123456");
    let judges = |frame| dropped.history(frame).roll().jury(seat(0)).contains(seat(7));
    assert_eq!([13, 14].map(judges), [false, true], "it has to make up for a drop");
}

#[test]
fn a_frame_waits_for_an_input_that_a_juror_had_and_for_a_juror_that_has_yet_to_say() {
    let waiting = |streams: Streams| streams.lacked_by("01234").history(10).waiting();
    let for_7 = |streams| Waiting { inputs: seats("7"), streams: seats(streams) };
    assert_eq!(waiting(Streams::up_to(12).hold("7", 9)), for_7("7"));
    assert_eq!(waiting(Streams::up_to(12).hold("6", 11)), for_7("6"));
    assert_eq!(waiting(Streams::up_to(12).hold("6", 11).hold("7", 9)), for_7("67"));
}

#[test]
fn a_juror_settles_what_it_holds_on_one_more_verdict_unless_it_has_said_that_it_lacked_it() {
    let streams = Streams::up_to(10).hold("123", 12).lacked_by("12");
    assert_eq!((streams.dropped(), streams.clone().seen_by(0).dropped()), (None, COUNTS));
    assert_eq!(streams.hold("0", 12).lacked_by("0").seen_by(0).dropped(), None);
}

#[test]
fn the_verdict_is_that_of_the_first_mark_which_judges_so_far() {
    let dropped = |lacked_at| {
        let longer = |mark: &mut Mark| mark.deadlines.set(seat(7), Deadlines::LONGEST);
        let streams = (12..20).fold(Streams::up_to(30), |it, at| it.mark("6", at, longer));
        streams.lacked_by("01234").mark("6", lacked_at, |mark| mark.lacked = seats("7")).dropped()
    };
    assert_eq!([12, 20, 21].map(dropped), [COUNTS, Some(seats("7")), COUNTS]);
}

#[test]
fn a_seat_whose_last_input_was_dropped_is_no_juror() {
    let streams =
        Streams::up_to(12).hold("6", 8).mark("0123457", 11, |mark| mark.lacked = seats("6"));
    let streams = streams.mark("0123457", 12, |mark| mark.lacked = seats("67"));
    assert_eq!(streams.dropped(), Some(seats("67")));
}

#[test]
fn an_owner_waits_for_a_juror_to_sign_that_it_had_its_input() {
    let streams = Streams::up_to(11).seen_by(7);
    assert_eq!(streams.dropped(), None);
    let had = streams.hold("0123456", 12);
    assert_eq!(had.dropped(), Some(Seats::NONE));
    assert_eq!(had.lacked_by("0123456").dropped(), Some(seats("7")));
}

#[test]
fn a_missing_input_is_guessed_to_be_the_newest_that_is_held() {
    let mut streams = Streams::up_to(12).hold("7", 13);
    streams.changed.entry((seat(7), 13)).or_default().value = 5;
    let guess = |frame| streams.history(99).inputs(Frame(frame), &streams)[seat(7)];
    assert_eq!([10, 12, 13, 15].map(guess), [0, 0, 5, 5].map(Some));
}

#[test]
fn a_saved_history_goes_on_as_the_original_does_even_from_a_standstill() {
    let halted = Streams::up_to(99).strike("4567", 40);
    assert_eq!(halted.history(90).frame(), Frame(40));
    let streams = halted.resume(7, 40);
    let original = streams.history(90);
    assert_eq!((original.frame(), original.decisions().len()), (Frame(90), 5));
    for frame in [20, 40, 41].map(Frame) {
        let mut loaded = streams.history(0);
        loaded.load(&original.save(frame).unwrap()).unwrap();
        assert_eq!((loaded.frame(), loaded.at(frame - 1)), (frame, None));
        loaded.advance(&streams, Frame(90));
        assert_eq!(loaded.save(Frame(90)), original.save(Frame(90)));
    }
}

#[test]
fn loading_keeps_a_history_that_came_the_same_way_and_replaces_one_that_did_not() {
    let mut history = Streams::up_to(99).history(50);
    assert_eq!(history.load(&[0xff; 99]), None);
    history.load(&history.save(Frame(20)).unwrap());
    assert_eq!(history.frame(), Frame(50));
    history.load(&Streams::up_to(99).lacked_by("0123456").history(50).save(Frame(20)).unwrap());
    assert_eq!(history.frame(), Frame(20));
}

#[test]
fn old_rolls_are_forgotten_but_never_the_newest() {
    let mut history = Streams::up_to(99).history(50);
    let kept = [30, 10, 99].map(|frame| {
        history.forget_before(Frame(frame));
        (0..99).find(|&frame| history.at(Frame(frame)).is_some())
    });
    assert_eq!(kept, [30, 30, 50].map(Some));
}

#[test]
fn onlookers_who_hold_different_parts_of_any_streams_never_decide_a_frame_differently() {
    let mut drops = 0;
    for mut dice in (0..200).map(Dice) {
        let mut streams = Streams::up_to(120);
        for (by, at) in Seats::USUAL.iter().flat_map(|by| (0..120).map(move |at| (by, at))) {
            let mark = &mut streams.changed.entry((by, at)).or_default().mark;
            mark.lacked = Seats::USUAL.filter(|of| dice.below(20) < 2 * of.index() as i32 + 5);
            Seats::USUAL.iter().for_each(|of| mark.deadlines.set(of, dice.below(33)));
        }
        streams = streams.strike(&dice.below(8).to_string(), dice.below(99));
        let (whole, mut history) = (streams.history(80), streams.history(-9));
        streams.held = PerSeat([-5; _]);
        while history.frame() < whole.frame() {
            streams.held[seat(dice.below(8) as usize)] += dice.below(9);
            history.advance(&streams, Frame(80));
            assert_eq!(history.at(history.frame()), whole.at(history.frame()));
        }
        drops += (0..80)
            .filter_map(|at| whole.at(Frame(at)))
            .map(|it| it.dropped().len())
            .sum::<usize>();
    }
    assert!(drops > 1000);
}

#[test]
fn a_juror_that_two_inputs_wait_for_is_waited_for() {
    let lacked = |mark: &mut Mark| mark.lacked = seats("67");
    let streams = Streams::up_to(12).hold("67", 9).hold("5", 11).mark("01234", 12, lacked);
    assert_eq!(
        streams.history(10).waiting(),
        Waiting { inputs: seats("67"), streams: seats("567") }
    );
}

#[test]
fn an_input_that_was_dropped_is_no_guess_at_the_next() {
    let mut streams = Streams::up_to(12).hold("7", 10).lacked_by("0123456");
    streams.changed.entry((seat(7), 10)).or_default().value = 5;
    assert_eq!(streams.history(10).inputs(Frame(11), &streams)[seat(7)], Some(0));
}

#[test]
fn a_snapshot_has_the_decisions_up_to_its_frame_and_no_later_one() {
    let history = Streams::up_to(99).mark("7", 20, stance(Stance::Leaving)).history(60);
    let decisions = |frame| History::read(&history.save(Frame(frame)).unwrap()).unwrap().1.len();
    assert_eq!([49, 50].map(decisions), [0, 1]);
}

#[test]
fn a_strike_undoes_all_that_was_decided_after_its_frame() {
    let undone = |after| {
        let streams = Streams::up_to(99).mark("7", 20, stance(Stance::Leaving));
        let (mut history, streams) = (streams.history(60), streams.strike("7", after));
        let undone = history.handle_strike(Frame(after));
        history.advance(&streams, Frame(70));
        assert_eq!(history, streams.history(70));
        undone.map(|frame| frame.0)
    };
    assert_eq!([5, 59, 60].map(undone), [Some(6), Some(60), None]);
}

#[test]
fn each_ruling_on_one_frame_is_applied_once_and_in_order_whenever_it_comes() {
    let (mut streams, mut history) = (Streams::up_to(10), Streams::up_to(99).history(10));
    let rulings: [fn(Streams) -> Streams; 3] =
        [|it| it.strike("4567", 10), |it| it.resume(7, 10), |it| it.strike("7", 10)];
    for ruling in rulings {
        streams = ruling(streams);
        (0..2).for_each(|_| history.advance(&streams, Frame(99)));
    }
    assert_eq!((history.roll().active(), history.decisions().len()), (seats("0123"), 6));
}

#[test]
fn a_juror_is_sure_of_a_frame_only_once_the_verdicts_on_it_are_signed() {
    let sure = |streams: Streams| streams.history(10).sure(&streams).0;
    let streams = Streams::up_to(10).hold("12", 12).seen_by(0);
    assert_eq!(streams.history(10).frame(), Frame(10));
    assert_eq!([sure(streams.clone()), sure(streams.hold("0", 12))], [8, 10]);
}
