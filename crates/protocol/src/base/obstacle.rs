//! What can keep a race from a result, in terms that a game can show.

use std::fmt;
use std::time::Duration;

use crate::{Frame, Seats};

/// What is holding up the race.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum Obstacle {
    /// These seats were set up differently from this one, so neither can admit the other.
    Settings {
        /// The first thing that differs.
        setting: Setting,
        /// Whose it is.
        seats: Seats,
    },
    /// These seats are out of touch, and the rest are no quorum.
    Absent(Seats),
    /// This process restarted or came late, and too few others are in touch to admit it.
    NotAdmitted,
    /// This seat was launched again, and the later process has it. This one ends, and the race goes on.
    Replaced,
    /// The game is not deterministic, and no state has a quorum for the others to repair theirs by.
    Diverged {
        /// The checkpoint. The states parted after the one before it.
        frame: Frame,
        /// The seats whose state there is not this peer's.
        seats: Seats,
    },
    /// A quorum is in touch, but has certified nothing for 13 s, or for 3 s more than a longer rejoin window.
    Undecided,
    /// A quorum is in touch, but its frames stand still, or its finish is not signed, or it has certified nothing for
    /// as long, for want of these seats as far as this peer can tell. It is no proof that they are at fault.
    Stuck(Seats),
}

/// A race that has begun and can't go on: whom it waits for, as far as this peer can tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Holdup {
    /// The seats that are missing. There may be none, if all are there and agree on nothing.
    pub missing: Seats,
    /// What is left of their [window](crate::Config::rejoin_window). The race still goes on if they come later.
    pub time_left: Duration,
}

impl Holdup {
    /// Whether the window has passed. The player may then wait on, leave at once, or finish unranked.
    pub fn is_overdue(self) -> bool {
        self.time_left.is_zero()
    }
}

/// A race can't be finished unranked unless its [`Holdup`] is overdue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a race can be finished unranked only once it has been held up for a whole rejoin window")]
pub struct NotOverdue;

/// Something that every peer must have the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Setting {
    /// [`Config::input_delay`](crate::Config::input_delay).
    InputDelay,
    /// [`Config::max_rollback`](crate::Config::max_rollback).
    MaxRollback,
    /// [`Config::checkpoint_interval`](crate::Config::checkpoint_interval).
    CheckpointInterval,
    /// [`Config::rejoin_window`](crate::Config::rejoin_window).
    RejoinWindow,
    /// [`Game::rules`](crate::Game::rules).
    Rules,
    /// What [`Game::start`](crate::Game::start) gives.
    StartingState,
    /// The [version of the protocol](crate::PROTOCOL_VERSION): one of the two has to upgrade.
    Protocol,
}

impl fmt::Display for Obstacle {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let seats = match *self {
            Obstacle::Settings { setting, seats } => {
                write!(f, "{setting} differs from that of").map(|()| seats)
            }
            Obstacle::Absent(seats) => write!(f, "no quorum without").map(|()| seats),
            Obstacle::Stuck(seats) => write!(f, "the race is waiting for").map(|()| seats),
            Obstacle::Diverged { frame, seats } => {
                write!(f, "the state at frame {frame} differs from that of").map(|()| seats)
            }
            Obstacle::NotAdmitted => return write!(f, "no quorum is left to let this process in"),
            Obstacle::Replaced => return write!(f, "another process has taken over this seat"),
            Obstacle::Undecided => return write!(f, "the players agreed on nothing for too long"),
        }?;
        let numbers = Vec::from_iter(seats.iter().map(|seat| seat.to_string())).join(", ");
        write!(f, " {} {numbers}", if seats.len() == 1 { "seat" } else { "seats" })
    }
}

impl fmt::Display for Setting {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Setting::InputDelay => "the input delay",
            Setting::MaxRollback => "the rollback limit",
            Setting::CheckpointInterval => "the checkpoint interval",
            Setting::RejoinWindow => "the rejoin window",
            Setting::Rules => "the text of the game's rules",
            Setting::StartingState => "the starting state",
            Setting::Protocol => "the version of the protocol",
        })
    }
}
