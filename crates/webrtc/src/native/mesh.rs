//! The transport for a native player.

use std::io;

use skidline_net::{Arrival, Transport};
use skidline_sync::{Roster, Seat, Seats, Wake};

use super::{lock, now};
use crate::Endpoint;
use crate::endpoint::Claim;

const BATCH: usize = 32;

/// A [`Transport`] over an [`Endpoint`], which serves one mesh at a time.
pub struct Mesh(Claim);

impl Mesh {
    /// Starts connecting to every other seat of `roster`.
    pub fn new(endpoint: &Endpoint, roster: &Roster) -> Mesh {
        Mesh::among(endpoint, roster, roster.seats())
    }

    /// The same for some `seats` only, in a game that reaches the rest in another way.
    pub fn among(endpoint: &Endpoint, roster: &Roster, seats: Seats) -> Mesh {
        Mesh(Claim::new(endpoint, roster, seats))
    }

    /// Has `ring` called, on another thread, whenever a datagram comes. That lets a game wait on the other way alone.
    pub fn on_datagram(&self, ring: impl Fn() + Send + 'static) {
        *lock(&self.0.endpoint.0.shared.bell) = Some(Box::new(ring));
    }
}

impl Transport for Mesh {
    /// A link is with a key, wherever that is.
    type Source = ();

    fn send(&mut self, to: Seat, datagram: &[u8]) {
        self.0.send(to, datagram);
    }

    /// Each datagram went at once.
    fn flush(&mut self) {}

    fn receive(&mut self, mut deliver: impl FnMut(Arrival<()>)) -> io::Result<bool> {
        let batch = std::iter::from_fn(|| self.0.receive()).take(BATCH);
        let delivered =
            batch.map(|it| deliver(Arrival { bytes: &it.bytes, at: it.at, source: () }));
        Ok(delivered.count() == BATCH)
    }

    fn follow(&mut self, _: Seat, (): ()) {}

    fn wait(&mut self, wake: Wake) -> io::Result<()> {
        if wake.on_datagram {
            self.0.endpoint.0.wait_for_seat(wake.at - now());
        } else {
            std::thread::sleep(wake.at - now());
        }
        Ok(())
    }
}
