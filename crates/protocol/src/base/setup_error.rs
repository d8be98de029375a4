//! Why a peer may not race.

use crate::{BadRanking, PROTOCOL_VERSION, Roster};

/// The most that a game's [saved](crate::Game::save) state may take: 64 MiB. A player who rejoins has to fetch all of it.
pub const MAX_STATE_BYTES: usize = 64 << 20;

/// Why a session could not be made.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SetupError {
    /// `Setup::key` has no seat.
    #[error("the key is not in the roster")]
    NotInRoster,
    /// The roster was read from a file that names no first lives.
    #[error(
        "the roster has no \"first_lives\", so its race could be run twice and have two results. Each process must \
         first announce a life, for the roster to list in seat order: see `draw_first_life`, `skidline_draw_life` \
         in C, `Race.DrawLife` in C#, or `skidline peer --announce`"
    )]
    NoFirstLives,
    /// A value of `Setup::config` is out of its range.
    #[error("bad settings: {0}")]
    Config(&'static str),
    /// The game's starting state is over [`MAX_STATE_BYTES`].
    #[error(
        "the game's saved state takes {0} bytes, and the limit is {MAX_STATE_BYTES}: a player who dropped out could \
         not fetch it in time. Save only what changes in a race"
    )]
    StateTooBig(usize),
    /// The [teams](crate::Details::teams) of the game's starting state don't fit the roster.
    #[error(transparent)]
    Teams(BadRanking),
    /// The game has a [ranking](crate::Game::ranking) before its first frame.
    #[error(
        "the game gives a ranking for its starting state, and must give none until the race is over"
    )]
    AlreadyOver,
    /// The roster names another [version](PROTOCOL_VERSION) of the protocol.
    #[error(
        "this race is for version {roster} of the protocol, and this program speaks version {PROTOCOL_VERSION}"
    )]
    OtherProtocol {
        /// The roster's.
        roster: u32,
    },
    /// The roster names another [build](crate::Game::build) of the game.
    #[error("this race is for build {roster:?} of the game, and this is build {own:?}")]
    OtherBuild {
        /// The roster's.
        roster: String,
        /// This game's.
        own: String,
    },
}

impl Roster {
    /// Whether this library, in this `build` of a game, may race. A session checks that as it is made.
    pub fn check_build(&self, build: &str) -> Result<(), SetupError> {
        if let Some(roster) = self.protocol().filter(|&it| it != PROTOCOL_VERSION) {
            return Err(SetupError::OtherProtocol { roster });
        }
        let other = self.build().filter(|&it| it != build);
        other.map_or(Ok(()), |it| {
            Err(SetupError::OtherBuild { roster: it.into(), own: build.into() })
        })
    }
}
