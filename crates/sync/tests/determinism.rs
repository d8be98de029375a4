//! The determinism test finds each classic mistake, at the frame where it first matters.

use std::cell::Cell;
use std::rc::Rc;

use skidline_sync::{Detour, Frame, Game, Nondeterminism, Seat, check_determinism};

/// The frame from which each mistake has an effect.
const STRIKES: Frame = Frame(17);
const LAST: Frame = Frame(40);

#[derive(Clone, Copy, PartialEq)]
enum Mistake {
    None,
    UnseededStart,
    DiceOutsideState,
    RemembersLastInput,
    SharedBetweenCopies,
    UnsavedField,
    UnsavedWinner,
    UnsavedCauseOfAnEffect,
    RefusesOwnSave,
}

struct Sum {
    mistake: Mistake,
    outside: u8,
}

#[derive(Clone, Default)]
struct State {
    frames: u8,
    sum: u8,
    unsaved: u8,
    shared: Rc<Cell<u8>>,
}

impl Game for Sum {
    type State = State;
    type Input = u8;

    fn start(&mut self) -> State {
        self.outside += u8::from(self.mistake == Mistake::UnseededStart);
        State { sum: self.outside, ..State::default() }
    }

    fn step(&mut self, state: &mut State, frame: Frame, inputs: &[Option<u8>]) {
        assert!(frame == Frame(state.frames.into()) && frame <= LAST && inputs.len() == 2);
        let input = inputs[0].unwrap();
        let stray = match self.mistake {
            _ if frame < STRIKES => 0,
            Mistake::DiceOutsideState => {
                self.outside += 1;
                self.outside
            }
            Mistake::RemembersLastInput => std::mem::replace(&mut self.outside, input),
            Mistake::SharedBetweenCopies => state.shared.replace(input),
            Mistake::UnsavedField => state.unsaved,
            _ => 0,
        };
        (state.frames, state.unsaved) = (state.frames + 1, state.unsaved + 1);
        state.sum = state.sum.wrapping_add(input).wrapping_add(stray);
    }

    fn save(&self, state: &State, out: &mut Vec<u8>) {
        out.extend([state.frames, state.sum]);
    }

    fn load(&self, bytes: &[u8]) -> Option<State> {
        let refuses = self.mistake == Mistake::RefusesOwnSave && STRIKES < Frame(bytes[0].into());
        (!refuses).then(|| State { frames: bytes[0], sum: bytes[1], ..State::default() })
    }

    fn effects(&self, state: &State, effects: &mut Vec<u64>) {
        let is_due =
            self.mistake == Mistake::UnsavedCauseOfAnEffect && STRIKES < Frame(state.frames.into());
        effects.extend(is_due.then_some(u64::from(state.unsaved)));
    }

    fn ranking(&self, state: &State) -> Option<Vec<Seat>> {
        let upset = self.mistake == Mistake::UnsavedWinner && state.unsaved > 1;
        let order = if upset { [1, 0] } else { [0, 1] };
        (LAST < Frame(state.frames.into()))
            .then(|| order.into_iter().filter_map(Seat::new).collect())
    }
}

fn check(mistake: Mistake, frames: u32) -> Result<Frame, Nondeterminism> {
    let input = |frame: Frame, seat: Seat| (seat.index() == 0).then_some(frame.0 as u8);
    check_determinism(&mut Sum { mistake, outside: 0 }, 2, frames, input)
}

#[test]
fn a_sound_game_passes_to_its_end_or_to_the_limit() {
    assert_eq!(check(Mistake::None, 1000), Ok(LAST));
    assert_eq!(check(Mistake::None, 10), Ok(Frame(9)));
}

#[test]
fn each_mistake_is_found_at_its_first_frame() {
    for (mistake, frame, detour) in [
        (Mistake::UnseededStart, Frame::START, Detour::Start),
        (Mistake::DiceOutsideState, STRIKES, Detour::Rollback),
        (Mistake::RemembersLastInput, STRIKES, Detour::Rollback),
        (Mistake::SharedBetweenCopies, STRIKES, Detour::Rollback),
        (Mistake::UnsavedField, STRIKES, Detour::Reload),
        (Mistake::UnsavedWinner, LAST, Detour::Reload),
        (Mistake::UnsavedCauseOfAnEffect, STRIKES, Detour::Reload),
        (Mistake::RefusesOwnSave, STRIKES, Detour::Reload),
    ] {
        let found = check(mistake, 1000).unwrap_err();
        assert_eq!((found.frame, found.detour), (frame, detour), "{found}");
    }
}

#[test]
fn the_report_has_both_states_and_says_where_they_part() {
    let found = check(Mistake::UnsavedField, 1000).unwrap_err();
    assert_eq!((&found.expected[..], &found.found[..]), (&[18, 170][..], &[18, 153][..]));
    let said = "frame 17 differs after saving and loading, from byte 1: [aa] became [99]";
    assert_eq!(found.to_string(), said);
}

/// Its standings, or else its details, go by how often it has been stepped, which is not in its state.
struct Forgetful {
    steps: u8,
    in_standings: bool,
}

impl Game for Forgetful {
    type State = u8;
    type Input = bool;

    fn start(&mut self) -> u8 {
        0
    }
    fn step(&mut self, frames: &mut u8, _: Frame, _: &[Option<bool>]) {
        (*frames, self.steps) = (*frames + 1, self.steps + 1);
    }
    fn save(&self, frames: &u8, out: &mut Vec<u8>) {
        out.push(*frames);
    }
    fn load(&self, bytes: &[u8]) -> Option<u8> {
        bytes.first().copied()
    }
    fn ranking(&self, frames: &u8) -> Option<Vec<Seat>> {
        (*frames >= 3).then(|| skidline_sync::Seats::first(2).iter().collect())
    }
    fn standings(&self, _: &u8) -> Vec<Seat> {
        let leader = usize::from(self.in_standings && self.steps % 2 == 1);
        [leader, 1 - leader].into_iter().filter_map(Seat::new).collect()
    }
    fn details(&self, _: &u8) -> skidline_sync::Details {
        let payload = vec![if self.in_standings { 0 } else { self.steps }];
        skidline_sync::Details { payload, ..Default::default() }
    }
}

#[test]
fn standings_and_details_are_compared_too() {
    for in_standings in [true, false] {
        let game = &mut Forgetful { steps: 0, in_standings };
        assert!(check_determinism(game, 2, 10, |_, _| Some(false)).is_err(), "{in_standings}");
    }
}
