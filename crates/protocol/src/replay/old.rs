//! A replay of an earlier version: the game as the frozen reader sees it, and its answer in today's words.

use skidline_frozen as frozen;
use skidline_frozen::replay::{File, Invalid, Race};

use super::{InvalidReplay, Replay, Replayed};
use crate::protocol::version::old;
use crate::{Frame, Game, Input, PerSeat, Roster, Seat, Statement};

struct Rerun<G: Game> {
    game: G,
    protocol: u32,
    seats: usize,
    start: G::State,
    state: G::State,
}

fn list<T: FromIterator<frozen::Seat>>(seats: impl IntoIterator<Item = Seat>) -> T {
    seats.into_iter().filter_map(old::seat).collect()
}

impl<G: Game> Race for Rerun<G> {
    fn restart(&mut self) {
        self.state.clone_from(&self.start);
    }

    fn step(&mut self, frame: frozen::Frame, inputs: &frozen::PerSeat<Option<u64>>) {
        let inputs = inputs.0.map(|bits| bits.map(G::Input::from_bits));
        self.game.step(&mut self.state, frame.into(), &inputs[..self.seats]);
    }

    fn hash(&self) -> frozen::Hash {
        let mut saved = Vec::new();
        self.game.save_for(self.protocol, &self.state, &mut saved);
        frozen::Hash::of(&saved)
    }

    fn ranking(&self) -> Option<Vec<frozen::Seat>> {
        self.game.ranking(&self.state).map(list)
    }

    fn details(&self) -> frozen::log::Details {
        let it = self.game.details(&self.state);
        frozen::log::Details { tied: list(it.tied), teams: it.teams, payload: it.payload }
    }

    fn standings(&self) -> Vec<frozen::Seat> {
        list(self.game.standings(&self.state))
    }

    fn finished_at(&self, seat: frozen::Seat) -> Option<frozen::Frame> {
        self.game.finished_at(&self.state, seat.into()).map(|Frame(at)| frozen::Frame(at))
    }
}

/// Runs the race of a result whose `evidence` has proved `statement`.
pub fn check<G: Game>(
    roster: &Roster,
    (evidence, statement): (&frozen::result::Evidence, Statement),
    files: &[Replay],
    make_game: impl FnOnce(&str) -> Option<G>,
) -> Result<Replayed<G>, InvalidReplay> {
    let (protocol, seats) = (evidence.version as u32, roster.seats().len());
    let files = files.iter().map(|it| File { headers: &it.old.headers, claims: &it.old.claims });
    let make = |rules: &str| {
        let mut game = make_game(rules)?;
        let state = game.start();
        Some(Rerun { game, protocol, seats, start: state.clone(), state })
    };
    let it = frozen::replay::check(&old::roster(roster), evidence, &Vec::from_iter(files), make)?;
    let inputs = |old: &frozen::PerSeat<_>| PerSeat::from_fn(|seat| *old.0.get(seat.index())?);
    let change = |it: &frozen::log::Decision| {
        (it.frame.into(), it.seat.into(), it.change.into(), it.why.into())
    };
    Ok(Replayed {
        game: it.race.game,
        statement,
        last: it.last.into(),
        changes: it.changes.iter().map(change).collect(),
        fork: it.fork.map(|(frame, seat)| (frame.into(), seat.into())),
        unconfirmed_removals: it.unconfirmed_removals.into(),
        seats,
        inputs: it.inputs.iter().map(inputs).collect(),
    })
}

impl From<Invalid> for InvalidReplay {
    fn from(problem: Invalid) -> InvalidReplay {
        match problem {
            Invalid::Result(problem) => Self::Result(problem.into()),
            Invalid::Empty => Self::Empty,
            Invalid::OtherRace { file } => Self::OtherRace { file },
            Invalid::OtherGame => Self::OtherGame,
            Invalid::Forged { file, seat, frame, through } => Self::Forged {
                file,
                seat: seat.into(),
                frame: frame.into(),
                through: through.into(),
            },
            Invalid::Missing { seat, frame, through } => {
                Self::Missing { seat: seat.into(), frame: frame.into(), through: through.into() }
            }
            Invalid::Forked { seat, frame } => {
                Self::Forked { seat: seat.into(), frame: frame.into() }
            }
            Invalid::OtherEnd { frame, what } => Self::OtherEnd { frame: frame.into(), what },
        }
    }
}
