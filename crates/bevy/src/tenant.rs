//! Lets games take turns in the one rollback world, as a leaver does with the next race.

use std::sync::{Mutex, MutexGuard};

use bevy_ecs::prelude::*;

/// One game's constants. Each is `None` here while it is in the world.
#[derive(Default)]
pub struct Tenant(Mutex<Vec<Box<dyn Constant>>>);

trait Constant: Send {
    fn move_in(&mut self, world: &mut World);
    fn move_out(&mut self, world: &mut World);
}

impl<R: Resource> Constant for Option<R> {
    fn move_in(&mut self, world: &mut World) {
        self.take().into_iter().for_each(|it| world.insert_resource(it));
    }

    fn move_out(&mut self, world: &mut World) {
        *self = world.remove_resource();
    }
}

impl Tenant {
    /// Only while it has moved out.
    pub fn add(&self, constant: impl Resource) {
        self.constants().push(Box::new(Some(constant)));
    }

    pub fn move_in(&self, world: &mut World) {
        self.constants().iter_mut().for_each(|it| it.move_in(world));
    }

    pub fn move_out(&self, world: &mut World) {
        self.constants().iter_mut().for_each(|it| it.move_out(world));
    }

    fn constants(&self) -> MutexGuard<'_, Vec<Box<dyn Constant>>> {
        self.0.lock().expect("nothing panics while it is held")
    }
}
