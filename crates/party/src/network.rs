//! What a party needs from a network: unreliable datagrams to keys that come and go.

#[cfg(all(feature = "iroh", not(target_arch = "wasm32")))]
pub mod iroh;
#[cfg(not(target_arch = "wasm32"))]
pub mod transport;
#[cfg(not(target_arch = "wasm32"))]
pub mod udp;
#[cfg(any(feature = "webrtc", target_arch = "wasm32"))]
pub mod webrtc;

use std::io;

use skidline_sync::{PublicKey, Roster, Seats, Time, Wake};

use crate::{Contact, Invitation};

/// Carries the datagrams of a party and of its races. It may lose, repeat, reorder and damage them.
///
/// Only [`wait`](Network::wait) blocks. A datagram that can't be sent is lost, not an error.
pub trait Network {
    /// Says which party it carries and for which key, before any datagram. A wrapper round another network passes this on.
    fn introduce(&mut self, _party: &Invitation, _own: &PublicKey) {}

    /// What the others need to find this end.
    fn address(&self) -> Vec<u8> {
        Vec::new()
    }

    /// Keeps a way open to each of these, until the next call. Anyone else may still call, and must be answerable.
    fn keep(&mut self, _contacts: &[Contact]) {}

    /// Says which race it is about to carry too, or that this is over.
    fn set_race(&mut self, _roster: Option<&Roster>) {}

    /// Closes the connections that would only cost, while nothing is to be sent for long. The next [`keep`](Network::keep) dials again.
    fn hang_up(&mut self) {}

    /// Queues a datagram.
    fn send(&mut self, to: &PublicKey, datagram: &[u8]);

    /// Sends what is queued.
    fn flush(&mut self) {}

    /// Hands `deliver` one small batch of datagrams, each with the time when it came. Says whether more may be waiting.
    fn receive(&mut self, deliver: &mut dyn FnMut(&[u8], Time)) -> io::Result<bool>;

    /// The `nth` datagram of the last batch is the newest of `key`'s. A cheater can forge its source, so send
    /// there only once `key` is known to receive there.
    fn follow(&mut self, _key: &PublicKey, _nth: usize) {}

    /// Where `key` was last followed to, if that is an address that others could use.
    fn sighting(&self, _key: &PublicKey) -> Option<Vec<u8>> {
        None
    }

    /// The seats of the race whose links pass something with a limit, such as a relay, and the kbit/s of that which snapshots may take.
    fn metered(&self) -> Option<(Seats, u32)> {
        None
    }

    /// The seats of the race that it reaches through a relay just now.
    fn relayed(&self) -> Seats {
        Seats::default()
    }

    /// Sleeps until `wake` says. It may return early.
    fn wait(&mut self, wake: Wake) -> io::Result<()>;
}
