//! A racer's end of the feed.

mod camera;

use std::time::Duration;

use skidline_sync::{FRAMES_PER_SECOND, Node, Roster, Time};

use crate::feeder::Feeder;
use crate::wire::Datagram;
use crate::{Carrier, Link};
use camera::Camera;

/// A racer feeds this many. They feed the rest.
const PLACES: usize = 2;
/// The most datagrams that are read in one beat, however many come.
const MOST_READ: usize = 16;
/// The most bytes that are sent in one beat: 480 kbit/s.
const MOST_SENT: usize = 1000;
const BEAT: Duration = Duration::from_micros(1_000_000 / FRAMES_PER_SECOND as u64);

/// Feeds a racer's view of its race to two spectators, in the time for which its uplink would be idle.
///
/// It only reads the node, so nothing that a spectator says can reach the race.
#[derive(Debug)]
pub struct Broadcast<C> {
    pub(crate) carrier: C,
    camera: Camera,
    feeder: Feeder,
    next_turn: Time,
    /// What its last turns have left of their allowances.
    pub(crate) unspent: usize,
}

impl<C: Carrier> Broadcast<C> {
    /// Nothing goes out until it is `hold_back` old, which is at most [`LONGEST_HOLD`](crate::LONGEST_HOLD),
    /// or the race has its result. `secret` is 32 random bytes.
    pub fn new(roster: &Roster, carrier: C, hold_back: Duration, secret: [u8; 32]) -> Self {
        let feeder = Feeder::new(Link::new(roster, Vec::new()).race, PLACES, hold_back, secret);
        Broadcast { carrier, camera: Camera::default(), feeder, next_turn: Time(0), unspent: 0 }
    }

    /// Call it after each tick of `node`, once that has sent its datagrams, by the same clock.
    ///
    /// Says how many bytes it has sent, headers included.
    pub fn tick(&mut self, node: &Node, now: Time) -> usize {
        self.camera.film(node, &mut self.feeder.tape, now);
        if now < self.next_turn {
            return 0;
        }
        self.next_turn = node.insight().next_beat.max(now + BEAT / 4);
        // A third, so that a vote or a relay in mid-beat doesn't wait long either.
        // The stay begins when the uplink is free, and the node may linger long with nothing to spare.
        self.feeder.put_off_stay(now);
        let allowance = node.spare_bytes(now) / 3;
        let sent = self.take_turn(allowance, now);
        self.unspent = (self.unspent + allowance - sent).min(2 * MOST_SENT);
        sent
    }

    /// Once the node is done, call this at each refresh for as long as it says, so that spectators get the end.
    ///
    /// That takes from 5 s to 30 s more than it holds back, and no longer minds the uplink. So stop when another race begins.
    pub fn linger(&mut self, now: Time) -> bool {
        if now >= self.next_turn {
            self.next_turn = now + BEAT / 2;
            self.take_turn(MOST_SENT, now);
        }
        self.feeder.is_needed(self.feeder.tape.hold_back(), now)
    }

    /// How many spectators it is feeding.
    pub fn viewers(&self) -> usize {
        self.feeder.viewers()
    }

    fn take_turn(&mut self, allowance: usize, now: Time) -> usize {
        for (from, bytes) in std::iter::from_fn(|| self.carrier.receive()).take(MOST_READ) {
            match Datagram::from_bytes(&bytes) {
                Some(Datagram::Ask(visit, ask)) => self.feeder.handle_ask((from, visit), ask, now),
                Some(Datagram::Bye(visit)) => self.feeder.handle_bye(from, visit),
                Some(Datagram::Answer(..)) | None => {}
            }
        }
        self.feeder.transmit(allowance.min(MOST_SENT), &mut self.carrier, now)
    }
}
