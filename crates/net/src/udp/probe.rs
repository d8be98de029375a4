//! Probes: how a seat shows that it is at an address, before a race's traffic is sent there.
//!
//! A datagram's tag proves who made it, and not where it was sent from. So a random token goes to that address
//! alone, and must come back. Only the seat that it names returns it, or a cheater could name a rival's address.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use skidline_sync::{Bytes, Seat, Time};

use crate::fresh_life;

/// A seat's datagrams bring on no more probes than one in this time.
const PAUSE: Duration = Duration::from_millis(50);
/// So an answer has over 3 s to come.
const MOST_ASKED: usize = 64;
/// Each asker gets one answer in a [`PAUSE`], and this many at once: as many as a race can have rivals.
const MOST_ANSWERS: u32 = skidline_sync::MAX_SEATS as u32;
/// No datagram of a race begins so, since there is no such seat.
const MAGIC: &[u8] = b"\x7fprobe";

/// Whom a probe asks for: a race, and a seat in it.
pub type Name = (Bytes<16>, Seat);

/// "Are you this seat of this race?", or the same as its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Probe {
    pub is_answer: bool,
    pub seat: Seat,
    pub race: Bytes<16>,
    token: Bytes<8>,
}

impl Probe {
    pub fn parse(datagram: &[u8]) -> Option<Probe> {
        let (&[is_answer, seat], rest) = datagram.strip_prefix(MAGIC)?.split_first_chunk()?;
        let (&race, token) = rest.split_first_chunk()?;
        let (seat, token) = (Seat::new(seat.into())?, Bytes(token.try_into().ok()?));
        Some(Probe { is_answer: is_answer != 0, seat, race: Bytes(race), token })
    }

    pub fn datagram(&self) -> Vec<u8> {
        [MAGIC, &[self.is_answer.into(), self.seat.into()], &self.race.0, &self.token.0].concat()
    }

    pub fn name(&self) -> Name {
        (self.race, self.seat)
    }

    pub fn answer(self) -> Probe {
        Probe { is_answer: true, ..self }
    }

    /// Whether it may be about `race`. A transport that has not been told its race has zeros for it.
    pub fn is_of(&self, race: Bytes<16>) -> bool {
        self.race == race || [self.race, race].contains(&Bytes::default())
    }
}

/// The addresses at which a seat is said to be. It may write from several at once.
#[derive(Debug, Default)]
pub struct Candidate {
    /// Oldest first.
    asked: VecDeque<(SocketAddr, Probe)>,
    proved: Option<SocketAddr>,
    next_probe: Time,
}

impl Candidate {
    /// The last to have answered.
    pub fn proved(&self) -> Option<SocketAddr> {
        self.proved
    }

    /// Whether it is waiting for an answer from `address`.
    pub fn has_asked(&self, address: SocketAddr) -> bool {
        self.asked.iter().any(|it| it.0 == address)
    }

    /// The probe to send to `address`, if one is due.
    pub fn poll_probe(
        &mut self,
        address: SocketAddr,
        (race, seat): Name,
        now: Time,
    ) -> Option<Probe> {
        if self.proved == Some(address) || now < self.next_probe {
            return None;
        }
        if self.asked.len() == MOST_ASKED {
            self.asked.pop_front();
        }
        let probe = Probe { is_answer: false, seat, race, token: fresh_life() };
        self.asked.push_back((address, probe));
        self.next_probe = now + PAUSE;
        Some(probe)
    }

    pub fn handle_answer(&mut self, answer: Probe) {
        if let Some(at) = self.asked.iter().position(|it| it.1.token == answer.token) {
            self.proved = self.asked.drain(..=at).next_back().map(|it| it.0);
        }
    }

    /// Gives up an address that has answered.
    pub fn take_proved(&mut self) -> Option<SocketAddr> {
        self.proved.take()
    }
}

/// Holds the answers to one rival, or to all strangers, to a rate. Anyone can send probes, and must neither fill the
/// uplink nor use up a rival's share.
#[derive(Debug, Default)]
pub struct Allowance {
    /// When the answers so far will have been paid for.
    paid: Time,
}

impl Allowance {
    /// Counts an answer, if there may be one.
    pub fn spend(&mut self, now: Time) -> bool {
        let is_allowed = self.paid - now < PAUSE * MOST_ANSWERS;
        if is_allowed {
            self.paid = now.max(self.paid) + PAUSE;
        }
        is_allowed
    }
}

#[cfg(test)]
mod tests;
