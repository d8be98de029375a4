//! A seat's socket, for a launch that may be going on beside a frozen one.

use std::io;
use std::net::{SocketAddr, UdpSocket};

use skidline_sync::{Roster, Seat};

use crate::SeatLock;

/// Binds `address`, or any port there if the seat's last process is frozen and so still has it. The others follow a new port.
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

fn bind(address: SocketAddr, is_frozen: impl FnOnce() -> bool) -> io::Result<UdpSocket> {
    UdpSocket::bind(address).or_else(|error| {
        match error.kind() == io::ErrorKind::AddrInUse && is_frozen() {
            true => {
                tracing::warn!(
                    target: crate::FOR_THE_PLAYER,
                    "a frozen game has {address}, so this one takes another port. If nobody answers, end both and launch again"
                );
                UdpSocket::bind((address.ip(), 0))
            }
            false => Err(error),
        }
    })
}
