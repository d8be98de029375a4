//! A test of a game's determinism that needs no network.

use std::fmt;

use crate::base::divergence::first_difference;
use crate::base::game::saved;
use crate::{Config, Details, Difference, Fields, Frame, Game, Input, Seat, Seats};

/// The first frame at which two ways to the same state gave different ones.
#[derive(Clone, PartialEq, Eq)]
pub struct Nondeterminism {
    /// The frame that was just simulated, or [`Frame::START`].
    pub frame: Frame,
    /// What was done that should have made no difference.
    pub detour: Detour,
    /// The saved state of a game that was played straight through.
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
}

/// Plays `game` for `frames` frames or to its end, and finds the first frame that a rollback, or
/// saving and loading, would change. It does both on every frame. Gives the last frame played.
///
/// `input` is asked once for each of `seats` in each frame; `None` is a seat that has dropped out.
/// It can't find what differs only between machines, such as floating point: a race reports that
/// as [`Event::Diverged`](crate::Event::Diverged).
pub fn check_determinism<G: Game>(
    game: &mut G,
    seats: usize,
    frames: u32,
    mut input: impl FnMut(Frame, Seat) -> Option<G::Input>,
) -> Result<Frame, Nondeterminism> {
    let [mut straight, mut rolled, mut spare, mut reloaded] = [(); 4].map(|()| game.start());
    let (mut frame, seats) = (Frame::START, Seats::first(seats));
    let mut expected = Look::at(game, &straight, seats);
    expected.compare(game, [&straight, &rolled], seats, (frame, Detour::Start))?;
    for _ in 0..frames {
        if expected.ranking.is_some() {
            break;
        }
        let refused = || expected.differs(Vec::new(), frame, Detour::Reload);
        reloaded = game.load(&Look::at(game, &reloaded, seats).saved).ok_or_else(refused)?;
        frame = frame + 1;
        let inputs: Vec<_> = seats.iter().map(|seat| input(frame, seat)).collect();
        game.step(&mut straight, frame, &inputs);
        expected = Look::at(game, &straight, seats);

        spare.clone_from(&rolled);
        guess_wrongly(game, &mut spare, frame, &inputs);
        spare.clone_from(&rolled);
        game.step(&mut spare, frame, &inputs);
        std::mem::swap(&mut rolled, &mut spare);
        expected.compare(game, [&straight, &rolled], seats, (frame, Detour::Rollback))?;

        game.step(&mut reloaded, frame, &inputs);
        expected.compare(game, [&straight, &reloaded], seats, (frame, Detour::Reload))?;
    }
    Ok(frame)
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
#[derive(PartialEq)]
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
        };
        write!(f, "frame {} differs after {detour}", self.frame)?;
        if let Some((first, rest)) = self.fields.split_first() {
            write!(f, ": {first}")?;
            return if rest.is_empty() { Ok(()) } else { write!(f, ", and {} more", rest.len()) };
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
