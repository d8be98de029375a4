//! The transport for a native player. It reads the sockets on the node's own thread, which halves the cost of a race.

use std::io;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, poll};
use skidline_net::{Arrival, FOR_THE_PLAYER, PATH_PATIENCE, Transport, Udp};
use skidline_sync::{Roster, Seat, Seats, Time, Wake};

use super::races::RaceId;
use super::server::Socket;
use super::{Shared, lock, now};
use crate::Endpoint;
use crate::endpoint::Claim;

const BATCH: usize = 32;
/// What is left of a relay's limit for each link's race, with a stick on a lossy line. Snapshots get the rest, and at least a quarter.
const RACE_KBIT: u32 = 130;
/// Well within the [`LEASE`](super::LEASE).
const LONGEST_SLEEP: Duration = Duration::from_millis(50);
/// After so many datagrams between two sleeps it wakes for each for this long, or the kernel's queue would fill.
const FLOOD: (usize, Duration) = (64, Duration::from_secs(1));
/// Only there does the kernel say when a datagram came, and `poll` keep to less than a millisecond.
const IS_LINUX: bool = cfg!(target_os = "linux");
const POLL_ERROR: Duration = Duration::from_millis(if IS_LINUX { 0 } else { 2 });

/// A [`Transport`] over an [`Endpoint`], which may serve the next race while the last one lingers.
///
/// It is for a session's datagrams only. Those are encrypted already, and go to a native seat as they are.
pub struct Mesh {
    /// Of the seats that are dialled.
    claim: Claim,
    race: RaceId,
    readers: Vec<(Socket, Udp)>,
    read_since_sleep: usize,
    flooded_until: Time,
    /// The seats that have had no link yet, until the player is told of them.
    unreached: Seats,
    tell_at: Time,
}

/// How a datagram came to a [`Mesh`]. A transport that wraps one must pass it back to [`follow`](Transport::follow).
#[derive(Clone, Copy, Debug)]
pub struct Source {
    /// For a bare one, whether its sender hears nothing from here.
    is_deaf: Option<bool>,
}

impl Mesh {
    /// Starts connecting to every other seat of `roster`. Links that the endpoint has already are used as they are, such as those that it [expects](Endpoint::expect).
    pub fn new(endpoint: &Endpoint, roster: &Roster) -> Mesh {
        Mesh::among(endpoint, roster, roster.seats())
    }

    /// The same for some `seats` only, in a game that reaches the rest in another way.
    pub fn among(endpoint: &Endpoint, roster: &Roster, seats: Seats) -> Mesh {
        let unreached: Seats = seats
            .iter()
            .filter(|&it| roster.key(it).is_some_and(|it| it != endpoint.key()))
            .collect();
        let (race, dialled) = endpoint.0.peek(|board| {
            let (id, race) = board.races.hold(roster.race());
            let has_no_wire =
                |&seat: &Seat| roster.key(seat).is_some_and(|it| !race.wires.contains_key(&it));
            let dialled: Seats = unreached.iter().filter(has_no_wire).collect();
            race.dialled = dialled.iter().filter_map(|it| roster.key(it)).collect();
            (id, dialled)
        });
        *lock(&endpoint.0.shared.bell) = None;
        Mesh {
            claim: Claim::new(endpoint, roster, dialled),
            race,
            readers: Vec::new(),
            read_since_sleep: 0,
            flooded_until: Time(0),
            unreached,
            tell_at: now() + PATH_PATIENCE,
        }
    }

    /// Has `ring` called, on another thread, whenever a datagram comes. That lets a game wait on the other way alone.
    ///
    /// That thread then reads the sockets, and wakes for each datagram.
    pub fn on_datagram(&self, ring: impl Fn() + Send + 'static) {
        *lock(&self.shared().bell) = Some(Box::new(ring));
    }

    fn shared(&self) -> &Shared {
        &self.claim.endpoint.0.shared
    }

    fn tell_of_no_path(&mut self) {
        let Claim { endpoint, roster, .. } = &self.claim;
        for (seat, key) in self.unreached.iter().filter_map(|it| Some((it, roster.key(it)?))) {
            if endpoint.is_linked(&key) {
                self.unreached.remove(seat);
            } else if self.tell_at <= now() {
                self.unreached.remove(seat);
                let why = endpoint.0.peek(|board| board.why_no_path(&key));
                tracing::warn!(target: FOR_THE_PLAYER, "there is no path to seat {seat} by WebRTC. {why}");
            }
        }
    }

    /// Gives the board a batch from each socket that has one, and says whether more may be waiting.
    fn read(&mut self) -> io::Result<bool> {
        let shared = &self.claim.endpoint.0.shared;
        for socket in lock(&shared.board).context.since(self.readers.len()) {
            self.readers
                .push((socket.clone(), Udp::new(socket.1.try_clone()?, Default::default())?));
        }
        let ready = if self.readers.len() > 1 { self.poll(Duration::ZERO) } else { vec![true] };
        let mut more = Ok(false);
        for (((local, _), udp), _) in self.readers.iter_mut().zip(ready).filter(|it| it.1) {
            let before = more?;
            more = shared.act(|board| {
                let more = udp.receive(|Arrival { bytes, at, source }| {
                    self.read_since_sleep += 1;
                    board.handle_datagram(at, source, *local, bytes);
                });
                more.map(|it| it || before)
            });
        }
        more
    }

    /// Which sockets have a datagram, as soon as any has.
    fn poll(&self, at_most: Duration) -> Vec<bool> {
        let sockets = self.readers.iter().map(|((_, it), _)| PollFd::new(it, PollFlags::IN));
        let mut sockets = Vec::from_iter(sockets);
        let _a_signal = poll(&mut sockets, at_most.try_into().ok().as_ref());
        sockets.iter().map(|it| !it.revents().is_empty()).collect()
    }
}

impl Drop for Mesh {
    fn drop(&mut self) {
        lock(&self.shared().board).races.let_go(self.race);
    }
}

impl Transport for Mesh {
    type Source = Source;

    fn send(&mut self, to: Seat, datagram: &[u8]) {
        if let Some(key) = self.claim.roster.key(to) {
            self.shared().act(|board| board.send_in(now(), self.race, &key, datagram));
        }
    }

    /// Each datagram went at once.
    fn flush(&mut self) {}

    fn receive(&mut self, mut deliver: impl FnMut(Arrival<Source>)) -> io::Result<bool> {
        self.tell_of_no_path();
        let more = self.shared().borrow_sockets() && self.read()?;
        let mut delivered = 0;
        let board = || lock(&self.shared().board);
        for it in std::iter::from_fn(|| board().races.get(self.race).inbox.pop()).take(BATCH) {
            let source = Source { is_deaf: Some(it.is_from_the_deaf()) };
            deliver(Arrival { bytes: it.datagram(), at: it.at, source });
            delivered += 1;
        }
        for it in std::iter::from_fn(|| board().poll_dialled(self.race)).take(BATCH) {
            deliver(Arrival { bytes: &it.bytes, at: it.at, source: Source { is_deaf: None } });
            delivered += 1;
        }
        Ok(more || delivered >= BATCH)
    }

    /// It shows that the link is alive, and moves nothing: only a check that is answered says where to send.
    fn follow(&mut self, seat: Seat, source: Source) {
        if let Some((key, is_deaf)) = self.claim.roster.key(seat).zip(source.is_deaf) {
            lock(&self.shared().board).handle_accepted(now(), self.race, &key, is_deaf);
        }
    }

    fn relayed(&self) -> Seats {
        let (board, roster, now) = (lock(&self.shared().board), &self.claim.roster, now());
        let is_relayed = |key| board.path(now, &key) == Some(crate::Path::Relayed);
        roster.seats().filter(|it| roster.key(it).is_some_and(is_relayed))
    }

    /// A relay drops the rest of a second that is over its limit, with no queue to warn of it, and inputs too.
    fn metered(&self) -> Option<(Seats, u32)> {
        let limit = lock(&self.shared().board).context.limit_kbit()?;
        let seats = self.relayed();
        let kbit = limit.saturating_sub(RACE_KBIT * seats.len() as u32).max(limit / 4);
        (!seats.is_empty()).then_some((seats, kbit))
    }

    fn wait(&mut self, wake: Wake) -> io::Result<()> {
        if std::mem::take(&mut self.read_since_sleep) >= FLOOD.0 {
            self.flooded_until = now() + FLOOD.1;
        }
        let until = wake.at.min(now() + LONGEST_SLEEP);
        let is_woken = if !self.shared().borrow_sockets() {
            wake.on_datagram && self.shared().wait_for_seat(self.race, until - now())
        } else if wake.on_datagram || !IS_LINUX || now() < self.flooded_until {
            self.poll((until - now()).saturating_sub(POLL_ERROR)).contains(&true)
        } else {
            false
        };
        if !is_woken {
            std::thread::sleep(until - now());
        }
        Ok(())
    }
}
