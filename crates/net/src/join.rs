//! The usual way into a race: one call that leaves nothing to get in the wrong order.

use std::collections::BTreeMap;
use std::io;
use std::net::UdpSocket;

use skidline_sync::{Config, Game, Roster, SecretKey, Setup, SetupError, Statement};

use crate::{DataFolder, Player, RosterFile, Threads, Udp, fresh_life};

/// Why [`Player::join`] gave no player.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum JoinError {
    /// The data folder has this race's verified result, saved by an earlier process.
    #[error("the race is over, and its result is in the data folder")]
    AlreadyOver(Box<Statement>),
    /// The key or the settings are wrong, or the race is for another build.
    #[error(transparent)]
    Setup(#[from] SetupError),
    /// The socket, or the thread that reads it, can't be set up.
    #[error("the socket can't be used: {0}")]
    Socket(#[from] io::Error),
}

impl JoinError {
    pub(crate) fn unless_open(data: &DataFolder, roster: &Roster) -> Result<(), JoinError> {
        data.saved_result(roster).map_or(Ok(()), |it| Err(JoinError::AlreadyOver(Box::new(it))))
    }
}

impl<G: Game> Player<G> {
    /// Joins a race over plain UDP, or after a crash rejoins it: the call is the same.
    ///
    /// `socket` should be bound to this seat's address in `roster`. The wait for the other players
    /// begins now, so load the game first and [`refresh`](Player::refresh) straight away.
    ///
    /// If the roster names first lives, this only rejoins. To begin that race, [`start`](Player::start)
    /// with the life that this process announced. Draw it with [`fresh_life`], keep it only in memory,
    /// and use it once. Never take it from the roster or a disk: a restart would then pass for the
    /// process that it replaces.
    pub fn join(
        game: G,
        config: Config,
        key: SecretKey,
        roster: &RosterFile,
        socket: UdpSocket,
        data: DataFolder,
    ) -> Result<Self, JoinError> {
        let udp = Udp::new(socket, roster.routes(&BTreeMap::new()))?;
        let setup = Setup { config, ..Setup::new(roster.roster.clone(), key, fresh_life()) };
        Player::start(game, setup, udp, data, Threads::Two)
    }
}
