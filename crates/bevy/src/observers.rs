//! Observers belong to one world. This finds those that an app has put in the wrong one.

use std::any::TypeId;
use std::collections::BTreeSet;

use bevy_ecs::prelude::*;

/// Marks an observer of the rollback world, which stays from one race to the next.
#[derive(Component)]
pub struct Lasting;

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
