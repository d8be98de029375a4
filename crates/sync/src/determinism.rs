//! A test of a game's determinism that needs no network.

mod paced;

use std::fmt;

use crate::base::divergence::first_difference;
use crate::base::game::saved;
use crate::{Config, Details, Difference, Fields, Frame, Game, Input, Seat, Seats};
pub use paced::PacedCheck;

/// The first frame at which two ways to the same state gave different ones.
#[derive(Clone, PartialEq, Eq)]
pub struct Nondeterminism {
    /// The frame that was just simulated, or [`Frame::START`].
    pub frame: Frame,
    /// What was done that should have made no difference.
    pub detour: Detour,
    /// The saved state of a game that was played straight through. Empty if a [`PacedCheck`] had no room to keep it.
    pub expected: Vec<u8>,
    /// The saved state after the detour. Empty if [`Game::load`] refused.
    pub found: Vec<u8>,
    /// The fields that differ, of those that the game [describes](Game::describe).
    pub fields: Vec<Difference>,
}

/// Something that a session does to a game, and that must not change where it ends up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Detour {
    /// [`Game::start`] was called again. Look for a clock or an unseeded random number.
    Start,
    /// The state was copied, the copy played on wrong inputs, and the frame played again. Look for
    /// something that [`Game::step`] keeps outside the state, or that copies of a state share.
    Rollback,
    /// The state was saved and loaded before the frame. Look for a field that is left out, or a
    /// hash map's order.
    Reload,
    /// The engine ran a frame of its own before this one, which only a [`PacedCheck`] lets it. Look for something
    /// that the engine keeps or puts off, such as where its physics has a body, or for a clock.
    Pause,
}

/// Plays `game` for `frames` frames or to its end, and finds the first frame that a rollback, or
/// saving and loading, would change. It does both on every frame. Gives the last frame played.
///
/// `input` is asked once for each of `seats` in each frame; `None` is a seat that has dropped out.
/// It can't find what differs only between machines, such as floating point: a race reports that
/// as [`Event::Diverged`](crate::Event::Diverged). It is one call, so a game that asks anything of an engine needs a [`PacedCheck`].
pub fn check_determinism<G: Game>(
    game: &mut G,
    seats: usize,
    frames: u32,
    mut input: impl FnMut(Frame, Seat) -> Option<G::Input>,
) -> Result<Frame, Nondeterminism> {
    let mut ways = Ways::start(game, Seats::first(seats))?;
    while !ways.has_played(frames) {
        ways.advance(game, &mut input)?;
    }
    Ok(ways.frame)
}

/// One game's state, reached straight, by rollbacks, and by saving and loading.
struct Ways<G: Game> {
    straight: G::State,
    rolled: G::State,
    spare: G::State,
    reloaded: G::State,
    seats: Seats,
    frame: Frame,
    expected: Look,
}

impl<G: Game> Ways<G> {
    fn start(game: &mut G, seats: Seats) -> Result<Self, Nondeterminism> {
        let [straight, rolled, spare, reloaded] = [(); 4].map(|()| game.start());
        let (frame, expected) = (Frame::START, Look::at(game, &straight, seats));
        expected.compare(game, [&straight, &rolled], seats, (frame, Detour::Start))?;
        Ok(Ways { straight, rolled, spare, reloaded, seats, frame, expected })
    }

    fn has_played(&self, frames: u32) -> bool {
        self.expected.ranking.is_some() || (self.frame.0 + 1) as u32 >= frames
    }

    /// Plays the next frame in each way, and gives its inputs.
    fn advance(
        &mut self,
        game: &mut G,
        mut input: impl FnMut(Frame, Seat) -> Option<G::Input>,
    ) -> Result<Vec<Option<G::Input>>, Nondeterminism> {
        let Ways { straight, rolled, spare, reloaded, expected, .. } = self;
        let refused = || expected.differs(Vec::new(), self.frame, Detour::Reload);
        *reloaded = game.load(&Look::at(game, reloaded, self.seats).saved).ok_or_else(refused)?;
        self.frame = self.frame + 1;
        let (frame, seats) = (self.frame, self.seats);
        let inputs: Vec<_> = seats.iter().map(|seat| input(frame, seat)).collect();
        game.step(straight, frame, &inputs);
        *expected = Look::at(game, straight, seats);

        spare.clone_from(rolled);
        guess_wrongly(game, spare, frame, &inputs);
        spare.clone_from(rolled);
        game.step(spare, frame, &inputs);
        std::mem::swap(rolled, spare);
        expected.compare(game, [straight, rolled], seats, (frame, Detour::Rollback))?;

        game.step(reloaded, frame, &inputs);
        expected.compare(game, [straight, reloaded], seats, (frame, Detour::Reload))?;
        Ok(inputs)
    }
}

/// Plays as many frames on wrong inputs as a session usually does at most.
fn guess_wrongly<G: Game>(
    game: &mut G,
    state: &mut G::State,
    from: Frame,
    inputs: &[Option<G::Input>],
) {
    let opposite = |input: &Option<G::Input>| !input.map_or(0, Input::to_bits);
    let wrong: Vec<_> = inputs.iter().map(|it| Some(G::Input::from_bits(opposite(it)))).collect();
    for ahead in 0..i32::from(Config::default().max_rollback) {
        if game.ranking(state).is_none() {
            game.step(state, from + ahead, &wrong);
        }
    }
}

/// All that a session can see of a state.
#[derive(PartialEq, Hash)]
struct Look {
    saved: Vec<u8>,
    /// Those for [`Game::settled`], and those for the view.
    effects: (Vec<u8>, Vec<u64>),
    ranking: Option<Vec<Seat>>,
    finished: Vec<Option<Frame>>,
    standings: Vec<Seat>,
    /// Asked for only once the race is over.
    details: Option<(Details, Vec<crate::Racer>)>,
}

impl Look {
    fn at<G: Game>(game: &G, state: &G::State, seats: Seats) -> Look {
        let finished = seats.iter().map(|seat| game.finished_at(state, seat)).collect();
        let (ranking, standings) = (game.ranking(state), game.standings(state));
        let details = ranking.is_some().then(|| (game.details(state), game.order(state)));
        let mut effects = (Vec::new(), Vec::new());
        game.save_effects(state, &mut effects.0);
        game.effects(state, &mut effects.1);
        Look { saved: saved(game, state), effects, ranking, finished, standings, details }
    }

    /// This is the look of the first of the `states`.
    fn compare<G: Game>(
        &self,
        game: &G,
        states: [&G::State; 2],
        seats: Seats,
        (frame, detour): (Frame, Detour),
    ) -> Result<(), Nondeterminism> {
        let look = Look::at(game, states[1], seats);
        if *self == look {
            return Ok(());
        }
        let [expected, found] = states.map(|state| Fields::of(game, state));
        let fields = expected.differences(&found);
        Err(Nondeterminism { fields, ..self.differs(look.saved, frame, detour) })
    }

    fn differs(&self, found: Vec<u8>, frame: Frame, detour: Detour) -> Nondeterminism {
        Nondeterminism { frame, detour, expected: self.saved.clone(), found, fields: Vec::new() }
    }
}

impl fmt::Display for Nondeterminism {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let detour = match self.detour {
            Detour::Start => "starting again",
            Detour::Rollback => "a rollback",
            Detour::Reload => "saving and loading",
            Detour::Pause => "a frame of the engine's own",
        };
        write!(f, "frame {} differs after {detour}", self.frame)?;
        if let Some((first, rest)) = self.fields.split_first() {
            write!(f, ": {first}")?;
            return if rest.is_empty() { Ok(()) } else { write!(f, ", and {} more", rest.len()) };
        }
        if self.detour == Detour::Pause && self.expected.is_empty() && !self.found.is_empty() {
            return Ok(());
        }
        let Some(at) = first_difference(&self.expected, &self.found) else {
            return write!(
                f,
                ": it saves the same, but ranks or finishes otherwise, or has other effects"
            );
        };
        let near = |saved: &[u8]| hex::encode(&saved[at..saved.len().min(at + 16)]);
        write!(f, ", from byte {at}: [{}] became [{}]", near(&self.expected), near(&self.found))
    }
}

/// The same as `Display`, so that `unwrap` prints a sentence and not two whole states.
impl fmt::Debug for Nondeterminism {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl std::error::Error for Nondeterminism {}
