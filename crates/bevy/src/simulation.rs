//! The world in which the rollback schedule runs. It is not the app's, so that a system can't read
//! the keyboard or the clock by mistake, and a rollback never takes a sprite with it.

use std::any::TypeId;
use std::collections::{BTreeMap, BTreeSet};
use std::hash::Hash;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use bevy_ecs::entity_disabling::DefaultQueryFilters;
use bevy_ecs::lifecycle::HookContext;
use bevy_ecs::prelude::*;
use bevy_ecs::schedule::{LogLevel, ScheduleBuildSettings, ScheduleLabel, SingleThreadedExecutor};
use bevy_ecs::world::DeferredWorld;
use bevy_time::Time;
use skidline_sync::{FRAMES_PER_SECOND, Frame};

use crate::constants::Constants;
use crate::effects::{Teller, written};
use crate::observers::{self, AppObservers, Muted};
use crate::scoreboard::Scoreboard;
use crate::snapshot::{Announcement, InState, Kind, RollbackId, Saved, Snapshot};
use crate::vacate::{init_lasting, vacate};

/// Makes the state before frame 0, in an empty world. A process that rejoins runs it too,
/// and so does a game that goes on after another game of the app has run.
///
/// What it makes that isn't registered, such as a level, stays for the race and must not change.
#[derive(ScheduleLabel, Clone, Debug, PartialEq, Eq, Hash)]
pub struct RollbackStartup;

/// Simulates one frame. It may run on guesses, and run again. Systems that conflict need an order.
#[derive(ScheduleLabel, Clone, Debug, PartialEq, Eq, Hash)]
pub struct RollbackSchedule;

/// In the rollback schedules, the frame being simulated. `Res<Time>` follows from it.
#[derive(Resource, Clone, Copy, Debug)]
pub struct RollbackFrame(pub Frame);

/// Stands for an id until the hook has given one.
const UNNAMED: RollbackId = RollbackId { born: Frame(i32::MIN), nth: 0 };

#[derive(Resource)]
struct NextId(RollbackId);

fn name(mut world: DeferredWorld, added: HookContext) {
    if world.get(added.entity) == Some(&UNNAMED) {
        let next = &mut world.resource_mut::<NextId>().0;
        let id = *next;
        next.nth += 1;
        *world.get_mut(added.entity).expect("it was just added") = id;
    }
}

/// A schedule is bound to the first world that it runs in, so an app has one world, and its games take turns in it.
#[derive(Resource, Clone, Default)]
pub struct SharedSimulation(Arc<Mutex<Simulation>>);

impl SharedSimulation {
    pub fn lock(&self) -> MutexGuard<'_, Simulation> {
        self.0.lock().expect("a rollback system has panicked")
    }
}

type Written = fn(&World) -> Vec<(u64, Teller)>;

pub struct Simulation {
    pub world: World,
    registered: BTreeSet<TypeId>,
    kinds: Vec<Kind>,
    messages: Vec<fn(&mut World) -> Option<Announcement>>,
    effects: BTreeMap<TypeId, Written>,
    schedules: Schedules,
    /// Those of the game whose turn it is.
    constants: Arc<Constants>,
    /// The state that the world is in. Most frames follow on from it, and need no restoring.
    holds: Weak<Snapshot>,
    /// How many loaded states have been stepped since the last start.
    loads: u32,
    app_observers: AppObservers,
}

impl Default for Simulation {
    fn default() -> Simulation {
        let mut world = World::new();
        world.register_component_hooks::<RollbackId>().on_add(name);
        world.register_required_components::<RollbackId, InState>();
        init_lasting::<DefaultQueryFilters>(&mut world);
        observers::let_be_muted(&mut world);
        Simulation {
            world,
            registered: BTreeSet::from([TypeId::of::<Scoreboard>()]),
            kinds: vec![Kind::resource::<Scoreboard>()],
            messages: Vec::new(),
            effects: BTreeMap::new(),
            schedules: Schedules::new(),
            constants: Arc::default(),
            holds: Weak::new(),
            loads: 0,
            app_observers: AppObservers::default(),
        }
    }
}

impl Simulation {
    pub fn register_component<C: Component + Saved>(&mut self) {
        if self.registered.insert(TypeId::of::<C>()) {
            self.world.register_required_components_with::<C, RollbackId>(|| UNNAMED);
            self.kinds.push(Kind::component::<C>());
        }
    }

    pub fn register_resource<R: Resource + Saved>(&mut self) {
        if self.registered.insert(TypeId::of::<R>()) {
            self.kinds.push(Kind::resource::<R>());
        }
    }

    pub fn register_message<M: Message + Clone>(&mut self) {
        init_lasting::<Messages<M>>(&mut self.world);
        self.messages.push(|world| {
            let written = Vec::from_iter(world.resource_mut::<Messages<M>>().drain());
            (!written.is_empty()).then(|| Announcement::of(written))
        });
    }

    pub fn is_registered<T: 'static>(&self) -> bool {
        self.registered.contains(&TypeId::of::<T>())
    }

    pub fn register_effect<M: Message + Clone + Hash>(&mut self) {
        self.effects.insert(TypeId::of::<M>(), written::<M>);
    }

    /// Moves the rollback schedules here from the app's world, unless an earlier race has.
    pub fn adopt_schedules(&mut self, app: &mut World) {
        self.app_observers = AppObservers::of(app);
        for label in [RollbackStartup.intern(), RollbackSchedule.intern()] {
            let Some(mut schedule) = app.resource_mut::<Schedules>().remove(label) else {
                continue;
            };
            // Ids are given in the order of spawning, which threads would leave to chance.
            schedule.set_executor(SingleThreadedExecutor::new());
            let settings = schedule.get_build_settings();
            let ambiguity_detection = LogLevel::Error;
            schedule.set_build_settings(ScheduleBuildSettings { ambiguity_detection, ..settings });
            let earlier = self.schedules.insert(schedule);
            let late = earlier.is_some_and(|earlier| earlier.systems_len() > 0);
            assert!(!late, "a system was added to {label:?} after the first game was made");
        }
    }

    pub fn start(&mut self, constants: &Arc<Constants>) -> Arc<Snapshot> {
        self.loads = 0;
        self.set_up(constants)
    }

    /// Makes the world what it would be in a process that has run no other race.
    fn set_up(&mut self, constants: &Arc<Constants>) -> Arc<Snapshot> {
        let last = std::mem::replace(&mut self.constants, constants.clone());
        vacate(&mut self.world, &last);
        self.forget_removals();
        self.world.init_resource::<Schedules>();
        self.world.init_resource::<Scoreboard>();
        constants.lend(&mut self.world);
        self.run(RollbackStartup, Frame::START)
    }

    pub fn step(
        &mut self,
        constants: &Arc<Constants>,
        state: &Arc<Snapshot>,
        frame: Frame,
        inputs: impl Resource,
    ) -> Arc<Snapshot> {
        // Only `check_determinism` loads before frames 0 and 1. A new world then lets it find a level
        // that is made in frame 0, which a process that rejoins would lack.
        let is_checked = state.loaded && (self.loads, frame) == (1, Frame(1));
        if !Arc::ptr_eq(&self.constants, constants) || is_checked {
            self.set_up(constants);
        }
        if state.loaded {
            // New entities, in the other order than last time, let it find an unregistered component
            // or a query whose order matters.
            state.rebuild(&mut self.world, self.loads % 2 == 1);
            self.loads += 1;
            self.forget_removals();
        } else if !std::ptr::eq(self.holds.as_ptr(), &**state) {
            state.restore(&mut self.world);
            self.forget_removals();
        }
        self.world.insert_resource(inputs);
        self.run(RollbackSchedule, frame)
    }

    /// Empties both buffers of `RemovedComponents`.
    fn forget_removals(&mut self) {
        self.world.clear_trackers();
        self.world.clear_trackers();
    }

    pub fn load(&self, bytes: &[u8]) -> Option<Snapshot> {
        Snapshot::load(bytes, &self.kinds)
    }

    fn run(&mut self, schedule: impl ScheduleLabel, frame: Frame) -> Arc<Snapshot> {
        let world = &mut self.world;
        // What the plugin did to the world is no part of the game, whatever hooks have written of it.
        self.messages.iter().for_each(|drain| drop(drain(world)));
        let (mut time, delta) =
            (<Time>::default(), Duration::from_secs(1) / FRAMES_PER_SECOND as u32);
        time.advance_by(delta * frame.0.max(0) as u32);
        time.advance_by(delta);
        world.insert_resource(time);
        world.insert_resource(RollbackFrame(frame));
        world.insert_resource(NextId(RollbackId { born: frame, nth: 0 }));
        world.resource_mut::<Muted>().0 = false;
        self.schedules.entry(schedule).run(world);
        world.resource_mut::<Muted>().0 = true;
        self.app_observers.check(world);
        world.clear_trackers();
        let mut state = Snapshot::capture(world, &self.kinds);
        state.effects.extend(self.effects.values().flat_map(|written| written(world)));
        state.announcements.extend(self.messages.iter().filter_map(|drain| drain(world)));
        let state = Arc::new(state);
        self.holds = Arc::downgrade(&state);
        state
    }
}
