//! The loop around a session: datagrams in, a tick, datagrams out, the result to disk, sleep.

use std::io;
use std::net::SocketAddr;
use std::time::{Duration, UNIX_EPOCH};

use skidline_sync::{
    Divergence, Ending, Frame, Node, PerSeat, Roster, Seat, Status, Tick, Time, Wake,
};

use crate::replay_file::ReplayFile;
use crate::start_note::StartNote;
use crate::{DataFolder, Transport, now};

/// How long one tick may spend reading datagrams before the game gets its turn.
const DRAIN_BUDGET: Duration = Duration::from_millis(2);

/// What a [`Peer`] drives: a [`Node`], or a wrapper that records or disturbs one.
pub trait Endpoint {
    /// As [`Node::roster`].
    fn roster(&self) -> &Roster;
    /// As [`Node::recall_start`].
    fn recall_start(&mut self);
    /// As [`Node::receive`].
    fn receive(&mut self, now: Time, arrived: Time, datagram: &[u8]) -> Option<Seat>;
    /// As [`Node::tick`]. The datagrams hit the wire when `send` is dropped.
    fn tick(&mut self, now: Time, send: impl FnMut(Seat, &[u8])) -> Tick;
    /// As [`Node::locate`].
    fn locate(&mut self, seat: Seat, known: Option<SocketAddr>) -> Option<SocketAddr>;
    /// As [`Node::ending`].
    fn ending(&self) -> Option<&Ending>;
    /// As [`Node::last_divergence`].
    fn last_divergence(&self) -> Option<&Divergence> {
        None
    }
    /// As [`Node::take_replay`].
    fn take_replay(&mut self) -> Vec<u8>;
}

/// Its caller passes the messages to and from the simulation.
impl Endpoint for Node {
    fn roster(&self) -> &Roster {
        Node::roster(self)
    }

    fn recall_start(&mut self) {
        Node::recall_start(self)
    }

    fn receive(&mut self, now: Time, arrived: Time, datagram: &[u8]) -> Option<Seat> {
        Node::receive(self, now, arrived, datagram)
    }

    fn tick(&mut self, now: Time, send: impl FnMut(Seat, &[u8])) -> Tick {
        Node::tick(self, now, send);
        Tick { show: None, status: self.status(), wake: self.wake() }
    }

    fn locate(&mut self, seat: Seat, known: Option<SocketAddr>) -> Option<SocketAddr> {
        Node::locate(self, seat, known)
    }

    fn ending(&self) -> Option<&Ending> {
        Node::ending(self)
    }

    fn last_divergence(&self) -> Option<&Divergence> {
        Node::last_divergence(self)
    }

    fn take_replay(&mut self) -> Vec<u8> {
        Node::take_replay(self)
    }
}

/// An [`Endpoint`] on a real network, for a caller that ticks when it is told to. A game wants a [`Player`](crate::Player).
pub struct Peer<E, T> {
    session: E,
    transport: T,
    data: DataFolder,
    replay: ReplayFile,
    start: StartNote,
    /// The roster's deadline for the start, in Unix time, until it passes or the lobby is over.
    start_by: Option<Duration>,
    /// The race is over, and its result, if it has one, is on disk.
    saved: bool,
    /// The frame of the last divergence that was saved.
    diverged: Option<Frame>,
}

impl<E: Endpoint, T: Transport> Peer<E, T> {
    /// Joins the parts. The session must have been made with the time of [`now`].
    pub fn new(mut session: E, transport: T, data: DataFolder) -> Self {
        let start = StartNote::new(&data, session.roster());
        if start.is_on_disk() {
            session.recall_start();
        }
        let replay = ReplayFile::new(data.replay_path());
        let start_by = session.roster().start_by().map(Duration::from_secs);
        Peer { session, transport, data, replay, start, start_by, saved: false, diverged: None }
    }

    /// Takes in what has arrived, advances the race, and sends.
    ///
    /// Go on until [`Tick::wake`] is `None`: after the end a peer lingers for stragglers.
    /// It fails only if the socket is broken or the disk can't take the result or the note
    /// of the start, or at the very last if the replay could not be written.
    pub fn tick(&mut self) -> io::Result<Tick> {
        self.mind_the_deadline();
        let backlog = self.drain()?;
        let mut outbox = Outbox(&mut self.transport);
        let mut tick = self.session.tick(now(), move |to, bytes| outbox.send(to, bytes));
        self.transport.relocate(|seat, known| self.session.locate(seat, known));
        self.replay.append(&self.session.take_replay());
        self.start_by.take_if(|_| tick.status != Status::Lobby);
        self.start.follow(tick.status)?;
        self.save()?;
        if tick.wake.is_none() {
            self.replay.check()?;
        }
        if backlog && let Some(wake) = &mut tick.wake {
            wake.at = now();
        }
        Ok(tick)
    }

    /// Sleeps until the next tick is due. A game that sleeps in its own way need not call it.
    pub fn wait(&mut self, wake: Wake) -> io::Result<()> {
        self.transport.wait(wake)
    }

    /// How the race ended, once any result is safely on disk.
    pub fn ending(&self) -> Option<&Ending> {
        self.session.ending().filter(|_| self.saved)
    }

    /// The session.
    pub fn session(&self) -> &E {
        &self.session
    }

    /// The session, for example to leave the race.
    pub fn session_mut(&mut self) -> &mut E {
        &mut self.session
    }

    /// The transport, for one that has settings of its own.
    pub fn transport_mut(&mut self) -> &mut T {
        &mut self.transport
    }

    /// A clock that reads before 1970 can't show that there is still time.
    fn mind_the_deadline(&mut self) {
        let passed = |by: &mut Duration| UNIX_EPOCH.elapsed().ok().is_none_or(|now| now > *by);
        if self.start_by.take_if(passed).is_some() {
            self.session.recall_start();
        }
    }

    /// Reads datagrams until there are none or the budget is spent. Says whether some are left.
    fn drain(&mut self) -> io::Result<bool> {
        let deadline = now() + DRAIN_BUDGET;
        loop {
            let mut homes = PerSeat::default();
            let more = self.transport.receive(|arrival| {
                if let Some(seat) = self.session.receive(now(), arrival.at, arrival.bytes) {
                    homes[seat] = Some(arrival.source);
                }
            })?;
            for (seat, home) in homes.iter() {
                home.inspect(|&source| self.transport.follow(seat, source));
            }
            if !more || now() >= deadline {
                return Ok(more);
            }
        }
    }

    fn save(&mut self) -> io::Result<()> {
        if let Some(divergence) = self.session.last_divergence()
            && self.diverged.replace(divergence.frame) != Some(divergence.frame)
        {
            // These files are for debugging, and not worth ending a race for.
            if let Err(error) = self.data.save_divergence(divergence) {
                tracing::warn!(target: "skidline", %error, "the diverged states were not saved");
            }
        }
        if let Some(ending) = self.session.ending().filter(|_| !self.saved) {
            // First, because a process that finds the result does not race again.
            self.replay.sync();
            ending.result().map(|result| self.data.save(result)).transpose()?;
            self.saved = true;
        }
        Ok(())
    }
}

/// Flushes when dropped, so that the datagrams of a tick go in one batch and yet before its physics.
struct Outbox<'a, T: Transport>(&'a mut T);

impl<T: Transport> Outbox<'_, T> {
    fn send(&mut self, to: Seat, datagram: &[u8]) {
        self.0.send(to, datagram);
    }
}

impl<T: Transport> Drop for Outbox<'_, T> {
    fn drop(&mut self) {
        self.0.flush();
    }
}
