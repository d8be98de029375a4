//! The timeline: the settled state, and the few guessed frames shown beyond it.
//!
//! Nothing that is shown is simulated from an older state, so a deeper rollback can't be written.

use std::collections::VecDeque;

use super::Correction;
use super::camera::Camera;
use super::effects::{Effect, Effects};
use crate::protocol::FrameInputs;
use crate::{Event, Frame, Game, Input, Seats};

/// How far one call may go.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The frame that the screen wants.
    pub target: Frame,
    /// The last frame whose real inputs may be settled.
    pub frontier: Frame,
    /// Whose inputs were dropped in the next frame to settle.
    pub dropped: Seats,
    /// The game is not told of what is settled.
    pub muted: bool,
}

/// What one unit of work did.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Progress {
    Settled,
    Guessed,
    /// Nothing can be done within the limits.
    Idle,
    /// There is more to do, and no budget left.
    Spent,
}

pub struct Timeline<G: Game> {
    seats: usize,
    max_guesses: usize,
    settled: Frame,
    state: G::State,
    /// The state before the settled one, only to be drawn.
    previous: G::State,
    /// The settled state ends the race.
    over: bool,
    guesses: VecDeque<(FrameInputs, G::State)>,
    /// States to copy into, since a big game's are costly to allocate.
    spare: Vec<G::State>,
    rollbacks: (u64, u64),
    /// The head from before a load that took it back, only to be drawn.
    still: Option<(Frame, G::State)>,
    camera: Camera,
    effects: Effects,
    undone: Option<Undone<G::State>>,
    /// A state has changed since the effects were last looked for.
    has_changed: bool,
}

/// The newest guess that a rollback has taken back.
struct Undone<State> {
    frame: Frame,
    was: State,
    /// Its new state, if that is no longer in the timeline.
    is: Option<State>,
}

impl<G: Game> Timeline<G> {
    pub fn new(state: G::State, seats: usize, max_rollback: u8) -> Self {
        Timeline {
            seats,
            max_guesses: max_rollback.into(),
            settled: Frame::START,
            previous: state.clone(),
            state,
            over: false,
            guesses: VecDeque::new(),
            spare: Vec::new(),
            rollbacks: (0, 0),
            still: None,
            camera: Camera::default(),
            effects: Effects::new(),
            undone: None,
            has_changed: false,
        }
    }

    pub fn settled(&self) -> Frame {
        self.settled
    }

    pub fn settled_state(&self) -> &G::State {
        &self.state
    }

    pub fn is_over(&self) -> bool {
        self.over
    }

    /// The newest frame simulated, settled or not.
    pub fn head(&self) -> Frame {
        self.settled + self.guesses.len() as i32
    }

    pub fn head_state(&self) -> &G::State {
        self.guesses.back().map_or(&self.state, |(_, state)| state)
    }

    /// The state before the head.
    fn previous_state(&self) -> &G::State {
        let guessed = self.guesses.iter().map(|(_, state)| state);
        guessed.rev().chain([&self.state]).nth(1).unwrap_or(&self.previous)
    }

    /// The frame to draw, its state, and the state before. They stand still while frames that were shown are played again.
    pub fn picture(&self) -> (Frame, &G::State, &G::State) {
        match &self.still {
            Some((frame, state)) if *frame > self.head() && !self.over => (*frame, state, state),
            _ => (self.head(), self.head_state(), self.previous_state()),
        }
    }

    pub fn effects(&self) -> &[Effect] {
        self.effects.news()
    }

    /// The last rollback, once its frames have been simulated again. One behind a still [picture](Self::picture) changed nothing that was drawn.
    pub fn correction(&self) -> Option<Correction<'_, G::State>> {
        self.redone().filter(|it| self.still.as_ref().is_none_or(|still| still.0 <= it.frame))
    }

    fn redone(&self) -> Option<Correction<'_, G::State>> {
        let Undone { frame, was, is } = self.undone.as_ref()?;
        let guessed = self.guesses.iter().map(|(_, state)| state);
        let mut kept = [&self.previous, &self.state].into_iter().chain(guessed);
        let is = is.as_ref().or_else(|| kept.nth((*frame - self.settled + 1).try_into().ok()?))?;
        Some(Correction { frame: *frame, was, is })
    }

    /// Forgets what the last view has told.
    pub fn begin_tick(&mut self) {
        self.effects.handle_tick();
        if self.redone().is_some() {
            self.spare.extend(self.undone.take().map(|it| it.was));
        }
    }

    /// Looks for effects in the guesses. If it `is_last` that the game will hear of, none stays open.
    pub fn end_tick(&mut self, game: &G, is_last: bool) {
        if is_last || self.over {
            self.effects.handle_head(Frame::NEVER);
        } else if std::mem::take(&mut self.has_changed) {
            for ((_, state), ahead) in self.guesses.iter().zip(1..) {
                self.effects.handle_frame(game, self.settled + ahead, state, false);
            }
            self.effects.handle_head(self.head());
        }
    }

    pub fn camera(&mut self) -> &mut Camera {
        &mut self.camera
    }

    /// Shows the camera the settled state.
    pub fn film(&mut self, game: &G) {
        self.camera.handle_state(game, self.settled, &self.state);
    }

    /// Gives up everything for a certified state.
    pub fn load(&mut self, game: &G, frame: Frame, state: G::State) {
        let (shown, its_state, _) = self.picture();
        self.still = (shown > frame).then(|| (shown, its_state.clone()));
        self.over = game.ranking(&state).is_some();
        self.previous.clone_from(&state);
        (self.settled, self.state) = (frame, state);
        (self.undone, self.has_changed) = (None, true);
        self.guesses.clear();
    }

    /// Takes back every guess from the first whose inputs have turned out otherwise. Says how many.
    pub fn roll_back(&mut self, inputs: impl Fn(Frame) -> FrameInputs) -> usize {
        let before = self.guesses.len();
        assert!(before <= self.max_guesses, "no rollback is deeper than the settings allow");
        let mut guessed = self.guesses.iter().zip(1..);
        if let Some(wrong) = guessed.position(|((used, _), n)| *used != inputs(self.settled + n)) {
            if self.undone.is_none() {
                let frame = self.head();
                self.undone =
                    self.guesses.pop_back().map(|(_, was)| Undone { frame, was, is: None });
            }
            self.spare.extend(self.guesses.drain(wrong..).map(|(_, state)| state));
        }
        let undone = before - self.guesses.len();
        self.rollbacks.0 += u64::from(undone > 0);
        self.rollbacks.1 += undone as u64;
        undone
    }

    /// How many there have been, and of how many frames in all.
    pub fn rollbacks(&self) -> (u64, u64) {
        self.rollbacks
    }

    /// Settles or guesses one frame. Each call to the game's physics is taken from `budget`.
    pub fn advance(
        &mut self,
        game: &mut G,
        limits: Limits,
        inputs: impl Fn(Frame) -> FrameInputs,
        budget: &mut u32,
    ) -> Progress {
        let settling = self.settled < limits.frontier.min(limits.target.max(self.head()));
        let guessing = self.head() < limits.target && self.guesses.len() < self.max_guesses;
        if self.over || !(settling || guessing && game.ranking(self.head_state()).is_none()) {
            return Progress::Idle;
        }
        if !settling || self.guesses.is_empty() {
            let Some(left) = budget.checked_sub(1) else { return Progress::Spent };
            *budget = left;
        }
        self.has_changed = true;
        if settling {
            self.settle(game, inputs(self.settled + 1), limits);
            Progress::Settled
        } else {
            self.guess(game, inputs(self.head() + 1));
            Progress::Guessed
        }
    }

    fn settle(&mut self, game: &mut G, inputs: FrameInputs, Limits { dropped, muted, .. }: Limits) {
        if let Some(undone) = self.undone.as_mut().filter(|it| it.frame == self.settled - 1) {
            undone.is = Some(self.previous.clone());
        }
        self.settled = self.settled + 1;
        let typed = &typed::<G>(&inputs)[..self.seats];
        match self.guesses.pop_front() {
            Some((_, state)) => {
                let before = std::mem::replace(&mut self.state, state);
                self.spare.push(std::mem::replace(&mut self.previous, before));
            }
            None => {
                self.previous.clone_from(&self.state);
                game.step(&mut self.state, self.settled, typed);
            }
        }
        if !dropped.is_empty() && !muted {
            game.notice(Event::Dropped { frame: self.settled, seats: dropped });
        }
        if !muted {
            game.settled(self.settled, typed, &self.state);
            self.effects.handle_frame(game, self.settled, &self.state, true);
        }
        self.over = game.ranking(&self.state).is_some();
        if self.over {
            self.guesses.clear();
        }
    }

    fn guess(&mut self, game: &mut G, inputs: FrameInputs) {
        let mut state = match self.spare.pop() {
            Some(mut state) => {
                state.clone_from(self.head_state());
                state
            }
            None => self.head_state().clone(),
        };
        game.step(&mut state, self.head() + 1, &typed::<G>(&inputs)[..self.seats]);
        self.guesses.push_back((inputs, state));
    }
}

pub fn typed<G: Game>(inputs: &FrameInputs) -> [Option<G::Input>; crate::MAX_SEATS] {
    inputs.0.map(|bits| bits.map(G::Input::from_bits))
}

#[cfg(test)]
mod tests;
