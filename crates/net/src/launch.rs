//! The one order in which a launch takes things: its key, its seat, any saved result, its port, and then the folder.
//!
//! A second launch must be turned away before it has taken anything from the first, and a port that is taken must hide neither
//! that nor a result. Each step gives the value that the next one needs, so they can't be taken in another order.

use std::io;
use std::net::{SocketAddr, UdpSocket};

use skidline_sync::{Game, SecretKey, Setup};

use crate::{DataFolder, JoinError, Player, Saved, SeatLock, SeatTaken, Threads, Transport};

/// This process's hold on a key, for a game that is in a lobby, a queue or a party before it knows its race.
///
/// Begin it before the key is bound to any port or relay. It lasts until it [ends](Launch::end), or it, its clones and their players are dropped.
#[derive(Clone, Debug)]
pub struct Launch {
    key: SecretKey,
    lock: SeatLock,
}

/// A launch's hold on its seat in one race, or that race's result if it is over. Nothing has been sent yet.
#[derive(Debug)]
pub struct Seating {
    setup: Setup,
    data: DataFolder,
    saved: Option<Saved>,
    /// The seat's, and then the key's. None once the race is over.
    locks: Vec<SeatLock>,
}

impl Launch {
    /// Launches on this machine with one `key` and `purpose` keep each other out.
    ///
    /// It returns at once unless there is another, and then waits until that has gone, has shown that it runs, or has been frozen for 3 s.
    pub fn begin(key: SecretKey, purpose: &[u8]) -> Result<Launch, SeatTaken> {
        Ok(Launch { lock: SeatLock::take_key(&key.public(), purpose)?, key })
    }

    /// The key.
    pub fn key(&self) -> &SecretKey {
        &self.key
    }

    /// Shows that the game runs. Call it some times a second between races: in one, the [`Player`] does. It never waits.
    pub fn beat(&mut self) {
        self.lock.beat();
    }

    /// Binds `address`, or another port if a frozen launch has that, as [`bind_seat`](crate::bind_seat) does.
    pub fn bind(&self, address: SocketAddr) -> io::Result<UdpSocket> {
        self.lock.bind(address)
    }

    /// Lets go of the key, for its clones too. A player that stays on as a leaver keeps only its seat.
    pub fn end(&self) {
        self.lock.let_go();
    }

    /// As [`SeatLock::is_passed_over`].
    pub fn is_passed_over(&self) -> bool {
        self.lock.is_passed_over()
    }

    /// As [`SeatLock::take_was_passed_over`].
    pub fn take_was_passed_over(&self) -> bool {
        self.lock.take_was_passed_over()
    }

    /// As [`Seating::take`], and the race then beats for this launch too.
    pub fn seat(&self, setup: Setup, data: DataFolder) -> Result<Seating, JoinError> {
        let mut seating = Seating::take(setup, data)?;
        seating.locks.extend(seating.saved.is_none().then(|| self.lock.clone()));
        Ok(seating)
    }
}

impl Seating {
    /// Locks the seat, as [`SeatLock::take`] does, and then looks for a [saved](DataFolder::saved) result.
    ///
    /// A game that knows its race from the outset begins here, and needs no [`Launch`].
    pub fn take(setup: Setup, data: DataFolder) -> Result<Seating, JoinError> {
        let seat = setup.roster.seat_of(&setup.key.public());
        let lock = seat.map(|it| SeatLock::take(&setup.roster, it, setup.life)).transpose()?;
        let saved = data.saved(&setup.roster)?;
        let locks = Vec::from_iter(lock.filter(|_| saved.is_none()));
        Ok(Seating { setup, data, saved, locks })
    }

    /// The result that an earlier process saved. If there is one, the race is over.
    pub fn saved(&self) -> Option<&Saved> {
        self.saved.as_ref()
    }

    /// Binds `address`, or another port if a frozen launch has that, as [`bind_seat`](crate::bind_seat) does.
    pub fn bind(&self, address: SocketAddr) -> io::Result<UdpSocket> {
        crate::seat_socket::bind(address, || self.locks.iter().any(|it| it.has_passed))
    }

    /// For a program that drives a [`Peer`](crate::Peer) itself: call it at each tick, and drop this at the ending.
    pub fn beat(&mut self) {
        self.locks.iter_mut().for_each(SeatLock::beat);
    }

    /// Starts the race over the transport that `connect` makes, as [`Player::start`] does.
    ///
    /// A race that is over is [`JoinError::AlreadyOver`] even if `connect` fails, as it does while the last process has the port.
    pub fn start<G: Game, T: Transport + Send + 'static>(
        self,
        game: G,
        connect: impl FnOnce(&Seating) -> io::Result<T>,
        threads: Threads,
    ) -> Result<Player<G>, JoinError> {
        let transport = connect(&self);
        let Seating { setup, data, saved, locks } = self;
        let Some(saved) = saved else {
            return Player::begin(game, setup, transport?, data, threads, locks);
        };
        let _the_result_stands = transport.and_then(|it| saved.pass_on(game, setup, it, || false));
        Err(JoinError::AlreadyOver(Box::new(saved.statement)))
    }
}
