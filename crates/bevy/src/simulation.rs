//! The world in which the rollback schedule runs. It is not the app's, so that a system can't read
//! the keyboard or the clock by mistake, and a rollback never takes a sprite with it.

use std::any::TypeId;
use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use bevy_ecs::lifecycle::HookContext;
use bevy_ecs::prelude::*;
use bevy_ecs::resource::IsResource;
use bevy_ecs::schedule::{LogLevel, ScheduleBuildSettings, ScheduleLabel, SingleThreadedExecutor};
use bevy_ecs::world::DeferredWorld;
use bevy_time::Time;
use serde::{Deserialize, Serialize};
use skidline_sync::{Details, FRAMES_PER_SECOND, Frame, MAX_SEATS, Seat};

use crate::observers::{AppObservers, Lasting};
use crate::snapshot::{Announcement, Kind, RollbackId, Saved, Snapshot};

/// Makes the state before frame 0, in an empty world. A process that rejoins runs it too.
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

/// How the race stands, as the rollback schedule writes it. It is always part of the state.
#[derive(Resource, Clone, Debug, Default, Serialize, Deserialize)]
pub struct Scoreboard {
    /// Every seat once, leader first. It may be empty until the race is over. Anything else is never
    /// signed: the plugin's system fails with a [`BadRanking`](skidline_sync::BadRanking).
    pub standings: Vec<Seat>,
    /// By seat, the frame in which it crossed the line. It keeps its place if it drops out later.
    pub finished_at: [Option<Frame>; MAX_SEATS],
    /// Draws, teams and a payload for the result. They are read once the race is over.
    /// Set the teams in [`RollbackStartup`], and never change them.
    pub details: Details,
    /// Ends the race, with the standings as its result.
    pub over: bool,
}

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

/// A schedule is bound to the first world that it runs in, so an app has one for all its races.
#[derive(Resource, Clone, Default)]
pub struct SharedSimulation(Arc<Mutex<Simulation>>);

impl SharedSimulation {
    pub fn lock(&self) -> MutexGuard<'_, Simulation> {
        self.0.lock().expect("a rollback system has panicked")
    }
}

pub struct Simulation {
    pub world: World,
    registered: BTreeSet<TypeId>,
    kinds: Vec<Kind>,
    messages: Vec<fn(&mut World) -> Option<Announcement>>,
    /// The state that the world is in. Most frames follow on from it, and need no restoring.
    holds: Weak<Snapshot>,
    newest_first: bool,
    app_observers: AppObservers,
}

impl Default for Simulation {
    fn default() -> Simulation {
        let mut world = World::new();
        world.register_component_hooks::<RollbackId>().on_add(name);
        world.add_schedule(Schedule::new(RollbackStartup));
        world.add_schedule(Schedule::new(RollbackSchedule));
        Simulation {
            world,
            registered: BTreeSet::from([TypeId::of::<Scoreboard>()]),
            kinds: vec![Kind::resource::<Scoreboard>()],
            messages: Vec::new(),
            holds: Weak::new(),
            newest_first: false,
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
        self.world.init_resource::<Messages<M>>();
        self.messages.push(|world| {
            let written = Vec::from_iter(world.resource_mut::<Messages<M>>().drain());
            (!written.is_empty()).then(|| {
                Box::new(move |app: &mut World| _ = app.write_message_batch(written.clone())) as _
            })
        });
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
            let earlier = self.world.resource_mut::<Schedules>().insert(schedule);
            let late = earlier.is_some_and(|earlier| earlier.systems_len() > 0);
            assert!(!late, "a system was added to {label:?} after the first game was made");
        }
    }

    pub fn start(&mut self) -> Arc<Snapshot> {
        let mut all =
            self.world.query_filtered::<Entity, (Without<IsResource>, Without<Lasting>)>();
        for entity in Vec::from_iter(all.iter(&self.world)) {
            let _ = self.world.try_despawn(entity);
        }
        self.kinds.iter().for_each(|kind| (kind.clear)(&mut self.world));
        self.world.init_resource::<Scoreboard>();
        self.run(RollbackStartup, Frame::START)
    }

    pub fn step(&mut self, state: &Arc<Snapshot>, frame: Frame) -> Arc<Snapshot> {
        if state.loaded {
            // `check_determinism` loads on every frame. New entities, in the other order than last
            // time, let it find an unregistered component or a query whose order matters.
            state.rebuild(&mut self.world, self.newest_first);
            self.newest_first ^= true;
        } else if !std::ptr::eq(self.holds.as_ptr(), &**state) {
            state.restore(&mut self.world);
        }
        self.run(RollbackSchedule, frame)
    }

    pub fn load(&self, bytes: &[u8]) -> Option<Snapshot> {
        Snapshot::load(bytes, &self.kinds)
    }

    fn run(&mut self, schedule: impl ScheduleLabel, frame: Frame) -> Arc<Snapshot> {
        let world = &mut self.world;
        let (mut time, delta) =
            (<Time>::default(), Duration::from_secs(1) / FRAMES_PER_SECOND as u32);
        time.advance_by(delta * frame.0.max(0) as u32);
        time.advance_by(delta);
        world.insert_resource(time);
        world.insert_resource(RollbackFrame(frame));
        world.insert_resource(NextId(RollbackId { born: frame, nth: 0 }));
        world.run_schedule(schedule);
        self.app_observers.check(world);
        world.clear_trackers();
        let mut state = Snapshot::capture(world, &self.kinds);
        state.announcements.extend(self.messages.iter().filter_map(|drain| drain(world)));
        let state = Arc::new(state);
        self.holds = Arc::downgrade(&state);
        state
    }
}
