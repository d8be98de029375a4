//! An app's rollback schedules and registered types, as a [`Game`].

use std::ops::Index;
use std::sync::Arc;

use bevy_ecs::prelude::*;
use skidline_sync::{Details, Event, Fields, Frame, Game, Input, Racer, Seat, Seats};

use crate::constants::Constants;
use crate::effects::Tellers;
use crate::scoreboard::{Order, Scoreboard};
use crate::simulation::SharedSimulation;
use crate::snapshot::Snapshot;

/// An [`Input`] that a resource can hold. Its default should mean "hands off".
pub trait RollbackInput: Input + Default + Send + Sync + 'static {}
impl<I: Input + Default + Send + Sync + 'static> RollbackInput for I {}

/// In the rollback schedules, the seats of the race.
#[derive(Resource, Clone, Copy, Debug)]
pub struct Players(pub Seats);

/// In the rollback schedule, each seat's input for this frame: `None` while the seat is away.
#[derive(Resource)]
pub struct PlayerInputs<I: RollbackInput>(Vec<Option<I>>);

impl<I: RollbackInput> Index<Seat> for PlayerInputs<I> {
    type Output = Option<I>;
    fn index(&self, seat: Seat) -> &Option<I> {
        &self.0[seat.index()]
    }
}

/// News from the session, as a message for the app's systems.
#[derive(Message, Debug)]
pub struct SessionEvent<I: RollbackInput>(pub Event<I>);

/// The game that an app describes. Give it to a session, to `check_determinism`, or to a replay.
pub struct RollbackGame<I: RollbackInput> {
    simulation: SharedSimulation,
    /// No other game has the same `Arc`.
    pub(crate) constants: Arc<Constants>,
    seats: Seats,
    rules: String,
    build: String,
    /// The last frame whose messages were taken. After a load, frames may be settled again.
    announced: Frame,
    news: Vec<News<I>>,
    pub(crate) tellers: Tellers,
}

/// What the app has yet to be told.
pub enum News<I> {
    Event(Event<I>),
    Settled(Arc<Snapshot>),
}

impl<I: RollbackInput> News<I> {
    pub fn announce(self, world: &mut World) {
        match self {
            News::Event(event) => drop(world.write_message(SessionEvent(event))),
            News::Settled(state) => state.announcements.iter().for_each(|it| (it.write)(world)),
        }
    }
}

impl<I: RollbackInput> RollbackGame<I> {
    /// The game of the app that owns `world`, for so many seats. Add every rollback system first.
    ///
    /// It takes turns in one world with any [`Leavers`](crate::Leavers), and each turn runs the startup schedule again.
    pub fn new(world: &mut World, seats: usize) -> Self {
        let simulation = world.get_resource_or_init::<SharedSimulation>().clone();
        simulation.lock().adopt_schedules(world);
        let (seats, (rules, build)) = (Seats::first(seats), Default::default());
        let constants = Arc::<Constants>::default();
        constants.set(Players(seats));
        RollbackGame {
            simulation,
            constants,
            seats,
            rules,
            build,
            announced: Frame::START,
            news: Vec::new(),
            tellers: Tellers::default(),
        }
    }

    /// The same game for another number of seats, as a spectator learns that only from the rules.
    pub fn with_seats(self, seats: usize) -> Self {
        self.constants.set(Players(Seats::first(seats)));
        RollbackGame { seats: Seats::first(seats), ..self }
    }

    /// Gives this game's rollback schedules a resource that never changes, such as the choice of a level.
    pub fn with_constant<R: Resource>(self, resource: R) -> Self {
        let is_state = self.simulation.lock().is_registered::<R>();
        assert!(
            !is_state,
            "a registered resource can't be a constant: give it its first value in RollbackStartup"
        );
        self.constants.set(resource);
        self
    }

    /// Says what the game was made from. Peers start together only if they say the same.
    pub fn with_rules(self, rules: impl Into<String>) -> Self {
        RollbackGame { rules: rules.into(), ..self }
    }

    /// Names this build of the game. Joining a race whose roster names another fails, and says why.
    pub fn with_build(self, build: impl Into<String>) -> Self {
        RollbackGame { build: build.into(), ..self }
    }

    pub(crate) fn take_news(&mut self) -> Vec<News<I>> {
        std::mem::take(&mut self.news)
    }
}

fn scoreboard(state: &Snapshot) -> &Scoreboard {
    state.resource().expect("a rollback system removed the scoreboard")
}

impl<I: RollbackInput> Game for RollbackGame<I> {
    type State = Arc<Snapshot>;
    type Input = I;

    fn rules(&self) -> String {
        self.rules.clone()
    }

    fn build(&self) -> String {
        self.build.clone()
    }

    fn start(&mut self) -> Arc<Snapshot> {
        self.simulation.lock().start(&self.constants)
    }

    fn step(&mut self, state: &mut Arc<Snapshot>, frame: Frame, inputs: &[Option<I>]) {
        assert_eq!(inputs.len(), self.seats.len(), "the roster and the game differ in seats");
        let inputs = PlayerInputs(inputs.to_vec());
        *state = self.simulation.lock().step(&self.constants, state, frame, inputs);
        self.tellers.remember(frame, &state.effects);
    }

    fn effects(&self, state: &Arc<Snapshot>, effects: &mut Vec<u64>) {
        effects.extend(state.effects.iter().map(|(id, _)| id));
    }

    fn save(&self, state: &Arc<Snapshot>, out: &mut Vec<u8>) {
        state.save(out);
    }

    fn save_for(&self, protocol: u32, state: &Arc<Snapshot>, out: &mut Vec<u8>) {
        match protocol {
            ..=4 => state.save_with(scoreboard(state).of_eight_seats(), out),
            _ => state.save(out),
        }
    }

    fn save_effects(&self, state: &Arc<Snapshot>, out: &mut Vec<u8>) {
        state.announcements.iter().for_each(|it| it.save(out));
    }

    fn load(&self, bytes: &[u8]) -> Option<Arc<Snapshot>> {
        self.simulation.lock().load(bytes).map(Arc::new)
    }

    fn describe(&self, state: &Arc<Snapshot>, fields: &mut Fields) {
        state.describe(fields);
    }

    fn ranking(&self, state: &Arc<Snapshot>) -> Option<Vec<Seat>> {
        scoreboard(state).over.then(|| self.standings(state))
    }

    fn details(&self, state: &Arc<Snapshot>) -> Details {
        scoreboard(state).details.clone()
    }

    fn order(&self, state: &Arc<Snapshot>) -> Vec<Racer> {
        state.resource::<Order>().map_or(Vec::new(), |it| it.0.clone())
    }

    fn standings(&self, state: &Arc<Snapshot>) -> Vec<Seat> {
        scoreboard(state).standings.clone()
    }

    fn finished_at(&self, state: &Arc<Snapshot>, seat: Seat) -> Option<Frame> {
        scoreboard(state).finished_at[seat.index()]
    }

    fn settled(&mut self, frame: Frame, _: &[Option<I>], state: &Arc<Snapshot>) {
        self.tellers.handle_settled(frame);
        if frame > self.announced && !state.announcements.is_empty() {
            self.announced = frame;
            self.news.push(News::Settled(state.clone()));
        }
    }

    fn notice(&mut self, event: Event<I>) {
        self.news.push(News::Event(event));
    }
}

#[cfg(test)]
mod tests;
