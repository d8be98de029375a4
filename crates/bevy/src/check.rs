//! The paced check of determinism, as a resource.

use bevy_ecs::prelude::*;
use skidline_sync::{Frame, Nondeterminism, PacedCheck, Seat};

use crate::snapshot::Shown;
use crate::{RollbackGame, RollbackInput};

type Inputs<I> = Box<dyn FnMut(Frame, Seat) -> Option<I> + Send + Sync>;

/// Insert it in place of a [`Session`](crate::Session), to check the game with the app's own updates between its steps.
///
/// The app's world is shown each state, as in a race. So it finds a rollback system that reads what the app's systems write,
/// as through a static or a shared constant, and all that `check_determinism` finds.
#[derive(Resource)]
pub struct DeterminismCheck<I: RollbackInput> {
    check: PacedCheck<RollbackGame<I>, Inputs<I>>,
    verdict: Option<Result<Frame, Nondeterminism>>,
}

impl<I: RollbackInput> DeterminismCheck<I> {
    /// The arguments are those of `check_determinism`. It takes about as many updates as it has `frames`.
    pub fn new(
        game: RollbackGame<I>,
        seats: usize,
        frames: u32,
        input: impl FnMut(Frame, Seat) -> Option<I> + Send + Sync + 'static,
    ) -> Self {
        DeterminismCheck {
            check: PacedCheck::new(game, seats, frames, Box::new(input)),
            verdict: None,
        }
    }

    /// Once it is done, the last frame played or the first that differs.
    pub fn verdict(&self) -> Option<&Result<Frame, Nondeterminism>> {
        self.verdict.as_ref()
    }
}

pub fn poll<I: RollbackInput>(world: &mut World, mut shown: Local<Shown>) {
    let check = world.get_resource_mut::<DeterminismCheck<I>>().map(Mut::into_inner);
    let state = check.and_then(|DeterminismCheck { check, verdict }| {
        *verdict = check.poll();
        check.state().cloned()
    });
    shown.show(state, world);
}
