//! What a member tells its game.

use std::sync::Arc;
use std::{fmt, io};

use skidline_league_client::{self as client, About, PaperKind, RaceState};
use skidline_net::{FileError, SeatTaken};

/// News of a [`Member`](crate::Member). Each prints as a sentence for the player.
#[derive(Debug)]
#[non_exhaustive]
pub enum Event {
    /// The data folder is open, and there is no race to rejoin. If there is one, `Called` comes in its place.
    Ready,
    /// The answer to [`greet`](crate::Member::greet).
    Greeted(Box<About>),
    /// The player is in the queue. It is told at first, and again after a holdup.
    Waiting,
    /// So many wait for this mode and build, the player too. It is told after a few seconds in the queue, and at each change.
    /// A game can then offer a race against bots.
    QueueLength(u32),
    /// The member keeps trying, since this may pass.
    HeldUp(client::Error),
    /// The player has a [race](crate::Member::race). Start it at once: the rivals wait for a few seconds.
    Called,
    /// Too few players came. Abandon the `Player`, and queue again.
    CalledOff,
    /// The answer to [`leave_queue`](crate::Member::leave_queue).
    LeftQueue,
    /// The league has saved a paper, of this process or an earlier one, and has signed a receipt.
    Confirmed {
        /// The race's name.
        race: String,
        /// What was handed in.
        paper: PaperKind,
        /// What has become of the race.
        state: RaceState,
    },
    /// Something that the player may like to know, and need not act on.
    Note(String),
    /// Something has gone wrong, as with the disk, and the member carries on without it.
    Warning(String),
    /// The player is not in the queue. If the member could not be opened, or has made way for a later launch, `Closed` follows.
    Failed(Error),
    /// The last event. After [`close`](crate::Member::close), nothing is left to hand in.
    Closed,
}

/// Why a member can't be opened, or can't queue.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// The league has refused, or is not the one whose key is pinned.
    #[error(transparent)]
    League(#[from] client::Error),
    /// A data folder holds one key, and is for one member at a time.
    #[error("another process is in a league with this key: give another data folder")]
    InUse,
    /// This is a second launch, and the first is still racing.
    #[error(transparent)]
    SeatTaken(#[from] SeatTaken),
    /// A later launch took the player's seat, as it may while a game is frozen. The race goes on there.
    #[error("this game was launched again, and that launch has taken your seat")]
    Replaced,
    /// The data folder, or a key in it, can't be used.
    #[error(transparent)]
    File(#[from] FileError),
    /// There is no socket or thread to be had, or the league's call makes no sense.
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Takes an event to the game, from any thread.
pub(crate) type Tell = Arc<dyn Fn(Event) + Send + Sync>;

impl Event {
    /// Whether it confirms a result or a record of a race whose result the league has counted.
    pub fn is_counted(&self) -> bool {
        let Event::Confirmed { paper, state, .. } = self else { return false };
        !matches!(paper, PaperKind::Proof) && matches!(state, RaceState::Finished | RaceState::Void)
    }
}

impl fmt::Display for Event {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(match self {
            Event::Ready => "You may queue.",
            Event::Greeted(_) => "The league has answered.",
            Event::Waiting => "Waiting for rivals",
            Event::QueueLength(1) => "Nobody else is in the queue.",
            Event::QueueLength(count) => return write!(out, "{count} players are in the queue."),
            Event::HeldUp(error) => return write!(out, "Waiting, since {error}"),
            Event::Called => "You have a race.",
            Event::CalledOff => "The race is called off: too few of its players came",
            Event::LeftQueue => "You have left the queue.",
            Event::Confirmed { paper, state, .. } => paper.news(*state),
            Event::Note(text) | Event::Warning(text) => text,
            Event::Failed(error) => return error.fmt(out),
            Event::Closed => "You have left the league.",
        })
    }
}
