//! The state of a game: copies of its registered components and resources, out of a world and back.

use std::any::{Any, type_name};
use std::collections::BTreeMap;
use std::sync::Arc;

use bevy_ecs::prelude::*;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use skidline_sync::{Fields, Frame};

/// An entity's name on every peer, in both worlds and through rollbacks, as an `Entity` is not.
///
/// An entity gets one with its first registered component. They sort oldest first. A clone of an
/// entity does not get its id.
#[derive(
    Component, Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[component(clone_behavior = Ignore)]
pub struct RollbackId {
    pub(crate) born: Frame,
    pub(crate) nth: u32,
}

/// As `entity(12, 0)`: the first that was spawned in frame 12. Those of the starting state have frame -1.
impl std::fmt::Display for RollbackId {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "entity({}, {})", self.born.0, self.nth)
    }
}

/// Marks an entity of the state, or its copy. An id won't do, since the app can put one on any entity.
#[derive(Component, Default)]
#[component(clone_behavior = Ignore)]
pub struct InState;

/// What can be part of the state: it is copied for rollbacks, and encoded to be hashed and sent.
pub trait Saved: Clone + Serialize + DeserializeOwned + Send + Sync + 'static {}
impl<T: Clone + Serialize + DeserializeOwned + Send + Sync + 'static> Saved for T {}

type Entities = [(RollbackId, Entity)];

/// The values of one registered type.
trait Part: Any + Send + Sync {
    fn insert(&self, _world: &mut World, _entities: &Entities) {}
    /// Comes after every insertion, whose hooks and required components may have done too much.
    fn correct(&self, world: &mut World, entities: &Entities);
    fn save(&self, out: &mut Vec<u8>);
    fn describe(&self, fields: &mut Fields);
}

#[derive(Serialize, Deserialize)]
struct ComponentPart<C>(BTreeMap<RollbackId, C>);

impl<C: Component + Saved> Part for ComponentPart<C> {
    fn insert(&self, world: &mut World, entities: &Entities) {
        for (id, entity) in entities {
            if let Some(component) = self.0.get(id) {
                world.entity_mut(*entity).insert(component.clone());
            }
        }
    }

    fn correct(&self, world: &mut World, entities: &Entities) {
        for &(_, entity) in entities.iter().filter(|(id, _)| !self.0.contains_key(id)) {
            world.entity_mut(entity).remove::<C>();
        }
    }

    fn describe(&self, fields: &mut Fields) {
        self.0.iter().for_each(|(id, it)| fields.add(&format!("{id}.{}", short_name::<C>()), it));
    }

    fn save(&self, out: &mut Vec<u8>) {
        encode(self, out);
    }
}

#[derive(Serialize, Deserialize)]
struct ResourcePart<R>(Option<R>);

impl<R: Resource + Saved> Part for ResourcePart<R> {
    fn correct(&self, world: &mut World, _: &Entities) {
        match &self.0 {
            Some(resource) => world.insert_resource(resource.clone()),
            None => drop(world.remove_resource::<R>()),
        }
    }

    fn describe(&self, fields: &mut Fields) {
        fields.add(&short_name::<R>(), &self.0);
    }

    fn save(&self, out: &mut Vec<u8>) {
        encode(self, out);
    }
}

/// The name of a type without its modules.
fn short_name<T>() -> String {
    let parts = type_name::<T>().split_inclusive(['<', '(', '[', ' ']);
    parts.map(|it| it.rsplit("::").next().unwrap_or(it)).collect()
}

fn encode(value: &impl Serialize, out: &mut Vec<u8>) {
    postcard::to_io(value, out).expect("a registered type must be one that postcard can encode");
}

fn decode<T: DeserializeOwned>(bytes: &mut &[u8]) -> Option<T> {
    let value;
    (value, *bytes) = postcard::take_from_bytes(bytes).ok()?;
    Some(value)
}

/// One registered type.
#[derive(Clone, Copy)]
pub struct Kind {
    capture: fn(&mut World) -> Box<dyn Part>,
    load: fn(&mut &[u8]) -> Option<Box<dyn Part>>,
}

impl Kind {
    pub fn component<C: Component + Saved>() -> Kind {
        Kind {
            capture: |world| {
                let mut all = world.query::<(&RollbackId, &C)>();
                Box::new(ComponentPart(all.iter(world).map(|(&id, it)| (id, it.clone())).collect()))
            },
            load: |bytes| Some(Box::new(decode::<ComponentPart<C>>(bytes)?)),
        }
    }

    pub fn resource<R: Resource + Saved>() -> Kind {
        Kind {
            capture: |world| Box::new(ResourcePart(world.get_resource::<R>().cloned())),
            load: |bytes| Some(Box::new(decode::<ResourcePart<R>>(bytes)?)),
        }
    }
}

/// The messages of one type and one frame.
pub struct Announcement {
    name: &'static str,
    count: usize,
    pub write: Box<dyn Fn(&mut World) + Send + Sync>,
}

impl Announcement {
    pub fn of<M: Message + Clone>(messages: Vec<M>) -> Announcement {
        Announcement {
            name: std::any::type_name::<M>(),
            count: messages.len(),
            write: Box::new(move |app| _ = app.write_message_batch(messages.clone())),
        }
    }

    /// Only their number and type, since a message need not have an encoding.
    pub fn save(&self, out: &mut Vec<u8>) {
        encode(&(self.count, self.name), out);
    }
}

/// The state of a [`RollbackGame`](crate::RollbackGame) after one frame.
pub struct Snapshot {
    ids: Vec<RollbackId>,
    parts: Vec<Box<dyn Part>>,
    /// It came from bytes, and not from this process's world.
    pub(crate) loaded: bool,
    /// What the frame wrote, kept until it is final. No later frame depends on it, so it isn't saved.
    pub(crate) announcements: Vec<Announcement>,
    pub(crate) effects: Vec<(u64, crate::effects::Teller)>,
}

impl Snapshot {
    /// The component of that entity, if it had one.
    pub fn component<C: Component>(&self, id: RollbackId) -> Option<&C> {
        self.part::<ComponentPart<C>>()?.0.get(&id)
    }

    /// The resource, if there was one.
    pub fn resource<R: Resource>(&self) -> Option<&R> {
        self.part::<ResourcePart<R>>()?.0.as_ref()
    }

    fn part<P: Any>(&self) -> Option<&P> {
        self.parts.iter().find_map(|part| (&**part as &dyn Any).downcast_ref())
    }

    pub(crate) fn capture(world: &mut World, kinds: &[Kind]) -> Snapshot {
        let ids = Vec::from_iter(entities(world).into_keys());
        assert!(
            world.query::<&RollbackId>().iter(world).len() == ids.len(),
            "a rollback system disabled an entity of the state, which can't be saved or rolled back. \
             Give it a registered component of your own instead"
        );
        let parts = kinds.iter().map(|kind| (kind.capture)(world)).collect();
        Snapshot { ids, parts, loaded: false, announcements: Vec::new(), effects: Vec::new() }
    }

    /// Makes `world` agree. An entity that is in both keeps its `Entity`, and all that isn't registered.
    pub(crate) fn restore(&self, world: &mut World) {
        despawn_all_but(&self.ids, world);
        self.fill(world, self.ids.iter());
    }

    /// The same, but with every entity made anew.
    pub(crate) fn rebuild(&self, world: &mut World, newest_first: bool) {
        despawn_all_but(&[], world);
        match newest_first {
            true => self.fill(world, self.ids.iter().rev()),
            false => self.fill(world, self.ids.iter()),
        }
    }

    fn fill<'a>(&self, world: &mut World, ids: impl Iterator<Item = &'a RollbackId>) {
        let known = entities(world);
        let mut find =
            |id| known.get(&id).copied().unwrap_or_else(|| world.spawn((id, InState)).id());
        let entities = Vec::from_iter(ids.map(|&id| (id, find(id))));
        self.parts.iter().for_each(|part| part.insert(world, &entities));
        self.parts.iter().for_each(|part| part.correct(world, &entities));
    }

    pub(crate) fn save(&self, out: &mut Vec<u8>) {
        encode(&self.ids, out);
        self.parts.iter().for_each(|part| part.save(out));
    }

    /// The same, with this in place of the scoreboard, which is the first part.
    pub(crate) fn save_with(&self, scoreboard: impl Serialize, out: &mut Vec<u8>) {
        encode(&(&self.ids, ResourcePart(Some(scoreboard))), out);
        self.parts[1..].iter().for_each(|part| part.save(out));
    }

    pub(crate) fn describe(&self, fields: &mut Fields) {
        self.ids.iter().for_each(|id| fields.add_text(id.to_string(), "there"));
        self.parts.iter().for_each(|part| part.describe(fields));
    }

    pub(crate) fn load(mut bytes: &[u8], kinds: &[Kind]) -> Option<Snapshot> {
        let ids = decode(&mut bytes)?;
        let parts = kinds.iter().map(|kind| (kind.load)(&mut bytes)).collect::<Option<_>>()?;
        bytes.is_empty().then_some(Snapshot {
            ids,
            parts,
            loaded: true,
            announcements: Vec::new(),
            effects: Vec::new(),
        })
    }
}

/// Every entity of the state. A query would skip those that are disabled.
fn entities(world: &mut World) -> BTreeMap<RollbackId, Entity> {
    let named = world.register_component::<InState>();
    let archetypes = world.archetypes().iter().filter(|it| it.contains(named));
    let all = archetypes.flat_map(|it| it.entities()).map(|it| it.id());
    all.filter_map(|entity| Some((*world.get(entity)?, entity))).collect()
}

/// The state that a system has put in the app's world, if any.
#[derive(Default)]
pub struct Shown(Option<Arc<Snapshot>>);

impl Shown {
    pub fn show(&mut self, state: Option<Arc<Snapshot>>, world: &mut World) {
        match (&self.0, &state) {
            (Some(was), Some(is)) if Arc::ptr_eq(was, is) => {}
            (_, Some(state)) => state.restore(world),
            (Some(_), None) => despawn_all_but(&[], world),
            (None, None) => {}
        }
        self.0 = state;
    }
}

/// Despawns every entity of the state that is not in `kept`, which is sorted.
pub fn despawn_all_but(kept: &[RollbackId], world: &mut World) {
    for (_, entity) in entities(world).into_iter().filter(|(id, _)| kept.binary_search(id).is_err())
    {
        // It may have gone with its parent.
        let _ = world.try_despawn(entity);
    }
}
