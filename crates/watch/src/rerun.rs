//! A recorded race, checked once and then shown from any frame.

use skidline_sync::{
    Frame, Game, InvalidReplay, MalformedReplay, RaceResult, Recording, Replay, Replayed, Roster,
};

/// It keeps about this many states to seek from, however long the race.
const BOOKMARKS: i32 = 64;

/// Why some files show no race.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
#[non_exhaustive]
pub enum BadRecording {
    #[error("the race's roster is missing")]
    NoRoster,
    #[error("the race's result is missing")]
    NoResult,
    #[error(transparent)]
    Malformed(#[from] MalformedReplay),
    #[error("the replay is rejected: {0}")]
    Invalid(#[from] InvalidReplay),
}

/// A race that its replay confirms, at one of its frames.
pub struct Rerun<G: Game> {
    /// The game, the statement and all the inputs.
    pub race: Replayed<G>,
    /// The roster that came with the files. The race is proved only to whoever trusts it.
    pub roster: Roster,
    /// The result that the inputs lead to.
    pub result: RaceResult,
    frame: Frame,
    /// Before that frame, and after it.
    states: [G::State; 2],
    /// The start, and the state after each stride from there, as far as it has come.
    bookmarks: Vec<G::State>,
}

impl<G: Game> Rerun<G> {
    /// Takes a roster, a result and replays, and checks them as [`Replayed::check`] does.
    ///
    /// They may be separate files, in any order, or one: `cat roster.json result.json *.replay`.
    pub fn open(
        files: &[impl AsRef<[u8]>],
        make_game: impl FnOnce(&str) -> Option<G>,
    ) -> Result<Self, BadRecording> {
        let (mut roster, mut result, mut replays) = (None, None, Vec::new());
        for file in files.iter().map(AsRef::as_ref) {
            let parts = Recording::split(file);
            (roster, result) = (roster.or(parts.roster), result.or(parts.result));
            replays.push(Replay::parse(parts.inputs)?);
        }
        let (roster, result) =
            (roster.ok_or(BadRecording::NoRoster)?, result.ok_or(BadRecording::NoResult)?);
        let mut race = Replayed::check(&roster, &result, &replays, make_game)?;
        let start = race.game.start();
        let (states, bookmarks) = ([start.clone(), start.clone()], vec![start]);
        Ok(Rerun { race, roster, result, frame: Frame::START, states, bookmarks })
    }

    /// The frame that it is at. It begins at [`Frame::START`].
    pub fn frame(&self) -> Frame {
        self.frame
    }

    /// The state before that frame, and the one after it.
    pub fn states(&self) -> &[G::State; 2] {
        &self.states
    }

    /// Goes to `frame`, or to the nearest that the race has.
    pub fn seek(&mut self, frame: Frame) {
        let (frame, stride) =
            (frame.clamp(Frame::START, self.race.last), self.race.last.0.max(0) / BOOKMARKS + 1);
        // One that is before it, so that there is a state to blend from.
        let mark =
            ((frame - Frame::START - 1).max(0) / stride).min(self.bookmarks.len() as i32 - 1);
        if !(Frame::START + mark * stride..=frame).contains(&self.frame) {
            self.frame = Frame::START + mark * stride;
            self.states.fill(self.bookmarks[mark as usize].clone());
        }
        while self.frame < frame {
            self.frame = self.frame + 1;
            let ([previous, state], inputs) = (&mut self.states, self.race.inputs(self.frame));
            previous.clone_from(state);
            self.race.game.step(state, self.frame, &inputs);
            if self.frame == Frame::START + self.bookmarks.len() as i32 * stride {
                self.bookmarks.push(state.clone());
            }
        }
    }
}
