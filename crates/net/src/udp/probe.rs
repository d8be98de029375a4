//! Probes: how a seat shows that it is at an address, before a race's traffic is sent there.
//!
//! A datagram's tag proves who made it, and not where it was sent from. So a random token goes to that address
//! alone, and must come back. Only the seat that it names returns it, or a cheater could name a rival's address.

use std::net::SocketAddr;
use std::time::Duration;

use skidline_sync::{Bytes, Seat, Time};

use crate::fresh_life;

/// A seat's datagrams bring on no more probes than one in this time.
const PAUSE: Duration = Duration::from_millis(50);
/// No datagram of a race begins so, since there is no such seat.
const MAGIC: &[u8] = b"\x7fprobe";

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

    pub fn answer(self) -> Probe {
        Probe { is_answer: true, ..self }
    }

    /// Whether it may be about `race`. A transport that has not been told its race has zeros for it.
    pub fn is_of(&self, race: Bytes<16>) -> bool {
        self.race == race || [self.race, race].contains(&Bytes::default())
    }
}

/// An address at which a seat is said to be.
#[derive(Clone, Copy, Debug, Default)]
pub struct Candidate {
    asked: Option<(SocketAddr, Probe)>,
    has_answered: bool,
    next_probe: Time,
}

impl Candidate {
    /// The address, once it has answered.
    pub fn proved(&self) -> Option<SocketAddr> {
        self.asked.map(|it| it.0).filter(|_| self.has_answered)
    }

    /// The probe to send to `address`, if one is due.
    pub fn poll_probe(
        &mut self,
        address: SocketAddr,
        (race, seat): (Bytes<16>, Seat),
        now: Time,
    ) -> Option<Probe> {
        if self.proved() == Some(address) || now < self.next_probe {
            return None;
        }
        let fresh = || Probe { is_answer: false, seat, race, token: fresh_life() };
        let probe = self.asked.filter(|it| it.0 == address).map_or_else(fresh, |it| it.1);
        *self = Candidate {
            asked: Some((address, probe)),
            has_answered: false,
            next_probe: now + PAUSE,
        };
        Some(probe)
    }

    pub fn handle_answer(&mut self, answer: Probe) {
        self.has_answered |= self.asked.is_some_and(|it| it.1.token == answer.token);
    }

    /// Gives up an address that has answered.
    pub fn take_proved(&mut self) -> Option<SocketAddr> {
        self.proved().inspect(|_| (self.asked, self.has_answered) = (None, false))
    }
}
