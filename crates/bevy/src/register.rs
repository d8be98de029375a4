//! Saying what the state is made of.

use std::hash::Hash;

use bevy_app::App;
use bevy_ecs::observer::IntoObserver;
use bevy_ecs::prelude::*;

use crate::Effect;
use crate::simulation::SharedSimulation;
use crate::snapshot::Saved;
use crate::vacate::Lasting;

/// Registers the types of a game. Every peer must register the same ones, in the same order, before
/// it makes its first [`RollbackGame`](crate::RollbackGame).
pub trait RollbackApp {
    /// Makes `C`, and every entity that has it, part of the state.
    fn rollback_component<C: Component + Saved>(&mut self) -> &mut Self;

    /// Makes `R` part of the state. Give it its first value in
    /// [`RollbackStartup`](crate::RollbackStartup).
    fn rollback_resource<R: Resource + Saved>(&mut self) -> &mut Self;

    /// Lets rollback systems write `M`, and later ones of the same frame read it. The app's systems
    /// get it once, when that frame is final: the way to play a sound.
    fn rollback_message<M: Message + Clone>(&mut self) -> &mut Self;

    /// Lets rollback systems write `M`. The app's systems get it as an [`Effect`] as soon as its frame is shown, and again
    /// when it is confirmed or cancelled. An equal message after a rollback is the same effect, so leave places and frames out of it.
    fn rollback_effect<M: Message + Clone + Hash>(&mut self) -> &mut Self;

    /// Adds an observer to the world of the rollback schedules, for the events that their systems trigger.
    /// It is part of the game, and runs on guesses and again as they do. It never runs for what a
    /// rollback spawns or removes.
    fn rollback_observer<M>(&mut self, observer: impl IntoObserver<M>) -> &mut Self;
}

impl RollbackApp for App {
    fn rollback_component<C: Component + Saved>(&mut self) -> &mut App {
        self.world_mut()
            .get_resource_or_init::<SharedSimulation>()
            .lock()
            .register_component::<C>();
        self
    }

    fn rollback_resource<R: Resource + Saved>(&mut self) -> &mut App {
        self.world_mut().get_resource_or_init::<SharedSimulation>().lock().register_resource::<R>();
        self
    }

    fn rollback_message<M: Message + Clone>(&mut self) -> &mut App {
        self.world_mut().get_resource_or_init::<SharedSimulation>().lock().register_message::<M>();
        self.add_message::<M>()
    }

    fn rollback_effect<M: Message + Clone + Hash>(&mut self) -> &mut App {
        self.world_mut().get_resource_or_init::<SharedSimulation>().lock().register_effect::<M>();
        self.rollback_message::<M>().add_message::<Effect<M>>()
    }

    fn rollback_observer<M>(&mut self, observer: impl IntoObserver<M>) -> &mut App {
        let simulation = self.world_mut().get_resource_or_init::<SharedSimulation>().clone();
        simulation.lock().world.add_observer(observer).insert(Lasting);
        self
    }
}
