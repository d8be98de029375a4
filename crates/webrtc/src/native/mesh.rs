//! The transport for a native player.

use std::io;

use skidline_net::{Arrival, FOR_THE_PLAYER, PATH_PATIENCE, Transport};
use skidline_sync::{Roster, Seat, Seats, Time, Wake};

use super::{lock, now};
use crate::Endpoint;
use crate::endpoint::Claim;

const BATCH: usize = 32;

/// A [`Transport`] over an [`Endpoint`], which serves one mesh at a time.
pub struct Mesh {
    claim: Claim,
    /// The seats that have had no link yet, until the player is told of them.
    unreached: Seats,
    tell_at: Time,
}

impl Mesh {
    /// Starts connecting to every other seat of `roster`.
    pub fn new(endpoint: &Endpoint, roster: &Roster) -> Mesh {
        Mesh::among(endpoint, roster, roster.seats())
    }

    /// The same for some `seats` only, in a game that reaches the rest in another way.
    pub fn among(endpoint: &Endpoint, roster: &Roster, seats: Seats) -> Mesh {
        let unreached = seats
            .iter()
            .filter(|&it| roster.key(it).is_some_and(|it| it != endpoint.key()))
            .collect();
        Mesh {
            claim: Claim::new(endpoint, roster, seats),
            unreached,
            tell_at: now() + PATH_PATIENCE,
        }
    }

    /// Has `ring` called, on another thread, whenever a datagram comes. That lets a game wait on the other way alone.
    pub fn on_datagram(&self, ring: impl Fn() + Send + 'static) {
        *lock(&self.claim.endpoint.0.shared.bell) = Some(Box::new(ring));
    }

    fn tell_of_no_path(&mut self) {
        let Claim { endpoint, roster } = &self.claim;
        for seat in self.unreached {
            if roster.key(seat).is_some_and(|key| endpoint.is_linked(&key)) {
                self.unreached.remove(seat);
            } else if self.tell_at <= now() {
                self.unreached.remove(seat);
                let why = match endpoint.is_introduced() {
                    true => "It is not running, or the routers between you need a TURN server",
                    false => "The server that introduces the players can't be reached",
                };
                tracing::warn!(target: FOR_THE_PLAYER, "there is no path to seat {seat} by WebRTC. {why}");
            }
        }
    }
}

impl Transport for Mesh {
    /// A link is with a key, wherever that is.
    type Source = ();

    fn send(&mut self, to: Seat, datagram: &[u8]) {
        self.claim.send(to, datagram);
    }

    /// Each datagram went at once.
    fn flush(&mut self) {}

    fn receive(&mut self, mut deliver: impl FnMut(Arrival<()>)) -> io::Result<bool> {
        self.tell_of_no_path();
        let batch = std::iter::from_fn(|| self.claim.receive()).take(BATCH);
        let delivered =
            batch.map(|it| deliver(Arrival { bytes: &it.bytes, at: it.at, source: () }));
        Ok(delivered.count() == BATCH)
    }

    fn follow(&mut self, _: Seat, (): ()) {}

    fn wait(&mut self, wake: Wake) -> io::Result<()> {
        if wake.on_datagram {
            self.claim.endpoint.0.wait_for_seat(wake.at - now());
        } else {
            std::thread::sleep(wake.at - now());
        }
        Ok(())
    }
}
