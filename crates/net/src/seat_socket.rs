//! A seat's socket, for a launch that may be going on beside a frozen one.

use std::io;
use std::net::{SocketAddr, UdpSocket};

use skidline_sync::{Roster, Seat};

use crate::SeatLock;

/// Binds `address`, or any port there if the seat's last process is frozen and so still has it. The others follow a new port.
pub fn bind_seat(roster: &Roster, seat: Seat, address: SocketAddr) -> io::Result<UdpSocket> {
    UdpSocket::bind(address).or_else(|error| {
        match error.kind() == io::ErrorKind::AddrInUse && SeatLock::is_frozen(roster, seat) {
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
