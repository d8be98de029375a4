//! Guessing, rolling back and settling.

use crate::fixture::*;
use crate::protocol::FrameInputs;
use crate::simulation::timeline::{Limits, Progress, Timeline};

/// Inputs of 1 before `change`, and 2 from there on.
fn inputs(change: i32) -> impl Fn(Frame) -> FrameInputs {
    move |frame| PerSeat::usual(|_| Some(if frame.0 < change { 1 } else { 2 }))
}

struct Run(Timeline<Diary>, Diary);

impl Run {
    fn new(frames: usize) -> Run {
        Run(Timeline::new(Vec::new(), 1, 2), Diary::of(frames))
    }

    /// Gives the settled frame, the head and what is left of the budget.
    fn advance(&mut self, target: i32, frontier: i32, change: i32, mut budget: u32) -> [i32; 3] {
        let limits = Limits {
            target: Frame(target),
            frontier: Frame(frontier),
            dropped: Seats::NONE,
            muted: false,
        };
        while let Progress::Settled | Progress::Guessed =
            self.0.advance(&mut self.1, limits, inputs(change), &mut budget)
        {}
        [self.0.settled().0, self.0.head().0, budget as i32]
    }
}

#[test]
fn it_settles_up_to_the_frontier_and_guesses_no_deeper_than_the_rollback() {
    let fresh = |target, frontier, budget| Run::new(99).advance(target, frontier, 99, budget);
    assert_eq!(fresh(9, 3, 9), [3, 5, 3]);
    assert_eq!(fresh(4, 3, 9), [3, 4, 4]);
    assert_eq!(fresh(2, 3, 9), [2, 2, 6]);
    assert_eq!(fresh(9, 3, 2), [1, 1, 0]);
    assert_eq!(fresh(9, 3, 5), [3, 4, 0]);
}

#[test]
fn right_guesses_settle_for_nothing_and_wrong_ones_are_taken_back() {
    let guessed = || {
        let mut run = Run::new(99);
        assert_eq!(run.advance(2, 0, 99, 3), [0, 2, 0]);
        run
    };
    assert_eq!(guessed().advance(0, 9, 99, 0), [2, 2, 0]);
    for (change, undone, state) in [(3, 0, [1, 1, 1]), (2, 1, [1, 1, 2]), (1, 2, [1, 2, 2])] {
        let mut run = guessed();
        assert_eq!(run.0.roll_back(inputs(change)), undone);
        run.advance(2, 0, change, 2);
        assert_eq!((&run.0.settled_state()[..], &run.0.head_state()[..]), (&[1][..], &state[..]));
    }
}

#[test]
fn nothing_is_guessed_or_settled_beyond_the_finish() {
    let mut run = Run::new(3);
    assert_eq!((run.advance(9, 1, 99, 9), run.0.is_over()), ([1, 2, 6], false));
    assert_eq!((run.advance(9, 9, 99, 9), run.0.is_over()), ([2, 2, 9], true));
    run.0.load(&run.1, Frame(0), vec![1]);
    assert_eq!((run.0.is_over(), run.0.head()), (false, Frame(0)));
}

#[test]
fn each_frame_is_settled_with_its_own_inputs() {
    let mut run = Run::new(99);
    run.advance(3, 3, 2, 9);
    assert_eq!(run.0.settled_state(), &[1, 1, 2, 2]);
}

/// Its state is the sum of its inputs and the last of them, which unless 0 is an effect.
struct Horn;

impl crate::Game for Horn {
    type State = [u64; 2];
    type Input = u64;

    fn start(&mut self) -> [u64; 2] {
        [0; 2]
    }

    fn step(&mut self, state: &mut [u64; 2], _: Frame, inputs: &[Option<u64>]) {
        *state = [state[0] + inputs[0].unwrap(), inputs[0].unwrap()];
    }

    fn effects(&self, state: &[u64; 2], effects: &mut Vec<u64>) {
        effects.extend((state[1] > 0).then_some(state[1]));
    }

    fn save(&self, _: &[u64; 2], _: &mut Vec<u8>) {}

    fn load(&self, _: &[u8]) -> Option<[u64; 2]> {
        None
    }

    fn ranking(&self, _: &[u64; 2]) -> Option<Vec<Seat>> {
        None
    }
}

/// Plays a frame for each of the `digits`, of which so many are `settled`. Says each effect as `stage id@frame`.
fn tick(timeline: &mut Timeline<Horn>, digits: &str, settled: i32) -> String {
    let inputs =
        |at: Frame| PerSeat::usual(|_| Some(u64::from(digits.as_bytes()[at.0 as usize] - b'0')));
    let (target, frontier) = (Frame(digits.len() as i32 - 1), Frame(settled - 1));
    let limits = Limits { target, frontier, dropped: Seats::NONE, muted: false };
    timeline.begin_tick();
    timeline.roll_back(inputs);
    while timeline.advance(&mut Horn, limits, inputs, &mut 1) != Progress::Idle {}
    timeline.end_tick(&Horn, false);
    let said = timeline.effects().iter().map(|it| format!("{:?} {}@{}", it.stage, it.id, it.frame));
    Vec::from_iter(said).join(", ")
}

#[test]
fn an_effect_is_predicted_once_and_then_confirmed_or_cancelled() {
    let timeline = &mut Timeline::new([0; 2], 1, 8);
    assert_eq!(tick(timeline, "102", 1), "Predicted 1@0, Confirmed 1@0, Predicted 2@2");
    assert_eq!(tick(timeline, "102", 1), "");
    assert_eq!(tick(timeline, "10023", 1), "Predicted 3@4", "one that moves is not started again");
    assert_eq!(tick(timeline, "100202", 2), "Predicted 2@5, Cancelled 3@4");
    assert_eq!(tick(timeline, "100202", 4), "Confirmed 2@2");
    timeline.begin_tick();
    timeline.end_tick(&Horn, true);
    let cancelled = crate::Effect { id: 2, frame: Frame(5), stage: crate::Stage::Cancelled };
    assert_eq!(timeline.effects(), [cancelled]);
}

#[test]
fn a_load_repeats_no_effect_and_leaves_none_open() {
    let timeline = &mut Timeline::new([0; 2], 1, 8);
    tick(timeline, "0102", 3);
    timeline.load(&Horn, Frame::START, [0; 2]);
    assert_eq!(tick(timeline, "01", 2), "");
    assert_eq!(tick(timeline, "01023", 4), "Confirmed 2@3, Predicted 3@4");
    timeline.load(&Horn, Frame(6), [0; 2]);
    assert_eq!(tick(timeline, "0102300", 7), "Cancelled 3@4");
}

#[test]
fn a_correction_has_the_last_shown_frame_twice_and_is_told_once() {
    for (digits, settled) in [("150", 1), ("1501", 2), ("1501", 4), ("1501111", 7)] {
        let timeline = &mut Timeline::new([0; 2], 1, 8);
        tick(timeline, "111", 1);
        assert!(timeline.correction().is_none());
        tick(timeline, digits, settled);
        let correction = timeline.correction().unwrap();
        assert_eq!((correction.frame, correction.was[0], correction.is[0]), (Frame(2), 3, 6));
        tick(timeline, digits, settled);
        assert!(timeline.correction().is_none());
    }
}

#[test]
fn a_rollback_behind_a_still_picture_is_no_correction() {
    let timeline = &mut Timeline::new([0; 2], 1, 8);
    tick(timeline, "111111", 5);
    timeline.load(&Horn, Frame::START, [0; 2]);
    tick(timeline, "111", 1);
    tick(timeline, "1151", 1);
    assert_eq!((timeline.picture().0, timeline.picture().1[0]), (Frame(5), 6));
    assert!(timeline.correction().is_none());
    tick(timeline, "1151111", 3);
    tick(timeline, "1151112", 3);
    assert_eq!(timeline.correction().map(|it| it.frame), Some(Frame(6)));
}
