//! Whereabouts: the addresses at which this peer hears the others, and at which they hear each other.
//!
//! A seat that moves is followed by whoever it writes to. Two that have both moved write to nobody, so
//! those who hear one tell the other. Liars are too few to make up an address, and even a true one is
//! only tried beside the old: nothing but a seat's own datagram changes where it is answered.

// Once more members have said the same for 400 ms than can be liars, or all that it hears have, the receiver sends
// that seat's datagrams there as well.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use crate::tuning::LONGEST_ROUND_TRIP;
use crate::{PerSeat, Seat, Seats, Time};

#[derive(Debug, Default)]
pub struct Whereabouts {
    known: PerSeat<Option<SocketAddr>>,
    /// For each seat, where each witness hears it, and since when it has said so.
    told: PerSeat<BTreeMap<Seat, (SocketAddr, Time)>>,
    /// The seats whose datagrams the transport also sends to a second address.
    pub sought: Seats,
}

impl Whereabouts {
    /// This peer hears `seat`, and its transport may know where.
    pub fn handle_heard(&mut self, seat: Seat, address: Option<SocketAddr>) {
        (self.known[seat], self.told[seat]) = (address, BTreeMap::new());
    }

    pub fn handle_word(&mut self, witness: Seat, seat: Seat, address: SocketAddr, now: Time) {
        if self.told[seat].get(&witness).is_none_or(|told| told.0 != address) {
            self.told[seat].insert(witness, (address, now));
        }
    }

    pub fn known(&self, seat: Seat) -> Option<SocketAddr> {
        self.known[seat]
    }

    /// Where more of `witnesses` hear `seat` than can be `liars`, or else all of them do.
    pub fn vouched(
        &self,
        seat: Seat,
        witnesses: Seats,
        liars: usize,
        now: Time,
    ) -> Option<SocketAddr> {
        // A process that has just started may so far have been answered by liars alone.
        let settled = |&(_, since): &(SocketAddr, Time)| now - since > LONGEST_ROUND_TRIP;
        let words = || {
            witnesses
                .iter()
                .filter_map(|by| Some(self.told[seat].get(&by).copied().filter(settled)?.0))
        };
        let needed = witnesses.len().min(liars + 1);
        words().find(|&address| words().filter(|&it| it == address).count() >= needed)
    }
}

#[cfg(test)]
mod tests;
