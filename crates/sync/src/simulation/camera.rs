//! Saves states between two checkpoints, as many as a budget allows. See `journal/desyncs.md`.

use crate::{Footage, Frame, Game};

/// The bytes for each interval of every race.
pub const ROUTINE: usize = 1 << 20;
/// The bytes for frames that are played again because they may have gone wrong.
pub const CLOSE: usize = 32 << 20;

#[derive(Default)]
pub struct Camera {
    footage: Footage,
    budget: usize,
    /// Frames between two states. `None` if they are too big for any.
    stride: Option<i32>,
    /// A game that is given an empty list at checkpoints may count on that.
    saved: Vec<u8>,
}

impl Camera {
    /// Gives up its footage, and begins that of the `frames` after this saved state.
    pub fn cut(&mut self, (frame, state): (Frame, &[u8]), frames: usize, budget: usize) -> Footage {
        let room = (budget / state.len().max(1)).saturating_sub(1).min(frames);
        self.stride = (room > 1).then(|| frames.div_ceil(room) as i32);
        self.budget = budget;
        let footage = self.footage.take();
        if self.stride.is_some() {
            self.footage.push(frame, state);
        }
        footage
    }

    pub fn handle_state<G: Game>(&mut self, game: &G, frame: Frame, state: &G::State) {
        // A state may have grown since the stride was chosen.
        if self.stride.is_some_and(|it| frame.0 % it == 0) && self.footage.size() < 2 * self.budget
        {
            self.saved.clear();
            game.save(state, &mut self.saved);
            self.footage.push(frame, &self.saved);
        }
    }

    pub fn into_footage(self) -> Footage {
        self.footage
    }
}
