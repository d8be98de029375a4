//! Emptying the rollback world between two races.

use bevy_ecs::prelude::*;
use bevy_ecs::resource::IsResource;

use crate::constants::Constants;

/// Marks what belongs to the app and not to a race: a `rollback_observer`, or a resource of the plugin's.
#[derive(Component)]
pub struct Lasting;

pub fn init_lasting<R: Resource + FromWorld>(world: &mut World) {
    let resource = world.init_resource::<R>();
    let holder = world.resource_entities().get(resource).expect("it was just made");
    world.entity_mut(holder).insert(Lasting);
}

/// Takes out every entity and resource that is not [`Lasting`], even if it is unregistered or disabled.
pub fn vacate(world: &mut World, lent: &Constants) {
    // A hook may make something as its component goes, and may need the resources for that.
    for _ in 0..100 {
        let (resources, others): (Vec<_>, Vec<_>) =
            leftovers(world).partition(|&it| world.entity(it).contains::<IsResource>());
        if !others.is_empty() {
            others.into_iter().for_each(|it| _ = world.try_despawn(it));
        } else if !resources.is_empty() {
            lent.take_back(world);
            resources.into_iter().for_each(|it| _ = world.entity_mut(it).retain::<IsResource>());
        } else {
            return;
        }
    }
    panic!(
        "the rollback world can't be emptied: a component's hook makes anew whatever is removed"
    );
}

fn leftovers(world: &World) -> impl Iterator<Item = Entity> {
    // Bevy keeps the entity of a resource that has been removed.
    let is_empty =
        |it: &EntityRef| it.contains::<IsResource>() && it.archetype().component_count() == 1;
    world
        .iter_entities()
        .filter(move |it| !it.contains::<Lasting>() && !is_empty(it))
        .map(|it| it.id())
}
