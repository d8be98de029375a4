//! A seat's socket, for a launch that may be going on beside a frozen one.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Mutex;

use skidline_sync::{Roster, Seat};

use crate::SeatLock;

/// The address that was wanted, by the one that was bound instead. A game hands over only the socket.
static WANTED: Mutex<BTreeMap<SocketAddr, SocketAddr>> = Mutex::new(BTreeMap::new());

/// Binds `address`, or any port there if the seat's last process is frozen and so still has it. The others follow a new port.
/// If none is heard there, as behind a firewall, [`Udp`](crate::Udp) moves to `address` as soon as that is free.
///
/// A process that has the seat's lock would take itself for that one, so it calls [`SeatLock::bind`].
pub fn bind_seat(roster: &Roster, seat: Seat, address: SocketAddr) -> io::Result<UdpSocket> {
    bind(address, || SeatLock::is_frozen(roster, seat))
}

impl SeatLock {
    /// As [`bind_seat`].
    pub fn bind(&self, address: SocketAddr) -> io::Result<UdpSocket> {
        bind(address, || self.has_passed)
    }
}

/// What the socket at `local` stands in for, if anything. It says so once.
pub(crate) fn take_wanted(local: SocketAddr) -> Option<SocketAddr> {
    WANTED.lock().ok()?.remove(&local)
}

pub(crate) fn bind(address: SocketAddr, is_frozen: impl FnOnce() -> bool) -> io::Result<UdpSocket> {
    UdpSocket::bind(address).or_else(|error| {
        match error.kind() == io::ErrorKind::AddrInUse && is_frozen() {
            true => {
                tracing::warn!(
                    target: crate::FOR_THE_PLAYER,
                    "a frozen game has {address}, so this one takes another port. If nobody answers, end the frozen one"
                );
                let socket = UdpSocket::bind((address.ip(), 0))?;
                if let Ok(mut wanted) = WANTED.lock() {
                    wanted.insert(socket.local_addr()?, address);
                }
                Ok(socket)
            }
            // Its holder may have gone while it was watched.
            false => UdpSocket::bind(address),
        }
    })
}
