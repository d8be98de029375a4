//! All that a race is made from. Each game has its own, which are in the rollback world only during its turn there.

use std::any::TypeId;
use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

use bevy_ecs::prelude::*;

#[derive(Default)]
pub struct Constants(Mutex<Slots>);

type Slots = BTreeMap<TypeId, Box<dyn Slot>>;

/// A resource need not be `Clone`, so it is lent. Its slot is empty meanwhile.
trait Slot: Send {
    fn lend(&mut self, world: &mut World);
    fn take_back(&mut self, world: &mut World);
}

impl<R: Resource> Slot for Option<R> {
    fn lend(&mut self, world: &mut World) {
        if let Some(constant) = self.take() {
            world.insert_resource(constant);
        }
    }

    fn take_back(&mut self, world: &mut World) {
        *self = self.take().or_else(|| world.remove_resource());
    }
}

impl Constants {
    pub fn set<R: Resource>(&self, constant: R) {
        self.slots().insert(TypeId::of::<R>(), Box::new(Some(constant)));
    }

    pub fn lend(&self, world: &mut World) {
        self.slots().values_mut().for_each(|slot| slot.lend(world));
    }

    pub fn take_back(&self, world: &mut World) {
        self.slots().values_mut().for_each(|slot| slot.take_back(world));
    }

    fn slots(&self) -> MutexGuard<'_, Slots> {
        self.0.lock().expect("a constant's hook has panicked")
    }
}
