//! The greeter: it knows a seat that speaks another version of the protocol, and answers it.

use crate::identity::Identity;
use crate::protocol::DELTA;
use crate::protocol::greeting::GreetingKeys;
use crate::protocol::packet::STAMP_US;
use crate::{Hash, Life, PROTOCOL_VERSION, PerSeat, Seat, Seats, Time};

pub struct Greeter {
    life: Life,
    setup: Hash,
    keys: PerSeat<Option<GreetingKeys>>,
    /// The seats that are owed a greeting, and when each was last sent one.
    owed: Seats,
    greeted: PerSeat<Option<Time>>,
}

impl Greeter {
    pub fn new(identity: &Identity) -> Greeter {
        let keys = PerSeat::from_fn(|seat| identity.greeting_keys(seat));
        let (owed, greeted) = Default::default();
        Greeter { life: identity.life(), setup: identity.setup(), keys, owed, greeted }
    }

    /// Takes a datagram that the link from `seat` could not open. Says whether it is of another version.
    pub fn handle_datagram(&mut self, seat: Seat, datagram: &[u8], now: Time) -> bool {
        let is_other = |keys: &GreetingKeys| keys.is_of_another_version(PROTOCOL_VERSION, datagram);
        let is_other = self.keys[seat].as_ref().is_some_and(is_other);
        // Anyone can repeat such a datagram, so few are answered.
        if is_other && self.greeted[seat].is_none_or(|at| now - at >= DELTA) {
            self.greeted[seat] = Some(now);
            self.owed.insert(seat);
        }
        is_other
    }

    pub fn poll_greeting(&mut self, now: Time) -> Option<(Seat, Vec<u8>)> {
        let seat = self.owed.iter().next()?;
        self.owed.remove(seat);
        let (keys, stamp) = (self.keys[seat].as_ref()?, (now.0 / STAMP_US) as u32);
        Some((seat, keys.greeting(PROTOCOL_VERSION, self.life, self.setup, stamp)))
    }
}
