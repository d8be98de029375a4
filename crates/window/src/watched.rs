//! The kart game with a spectator, who keeps what the session tells it for the screen.

use skidline_kart::{Controls, Race, Skidline};
use skidline_sync::{Details, Event, Frame, Game, Racer, Seat};

/// The game to give a session that [`drive`](crate::drive) will run.
pub struct Watched {
    game: Skidline,
    pub(crate) events: Vec<Event<Controls>>,
}

impl Watched {
    /// Wraps the game. Its physics stay as they are.
    pub fn new(game: Skidline) -> Watched {
        Watched { game, events: Vec::new() }
    }
}

impl Game for Watched {
    type State = Race;
    type Input = Controls;

    fn rules(&self) -> String {
        self.game.rules()
    }

    fn build(&self) -> String {
        self.game.build()
    }

    fn buttons(&self) -> u64 {
        self.game.buttons()
    }

    fn start(&mut self) -> Race {
        self.game.start()
    }

    fn step(&mut self, race: &mut Race, frame: Frame, inputs: &[Option<Controls>]) {
        self.game.step(race, frame, inputs);
    }

    fn save(&self, race: &Race, out: &mut Vec<u8>) {
        self.game.save(race, out);
    }

    fn load(&self, bytes: &[u8]) -> Option<Race> {
        self.game.load(bytes)
    }

    fn ranking(&self, race: &Race) -> Option<Vec<Seat>> {
        self.game.ranking(race)
    }

    fn details(&self, race: &Race) -> Details {
        self.game.details(race)
    }

    fn order(&self, race: &Race) -> Vec<Racer> {
        self.game.order(race)
    }

    fn standings(&self, race: &Race) -> Vec<Seat> {
        self.game.standings(race)
    }

    fn finished_at(&self, race: &Race, seat: Seat) -> Option<Frame> {
        self.game.finished_at(race, seat)
    }

    fn notice(&mut self, event: Event<Controls>) {
        self.events.push(event);
    }
}

#[cfg(test)]
mod tests;
