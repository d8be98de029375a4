//! The check that lets an engine's own frames come between its steps.

use std::collections::VecDeque;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use super::{Detour, Look, Nondeterminism, Ways};
use crate::{Fields, Frame, Game, Seat, Seats};

/// So many bytes of saved states are kept, to say how a frame differs. Of later frames it can say only that they do.
const MOST_KEPT: usize = 256 << 20;

/// [`check_determinism`](super::check_determinism) for a game that asks anything of an engine: [`poll`](PacedCheck::poll) it once in each of the engine's frames.
///
/// In a race one peer plays some frames at once, where another plays them with the engine's own frames between. So the first poll is all of
/// `check_determinism`, and each later one plays a frame of that again. It finds only what its inputs bring about, so make the karts collide.
// All of it, and not a part at a time: the longer an engine has not run, the more of what it keeps is out of date. See `journal/godot.md`.
pub struct PacedCheck<G: Game, F> {
    game: G,
    input: F,
    seats: Seats,
    frames: u32,
    /// From the first poll on. No poll steps it twice.
    paced: Option<(Frame, G::State)>,
    /// What that has yet to play.
    ahead: VecDeque<Played<G::Input>>,
    verdict: Option<Result<Frame, Nondeterminism>>,
}

struct Played<I> {
    inputs: Vec<Option<I>>,
    hash: u64,
    saved: Option<Vec<u8>>,
}

fn hash(look: &Look) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(look)
}

impl<G: Game, F: FnMut(Frame, Seat) -> Option<G::Input>> PacedCheck<G, F> {
    /// The arguments are those of [`check_determinism`](super::check_determinism). Nothing is played yet.
    pub fn new(game: G, seats: usize, frames: u32, input: F) -> Self {
        let (seats, ahead) = (Seats::first(seats), VecDeque::new());
        PacedCheck { game, input, seats, frames, paced: None, ahead, verdict: None }
    }

    /// Goes on. In the end it gives the last frame played or the first that differs, and does so from then on.
    pub fn poll(&mut self) -> Option<Result<Frame, Nondeterminism>> {
        if self.verdict.is_none() {
            let played = if self.paced.is_none() { self.play_at_once() } else { self.play_one() };
            self.verdict = played.map(|it| self.ahead.is_empty().then_some(it)).transpose();
        }
        self.verdict.clone()
    }

    /// The state that it has come to. Draw it as in a race, since drawing may be what upsets the game.
    pub fn state(&self) -> Option<&G::State> {
        self.paced.as_ref().map(|it| &it.1)
    }

    /// The game.
    pub fn game(&self) -> &G {
        &self.game
    }

    fn play_at_once(&mut self) -> Result<Frame, Nondeterminism> {
        let (mut ways, mut kept) = (Ways::start(&mut self.game, self.seats)?, 0);
        self.paced = Some((ways.frame, ways.straight.clone()));
        while !ways.has_played(self.frames) {
            let (inputs, look) = (ways.advance(&mut self.game, &mut self.input)?, &ways.expected);
            kept = look.saved.len().saturating_add(kept);
            let saved = (kept <= MOST_KEPT).then(|| look.saved.clone());
            self.ahead.push_back(Played { inputs, hash: hash(look), saved });
        }
        Ok(ways.frame)
    }

    fn play_one(&mut self) -> Result<Frame, Nondeterminism> {
        let (game, next) = (&mut self.game, self.paced.as_mut().zip(self.ahead.pop_front()));
        let ((frame, state), played) = next.expect("there is a verdict once none is left");
        *frame = *frame + 1;
        game.step(state, *frame, &played.inputs);
        let look = Look::at(game, state, self.seats);
        if hash(&look) == played.hash {
            return Ok(*frame);
        }
        let expected = played.saved.as_ref().and_then(|it| game.load(it));
        let fields = expected.map(|it| Fields::of(game, &it).differences(&Fields::of(game, state)));
        let (expected, fields) = (played.saved.unwrap_or_default(), fields.unwrap_or_default());
        Err(Nondeterminism {
            frame: *frame,
            detour: Detour::Pause,
            expected,
            found: look.saved,
            fields,
        })
    }
}
