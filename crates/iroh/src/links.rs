//! The connections to the other seats, and the datagrams that wait for the game's thread.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use iroh::endpoint::Connection;
use skidline_net::{Arrival, now};
use skidline_sync::{PerSeat, Seat, Seats, Time};

use crate::detour::{PLEA, Way};

/// Two seats may dial each other at the same moment, and both connections then stay open.
const MOST_CONNECTIONS: usize = 2;
/// For each seat apart, so that one seat's flood loses only its own datagrams.
const MOST_WAITING: usize = 256;
/// How many of one seat's datagrams a batch takes.
const TURN: usize = 4;
/// A link that brings nothing for this long needs a detour, and a detour that is not asked for in this long is given up.
const SILENCE: Duration = Duration::from_secs(1);
/// The source of a datagram that came by no connection.
const DETOUR: usize = 0;

/// How datagrams get to a seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Path {
    /// Straight there.
    Direct,
    /// Through the relay.
    Relayed,
}

/// What a [`Mesh`](crate::Mesh) shares with its tasks.
pub struct Links {
    began: Time,
    links: Mutex<PerSeat<Link>>,
    arrived: Condvar,
    interrupted: AtomicBool,
}

#[derive(Default)]
struct Link {
    /// The one to send on is last.
    connections: Vec<Connection>,
    has_connected: bool,
    /// When a connection last brought anything.
    heard: Option<Time>,
    /// Where the seat asks to be sent to instead, and when it last did.
    detour: Option<(Way, Time)>,
    waiting: VecDeque<(Time, usize, Bytes)>,
}

impl Default for Links {
    fn default() -> Links {
        let (links, arrived, interrupted) = Default::default();
        Links { began: now(), links, arrived, interrupted }
    }
}

impl Links {
    /// The path to `seat`, if it is connected.
    pub fn path(&self, seat: Seat) -> Option<Path> {
        if self.detour(seat).is_some() {
            return Some(Path::Relayed);
        }
        let connection = self.connection(seat)?;
        // iroh selects one path for a seat, which only the other of its two connections may have. QUIC then sends on the oldest.
        let paths = connection.paths();
        let used = paths.iter().min_by_key(|path| (!path.is_selected(), path.id()))?;
        Some(if used.is_ip() { Path::Direct } else { Path::Relayed })
    }

    /// Ends the mesh's wait for a datagram, or else its next: one has come by another transport.
    pub fn interrupt(&self) {
        let _so_that_no_waiter_misses_it = self.lock();
        self.interrupted.store(true, Relaxed);
        self.arrived.notify_one();
    }

    pub(crate) fn connection(&self, seat: Seat) -> Option<Connection> {
        self.lock()[seat].connections.last().cloned()
    }

    pub(crate) fn is_silent(&self, seat: Seat) -> bool {
        let heard = self.lock()[seat].heard.unwrap_or(self.began);
        now() - heard > SILENCE
    }

    pub(crate) fn detour(&self, seat: Seat) -> Option<Way> {
        let (way, asked) = self.lock()[seat].detour.clone()?;
        (now() - asked < SILENCE && !way.is_closed()).then_some(way)
    }

    /// Of several relays, the first to bring a plea is kept for as long as it brings more.
    pub(crate) fn take_plea(&self, seat: Seat, way: &Way) {
        if self.detour(seat).is_none_or(|it| it.same_channel(way)) {
            let link = &mut self.lock()[seat];
            (link.detour, link.has_connected) = (Some((way.clone(), now())), true);
        }
    }

    pub(crate) fn take_detoured(&self, seat: Seat, datagram: Bytes) {
        self.push(seat, DETOUR, datagram);
    }

    fn push(&self, seat: Seat, source: usize, datagram: Bytes) {
        let waiting = &mut self.lock()[seat].waiting;
        if waiting.len() == MOST_WAITING {
            waiting.pop_front();
        }
        waiting.push_back((now(), source, datagram));
        self.arrived.notify_one();
    }

    /// Whether there has ever been a way to `seat`.
    pub(crate) fn has_reached(&self, seat: Seat) -> bool {
        self.lock()[seat].has_connected
    }

    /// Uses `connection` for `seat` until it closes. The newest wins: the seat may have restarted.
    pub(crate) async fn carry(&self, seat: Seat, connection: Connection) {
        let id = connection.stable_id();
        {
            let Link { connections, has_connected, .. } = &mut self.lock()[seat];
            *has_connected = true;
            connections.push(connection.clone());
            if connections.len() > MOST_CONNECTIONS {
                connections.remove(0).close(0u8.into(), b"replaced");
            }
        }
        while let Ok(datagram) = connection.read_datagram().await {
            self.lock()[seat].heard = Some(now());
            if datagram != PLEA {
                self.push(seat, id, datagram);
            }
        }
        self.lock()[seat].connections.retain(|open| open.stable_id() != id);
    }

    /// Sends to `seat` on the connection with this id from now on.
    pub(crate) fn prefer(&self, seat: Seat, id: usize) {
        self.lock()[seat].connections.sort_by_key(|open| open.stable_id() == id);
    }

    /// Delivers a few datagrams of each seat, and says whether any are left.
    pub(crate) fn take(&self, mut deliver: impl FnMut(Arrival<usize>)) -> bool {
        for seat in Seats::ALL {
            let next = || self.lock()[seat].waiting.pop_front();
            for (at, source, bytes) in std::iter::from_fn(next).take(TURN) {
                deliver(Arrival { bytes: &bytes, at, source });
            }
        }
        any_waiting(&self.lock())
    }

    pub(crate) fn wait_for_datagram(&self, at_most: Duration) {
        let is_quiet =
            |links: &mut _| !self.interrupted.swap(false, Relaxed) && !any_waiting(links);
        drop(self.arrived.wait_timeout_while(self.lock(), at_most, is_quiet));
    }

    fn lock(&self) -> MutexGuard<'_, PerSeat<Link>> {
        self.links.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn any_waiting(links: &PerSeat<Link>) -> bool {
    links.0.iter().any(|link| !link.waiting.is_empty())
}
