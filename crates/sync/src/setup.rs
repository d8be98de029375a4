//! What a session is made from, and what it says of itself.

use crate::{Config, Frame, Life, PROTOCOL_VERSION, Roster, SecretKey, Time};

/// What a session needs besides its game.
#[derive(Clone, Debug)]
pub struct Setup {
    /// Who is racing.
    pub roster: Roster,
    /// This player's key, which must be in the roster.
    pub key: SecretKey,
    /// Fresh random bytes. A process that reuses an earlier life will look like a cheater.
    pub life: Life,
    /// The settings.
    pub config: Config,
}

impl Setup {
    /// A setup with the default settings.
    pub fn new(roster: Roster, key: SecretKey, life: Life) -> Setup {
        Setup { roster, key, life, config: Config::default() }
    }
}

/// Why a session could not be made.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SetupError {
    /// [`Setup::key`] has no seat.
    #[error("the key is not in the roster")]
    NotInRoster,
    /// A value of [`Setup::config`] is out of its range.
    #[error("bad settings: {0}")]
    Config(&'static str),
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

/// What one [`Session::tick`](crate::Session::tick) came to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use = "the session says when to call it next"]
pub struct Tick {
    /// A newer frame than the last is ready in [`Session::screen`](crate::Session::screen).
    pub show: Option<Frame>,
    /// Where the race stands.
    pub status: Status,
    /// When to call again. `None` once there is nothing left to do for anyone.
    pub wake: Option<Wake>,
}

/// When to call [`Session::tick`](crate::Session::tick) again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Wake {
    /// The latest time, by the caller's clock.
    pub at: Time,
    /// Whether to call as soon as a datagram comes. If not, datagrams can wait until `at`.
    pub on_datagram: bool,
}

impl Wake {
    /// Wakes for whichever of the two comes first.
    pub fn or(self, other: Wake) -> Wake {
        Wake { at: self.at.min(other.at), on_datagram: self.on_datagram || other.on_datagram }
    }
}

/// Where the race stands for this peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    /// Waiting for the others to show up.
    Lobby,
    /// The start is agreed, and frame 0 is about to come.
    Countdown,
    /// All is well.
    Racing,
    /// The screen is waiting for an input. The controls still count.
    Stalled,
    /// This peer dropped out. Its controls don't count until it has caught up and is readmitted.
    Rejoining,
    /// The racing is over, and the result is being agreed.
    Finishing,
    /// See [`Session::ending`](crate::Session::ending).
    Ended,
}
