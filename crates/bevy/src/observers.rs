//! Keeps the rollback world's observers to what the game does, and finds those that an app has put in the wrong world.

use std::any::TypeId;
use std::collections::BTreeSet;

use bevy_ecs::entity_disabling::Disabled;
use bevy_ecs::prelude::*;

use crate::vacate::{Lasting, init_lasting};

/// Set except while a rollback schedule runs: restoring a state spawns and despawns too.
#[derive(Resource, Default)]
pub struct Muted(pub bool);

/// Makes every later observer of `world` heed [`Muted`], also those that rollback systems add.
pub fn let_be_muted(world: &mut World) {
    let mute = |new: On<Add, Observer>, mut all: Query<&mut Observer, Allow<Disabled>>| {
        let mut observer = all.get_mut(new.entity).expect("it was just added");
        // Bevy sets up its conditions by a command, which has yet to run.
        let taken = std::mem::replace(&mut *observer, Observer::new(|_: On<Add>| {}));
        *observer = taken.run_if(|muted: Res<Muted>| !muted.0);
    };
    init_lasting::<Muted>(world);
    world.resource_mut::<Muted>().0 = true;
    world.add_observer(mute).insert(Lasting);
}

/// The events that the app observes, and that the rollback world has not been seen to trigger.
#[derive(Default)]
pub struct AppObservers(BTreeSet<TypeId>);

impl AppObservers {
    pub fn of(app: &mut World) -> AppObservers {
        // Every world has events such as `Add`, and the app may well observe those on its copies.
        let empty = World::new();
        AppObservers(observed(app).filter(|&it| empty.components().get_id(it).is_none()).collect())
    }

    /// Panics if the `rollback` world has triggered one of these events with no observer of its own.
    pub fn check(&mut self, rollback: &mut World) {
        self.0.retain(|&event| {
            let Some(triggered) = rollback.components().get_id(event) else { return true };
            assert!(
                observed(rollback).any(|it| it == event),
                "a rollback system triggered an event that only the app observes ({}), and the app's observers \
                 never see those. Use `rollback_observer` for game logic, and `rollback_message` to tell the app",
                rollback.components().get_name(triggered).expect("it is registered"),
            );
            false
        });
    }
}

fn observed(world: &mut World) -> impl Iterator<Item = TypeId> {
    let mut observers = world.query::<&Observer>();
    let keys = observers.iter(world).flat_map(|observer| observer.descriptor().event_keys());
    let events = keys.filter_map(|key| world.components().get_info(key.component_id())?.type_id());
    Vec::from_iter(events).into_iter()
}
