//! The downlink: how much this peer may ask to be sent.
//!
//! Relays and second copies are asked for by the receiver, and a full queue makes every stream late at
//! once. Asking for more then would keep it full. So the queue is measured, and what is asked for
//! beyond one copy of each stream is halved while there is one, and grows slowly while there is none.

use std::time::Duration;

use crate::base::Few;
use crate::base::least::Least;
use crate::protocol::packet::STAMP_US;
use crate::{PerSeat, Seat, Seats, Time};

/// When nearly all links are this much slower than they can be, the queue is on this side.
pub const FULL: Duration = Duration::from_millis(35);
/// The most extra copies of streams that are ever asked for: two of each, and a few for an emergency.
const MOST_EXTRAS: u32 = 20;
/// How long the senders take to react, and how long a calm earns one more extra.
const STEP: Duration = Duration::from_millis(250);
/// A link's unloaded transit rises by this share of the time that passes. It outruns any clock's
/// drift, and in some seconds takes a route that has become longer for the usual.
const CREEP: u32 = 100;

#[derive(Debug)]
pub struct Downlink {
    paths: PerSeat<Option<Path>>,
    queue: Duration,
    extras: u32,
    stepped: Time,
}

/// Transits are in microseconds, from an origin of the link's own.
#[derive(Clone, Copy, Debug)]
struct Path {
    first: (u32, Time),
    recent: Least,
    unloaded: i64,
}

impl Downlink {
    pub fn new(now: Time) -> Downlink {
        Downlink {
            paths: PerSeat::default(),
            queue: Duration::ZERO,
            extras: MOST_EXTRAS,
            stepped: now,
        }
    }

    /// The seat has a new process, with a clock of its own.
    pub fn handle_new_life(&mut self, seat: Seat) {
        self.paths[seat] = None;
    }

    pub fn handle_datagram(&mut self, from: Seat, stamp: u32, arrived: Time, now: Time) {
        let fresh = Path { first: (stamp, arrived), recent: Least::default(), unloaded: 0 };
        let path = self.paths[from].get_or_insert(fresh);
        let sent = i64::from(stamp.wrapping_sub(path.first.0) as i32) * STAMP_US as i64;
        let transit = arrived.0 as i64 - path.first.1.0 as i64 - sent;
        path.recent.sample(now, transit);
        path.unloaded = path.unloaded.min(transit);
    }

    pub fn handle_time(&mut self, now: Time) {
        if now - self.stepped < STEP {
            return;
        }
        let creep = ((now - std::mem::replace(&mut self.stepped, now)) / CREEP).as_micros() as i64;
        let mut queues = Few::<u64>::new();
        for seat in Seats::ALL {
            let Some(path) = &mut self.paths[seat] else { continue };
            let Some(transit) = path.recent.lately(now) else { continue };
            path.unloaded = (path.unloaded + creep).min(transit);
            queues.push((transit - path.unloaded) as u64);
        }
        queues.sort_unstable();
        // A liar can fake its own link either way.
        let queue = queues.get(queues.len().saturating_sub(1) / 3);
        self.queue = Duration::from_micros(queue.copied().unwrap_or(0));
        self.extras =
            if self.is_full() { self.extras / 2 } else { (self.extras + 1).min(MOST_EXTRAS) };
    }

    pub fn queue(&self) -> Duration {
        self.queue
    }

    pub fn is_full(&self) -> bool {
        self.queue >= FULL
    }

    /// How many copies of streams may be asked for, beyond one of each.
    pub fn extras(&self) -> usize {
        if self.is_full() { 0 } else { self.extras as usize }
    }
}

#[cfg(test)]
mod tests;
