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
