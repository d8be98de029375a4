//! A spectator as a resource.

use std::sync::{Mutex, MutexGuard};

use bevy_ecs::prelude::*;
use skidline_watch::Carrier;

use crate::snapshot::Shown;
use crate::{RollbackGame, RollbackInput};

type Spectator<I> = skidline_watch::Spectator<RollbackGame<I>, Box<dyn Carrier + Send>>;

/// Insert it in place of a [`Session`](crate::Session), to watch a race. The app gets its entities and messages as a racer's does.
#[derive(Resource)]
pub struct Watching<I: RollbackInput>(Mutex<Spectator<I>>);

impl<I: RollbackInput> Watching<I> {
    /// Make its game beforehand, and finish that [`with_seats`](RollbackGame::with_seats) once it is given the rules.
    pub fn new(spectator: Spectator<I>) -> Self {
        Watching(Mutex::new(spectator))
    }

    /// The spectator, for its view, status and result.
    pub fn lock(&self) -> MutexGuard<'_, Spectator<I>> {
        self.0.lock().expect("a rollback system has panicked")
    }
}

pub fn refresh<I: RollbackInput>(world: &mut World, mut shown: Local<Shown>) {
    let (mut state, mut news) = (None, Vec::new());
    if let Some(mut spectator) = world.get_resource::<Watching<I>>().map(Watching::lock) {
        spectator.tick(skidline_net::now());
        state = spectator.view().map(|it| it.state.clone());
        news.extend(spectator.game_mut().into_iter().flat_map(RollbackGame::take_news));
    }
    shown.show(state, world);
    news.into_iter().for_each(|news| news.announce(world));
}
