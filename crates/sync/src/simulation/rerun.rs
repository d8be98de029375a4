//! A rerun: settled frames simulated again on a state of their own, to see whether the same comes of them.
//!
//! That state is never shown or settled, so a game that was right loses nothing but time.

use std::vec::IntoIter;

use super::camera::{CLOSE, Camera};
use super::timeline::typed;
use crate::base::game::saved;
use crate::protocol::FrameInputs;
use crate::protocol::snapshot::Snapshot;
use crate::{Footage, Frame, Game, Hash};

pub struct Rerun<G: Game> {
    frame: Frame,
    state: G::State,
    inputs: IntoIter<FrameInputs>,
    camera: Camera,
}

impl<G: Game> Rerun<G> {
    /// `inputs` are those of the frames after `from`. There is none if the game can't read its state.
    pub fn new(game: &G, from: &Snapshot, inputs: Vec<FrameInputs>) -> Option<Self> {
        let (frame, state) = (from.checkpoint.frame, game.load(from.saved())?);
        let mut camera = Camera::default();
        camera.cut((frame, from.saved()), inputs.len(), CLOSE);
        Some(Rerun { frame, state, inputs: inputs.into_iter(), camera })
    }

    pub fn into_footage(self) -> Footage {
        self.camera.into_footage()
    }

    /// Simulates up to `budget` frames. Once it is through, gives the last and the hash of its state, or no hash if
    /// the race has ended sooner this time.
    pub fn advance(
        &mut self,
        game: &mut G,
        seats: usize,
        budget: u32,
    ) -> Option<(Frame, Option<Hash>)> {
        let last = self.frame + self.inputs.len() as i32;
        for inputs in self.inputs.by_ref().take(budget as usize) {
            if game.ranking(&self.state).is_some() {
                return Some((last, None));
            }
            self.frame = self.frame + 1;
            game.step_aside(&mut self.state, self.frame, &typed::<G>(&inputs)[..seats]);
            if self.frame < last {
                self.camera.handle_state(game, self.frame, &self.state);
            }
        }
        (self.frame == last).then(|| (last, Some(Hash::of(&saved(game, &self.state)))))
    }
}
