//! The usual way into a race: one call that leaves nothing to get in the wrong order.

use std::collections::BTreeMap;
use std::io;
use std::net::UdpSocket;

use skidline_sync::{Config, Game, SecretKey, Setup, SetupError, Statement};

use crate::{DataFolder, FileError, Player, RosterFile, SeatTaken, Threads, Udp, with_own_life};

/// Why [`Player::join`] gave no player.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum JoinError {
    /// The data folder has this race's verified result, saved by an earlier process. If that was moments ago, it has been
    /// [passed on](crate::Saved::pass_on) first, which can take 11 s.
    #[error("the race is over, and its result is in the data folder")]
    AlreadyOver(Box<Statement>),
    /// The data folder has a result that may be this race's, and either the disk or this version of the program can't read it.
    #[error(transparent)]
    UnreadableResult(#[from] FileError),
    /// This is a second launch, and the first is still racing. Nothing has been sent.
    #[error(transparent)]
    SeatTaken(#[from] SeatTaken),
    /// The key or the settings are wrong, the roster has no first lives, or the race is for another build.
    #[error(transparent)]
    Setup(#[from] SetupError),
    /// The socket, or the thread that reads it, can't be set up.
    #[error("the socket can't be used: {0}")]
    Socket(#[from] io::Error),
}

impl<G: Game> Player<G> {
    /// Joins a race over plain UDP, or after a crash rejoins it: the call is the same.
    ///
    /// `socket` should be bound to this seat's address in `roster`, best by [`bind_seat`](crate::bind_seat). The wait for the other players
    /// begins now, so load the game first and [`refresh`](Player::refresh) straight away.
    ///
    /// It helps to start the race only if the roster names a life that this process has
    /// [drawn](crate::draw_first_life), and only the first time. So no restart can run the race again.
    /// If another process on this machine has the seat, it waits up to 3 s to see whether that is frozen, and otherwise gives way.
    pub fn join(
        game: G,
        config: Config,
        key: SecretKey,
        roster: &RosterFile,
        socket: UdpSocket,
        data: DataFolder,
    ) -> Result<Self, JoinError> {
        let udp = Udp::new(socket, roster.routes(&BTreeMap::new()))?;
        with_own_life(&roster.roster, &key.public(), |life| {
            let setup = Setup { config, ..Setup::new(roster.roster.clone(), key, life) };
            Player::start(game, setup, udp, data, Threads::Two)
        })
    }
}
