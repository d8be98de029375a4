//! Shares: whose turn it is, among the seats whose cells or messages are passed on over one link.

use crate::protocol::packet::MAX_DATAGRAM;
use crate::{PerSeat, Seat};

/// How much of the link's last few datagrams' worth each seat has had. The least goes first, so a seat
/// that signs much gets only what the others leave (*Fair*).
#[derive(Clone, Copy, Debug, Default)]
pub struct Shares(PerSeat<usize>);

impl Shares {
    pub fn used(&self, seat: Seat) -> usize {
        self.0[seat]
    }

    pub fn handle_sent(&mut self, seat: Seat, bytes: usize) {
        for used in &mut self.0.0 {
            *used -= (*used * bytes).div_ceil(4 * MAX_DATAGRAM);
        }
        self.0[seat] += bytes;
    }
}
