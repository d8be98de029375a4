//! The spectators' network.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use skidline_sync::Time;
use skidline_watch::{Address, Carrier};

/// Seats have the ports from 0, and spectators those from here.
pub const STANDS: u16 = 100;

pub struct Air {
    pub now: Time,
    pub loss: f64,
    pub delay: Duration,
    pub jitter_us: u64,
    /// These ports neither send nor hear.
    pub down: BTreeSet<u16>,
    /// The bytes that each port has sent, headers included.
    pub sent: BTreeMap<u16, usize>,
    dice: fastrand::Rng,
    /// By receiver, then time, then order of sending.
    in_flight: BTreeMap<(u16, Time, u64), (u16, Vec<u8>)>,
    count: u64,
}

#[derive(Clone)]
pub struct Port(pub u16, pub Rc<RefCell<Air>>);

pub fn address(port: u16) -> Address {
    Address::Udp(SocketAddr::from(([192, 0, 2, 1], port)))
}

impl Air {
    pub fn new() -> Rc<RefCell<Air>> {
        let (now, loss, jitter_us, down, sent, in_flight, count) = Default::default();
        let (delay, dice) = (Duration::from_millis(30), fastrand::Rng::with_seed(1));
        Rc::new(RefCell::new(Air {
            now,
            loss,
            delay,
            jitter_us,
            down,
            sent,
            dice,
            in_flight,
            count,
        }))
    }
}

impl Carrier for Port {
    fn send(&mut self, to: Address, datagram: &[u8]) {
        let (Address::Udp(to), air) = (to, &mut *self.1.borrow_mut()) else { panic!("{to}") };
        assert!(datagram.len() <= 548);
        *air.sent.entry(self.0).or_default() += datagram.len() + 28;
        let due = air.now + air.delay + Duration::from_micros(air.dice.u64(..=air.jitter_us));
        if air.dice.f64() >= air.loss && air.down.is_disjoint(&[self.0, to.port()].into()) {
            air.count += 1;
            air.in_flight.insert((to.port(), due, air.count), (self.0, datagram.into()));
        }
    }

    fn receive(&mut self) -> Option<(Address, Vec<u8>)> {
        let air = &mut *self.1.borrow_mut();
        let (&key, _) =
            air.in_flight.range((self.0, Time(0), 0)..(self.0, air.now, u64::MAX)).next()?;
        air.in_flight.remove(&key).map(|(from, bytes)| (address(from), bytes))
    }

    fn reaches(&self, address: Address) -> bool {
        matches!(address, Address::Udp(_))
    }
}
