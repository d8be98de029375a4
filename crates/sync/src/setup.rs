//! What a session is made from, and what it says of itself.

use crate::{Config, Frame, Life, Roster, SecretKey, Time};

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
