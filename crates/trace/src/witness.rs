//! A game with a witness, who writes down what the session asks of it.

use skidline_sync::{Details, Ending, Event, Fields, Frame, Game, Input, Racer, Seat};

use crate::{Refresh, Tracer};

/// The same game, traced while it has a tracer.
pub struct Witness<G> {
    pub game: G,
    pub tracer: Option<Tracer>,
}

impl<G> Witness<G> {
    /// Takes each refresh. The first with an `ending` ends the trace.
    pub fn handle_refresh(&mut self, refresh: Refresh, ending: Option<&Ending>) {
        self.tracer.iter_mut().for_each(|tracer| tracer.handle_refresh(refresh));
        if let Some(ending) = ending
            && let Some(tracer) = self.tracer.take()
        {
            tracer.end(ending.into(), refresh.stats);
        }
    }
}

#[deny(clippy::missing_trait_methods)]
impl<G: Game> Game for Witness<G> {
    type State = G::State;
    type Input = G::Input;

    fn step(&mut self, state: &mut G::State, frame: Frame, inputs: &[Option<G::Input>]) {
        self.game.step(state, frame, inputs);
        self.tracer.iter_mut().for_each(|tracer| tracer.handle_step(frame));
    }

    fn settled(&mut self, frame: Frame, inputs: &[Option<G::Input>], state: &G::State) {
        if let Some(tracer) = &mut self.tracer {
            tracer.handle_settled(frame, inputs, |out| self.game.save(state, out));
        }
        self.game.settled(frame, inputs, state);
    }

    fn notice(&mut self, event: Event<G::Input>) {
        if let Some(tracer) = &mut self.tracer {
            tracer.handle_event(&event.clone().map_input(G::Input::to_bits));
        }
        self.game.notice(event);
    }

    fn rules(&self) -> String {
        self.game.rules()
    }

    fn build(&self) -> String {
        self.game.build()
    }

    fn buttons(&self) -> u64 {
        self.game.buttons()
    }

    fn start(&mut self) -> G::State {
        self.game.start()
    }

    fn step_aside(&mut self, state: &mut G::State, frame: Frame, inputs: &[Option<G::Input>]) {
        self.game.step_aside(state, frame, inputs);
    }

    fn save(&self, state: &G::State, out: &mut Vec<u8>) {
        self.game.save(state, out);
    }

    fn save_for(&self, protocol: u32, state: &G::State, out: &mut Vec<u8>) {
        self.game.save_for(protocol, state, out);
    }

    fn save_effects(&self, state: &G::State, out: &mut Vec<u8>) {
        self.game.save_effects(state, out);
    }

    fn load(&self, bytes: &[u8]) -> Option<G::State> {
        self.game.load(bytes)
    }

    fn describe(&self, state: &G::State, fields: &mut Fields) {
        self.game.describe(state, fields);
    }

    fn ranking(&self, state: &G::State) -> Option<Vec<Seat>> {
        self.game.ranking(state)
    }

    fn details(&self, state: &G::State) -> Details {
        self.game.details(state)
    }

    fn order(&self, state: &G::State) -> Vec<Racer> {
        self.game.order(state)
    }

    fn standings(&self, state: &G::State) -> Vec<Seat> {
        self.game.standings(state)
    }

    fn finished_at(&self, state: &G::State, seat: Seat) -> Option<Frame> {
        self.game.finished_at(state, seat)
    }

    fn effects(&self, state: &G::State, effects: &mut Vec<u64>) {
        self.game.effects(state, effects);
    }
}
