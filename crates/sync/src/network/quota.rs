//! The quota: how fast snapshots may go over links that pass something with a limit of its own, such as a relay.
//!
//! That drops whatever is over its limit, inputs too, and no queue or spacing gives warning. So the transport says so.

use std::time::Duration;

use crate::base::debt::Debt;
use crate::base::time::FRAME;
use crate::protocol::packet::SAFE_DATAGRAM;
use crate::{Seat, Seats, Time};

/// A piece with all its headers.
const PIECE_BITS: u32 = 8 * (SAFE_DATAGRAM as u32 + 28);

#[derive(Debug, Default)]
pub struct Quota {
    seats: Seats,
    /// How long one piece takes of it.
    price: Duration,
    sent: Debt,
    asked: Debt,
}

impl Quota {
    /// The pieces for these `seats` may take so much together, and so may those from them.
    pub fn handle_limit(&mut self, seats: Seats, kbit: u32) {
        (self.seats, self.price) = (seats, Duration::from_millis(PIECE_BITS.into()) / kbit.max(1));
    }

    pub fn allows_a_piece(&self, to: Seat, now: Time) -> bool {
        !self.seats.contains(to) || self.sent.left(now) < FRAME
    }

    pub fn handle_piece(&mut self, to: Seat, now: Time) {
        if self.seats.contains(to) {
            self.sent.charge(self.price, now);
        }
    }

    /// How many pieces `server` may have been asked for, if it is to be asked for more now.
    pub fn room(&self, server: Seat, round_trip: Duration, now: Time) -> usize {
        match () {
            () if !self.seats.contains(server) => usize::MAX,
            () if self.asked.left(now) >= FRAME => 0,
            () => {
                let pieces = (round_trip + 2 * FRAME).div_duration_f32(self.price);
                (pieces as usize + 1).div_ceil(self.seats.len())
            }
        }
    }

    pub fn handle_ask(&mut self, server: Seat, pieces: usize, now: Time) {
        if self.seats.contains(server) {
            self.asked.charge(self.price * pieces as u32, now);
        }
    }
}
