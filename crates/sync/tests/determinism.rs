//! The determinism test finds each classic mistake, at the frame where it first matters.

use std::cell::Cell;
use std::rc::Rc;

use skidline_sync::{Detour, Frame, Game, Nondeterminism, PacedCheck, Seat, check_determinism};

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
    let at_once = check_determinism(&mut Sum { mistake, outside: 0 }, 2, frames, input);
    let mut paced = PacedCheck::new(Sum { mistake, outside: 0 }, 2, frames, input);
    assert_eq!(std::iter::repeat_with(|| paced.poll()).flatten().next(), Some(at_once.clone()));
    at_once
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

/// An engine that learns where a body is only in a frame of its own.
#[derive(Default)]
struct Engine {
    told: Cell<i32>,
    known: Cell<i32>,
}

/// It moves its body in every frame, and in one of them asks the engine where that is.
struct Asker(Rc<Engine>, Option<Frame>);

impl Game for Asker {
    type State = i32;
    type Input = bool;

    fn start(&mut self) -> i32 {
        0
    }
    fn step(&mut self, at: &mut i32, frame: Frame, _: &[Option<bool>]) {
        *at += 1 + if self.1 == Some(frame) { self.0.known.get() } else { 0 };
        self.0.told.set(*at);
    }
    fn save(&self, at: &i32, out: &mut Vec<u8>) {
        out.extend(at.to_le_bytes());
    }
    fn load(&self, bytes: &[u8]) -> Option<i32> {
        bytes.try_into().ok().map(i32::from_le_bytes)
    }
    fn describe(&self, at: &i32, fields: &mut skidline_sync::Fields) {
        fields.add("at", at);
    }
    fn ranking(&self, _: &i32) -> Option<Vec<Seat>> {
        None
    }
}

/// Also gives how many frames of the engine's it took.
fn check_in_engine(asks_in: Option<Frame>) -> (Result<Frame, Nondeterminism>, usize) {
    let (engine, input) = (Rc::<Engine>::default(), |_, _| Some(false));
    let at_once = check_determinism(&mut Asker(engine.clone(), asks_in), 2, 200, input);
    assert_eq!(at_once, Ok(Frame(199)));
    let mut check = PacedCheck::new(Asker(engine.clone(), asks_in), 2, 200, input);
    let mut polls = 1;
    while check.poll().is_none() {
        engine.known.set(engine.told.get());
        polls += 1;
    }
    (check.poll().unwrap(), polls)
}

#[test]
fn only_the_paced_check_finds_what_an_engine_puts_off_in_whichever_frame() {
    for frame in (0..200).map(Frame) {
        let found = check_in_engine(Some(frame)).0.unwrap_err();
        assert_eq!((found.frame, found.detour), (frame, Detour::Pause));
    }
    let said = check_in_engine(Some(Frame(70))).0.unwrap_err().to_string();
    assert_eq!(said, "frame 70 differs after a frame of the engine's own: at is 141, not 71");
}

#[test]
fn a_sound_game_takes_one_poll_and_then_one_for_each_frame() {
    assert_eq!(check_in_engine(None), (Ok(Frame(199)), 201));
}
