//! Meshes that send as a race does, with no session.

use std::thread::sleep;
use std::time::{Duration, Instant};

use skidline_net::{Transport, fresh_life};
use skidline_sync::{Roster, Seat};
use skidline_webrtc::{Endpoint, Mesh};

const FRAME: Duration = Duration::from_micros(16_667);

pub struct Race {
    seats: Vec<(Seat, Mesh)>,
    beat: u32,
    /// When the next beat is. A race sends as much on a busy machine, and a relay's limit is in bytes a second.
    due: Instant,
    /// The latest beat that each seat has had from each other.
    heard: Vec<Vec<u32>>,
}

impl Race {
    pub fn new(endpoints: &[&Endpoint]) -> Race {
        let keys = Vec::from_iter(endpoints.iter().map(|it| it.key()));
        let roster = Roster::new("race", &keys, &vec![fresh_life(); keys.len()]).unwrap();
        let meshes = endpoints.iter().map(|it| Mesh::new(it, &roster));
        let seats = roster.seats().iter().zip(meshes).collect();
        Race { seats, beat: 0, due: Instant::now(), heard: vec![vec![0; keys.len()]; keys.len()] }
    }

    /// Gives how long it took. The limit only turns a hang into a failure.
    #[track_caller]
    pub fn until(&mut self, mut is_so: impl FnMut(&Race) -> bool) -> Duration {
        let began = Instant::now();
        while !is_so(self) {
            assert!(began.elapsed() < Duration::from_secs(60), "it never came about");
            self.beat();
        }
        began.elapsed()
    }

    pub fn run(&mut self, seconds: u64) {
        let began = Instant::now();
        self.until(|_| began.elapsed().as_secs() >= seconds);
    }

    /// Until each has had a datagram that each other sent after this call. That may be before their links are open.
    #[track_caller]
    pub fn until_all_hear(&mut self) -> Duration {
        let then = self.beat;
        self.until(|race| race.heard.iter().flatten().all(|&it| it > then))
    }

    /// What the first seat's mesh lets snapshots take.
    #[allow(dead_code, reason = "only the tests of relays ask")]
    pub fn metered(&self) -> Option<(usize, u32)> {
        self.seats[0].1.metered().map(|(seats, kbit)| (seats.len(), kbit))
    }

    /// How many links the first seat's mesh says that a relay carries.
    #[allow(dead_code, reason = "only the tests of relays ask")]
    pub fn relayed(&self) -> usize {
        self.seats[0].1.relayed().len()
    }

    fn beat(&mut self) {
        self.beat += 1;
        let seats = Vec::from_iter(self.seats.iter().map(|it| it.0));
        for ((own, mesh), heard) in self.seats.iter_mut().zip(&mut self.heard) {
            let mut arrivals = Vec::new();
            while mesh.receive(|it| arrivals.push((it.bytes.to_vec(), it.source))).unwrap() {}
            for (bytes, source) in arrivals {
                let (from, beat) =
                    (usize::from(bytes[0]), u32::from_le_bytes(bytes[1..5].try_into().unwrap()));
                assert_eq!(bytes, datagram(seats[from], beat));
                heard[from] = heard[from].max(beat);
                mesh.follow(seats[from], source);
            }
            heard[own.index()] = self.beat;
            seats.iter().for_each(|&to| mesh.send(to, &datagram(*own, self.beat)));
        }
        // It makes up for a late wake, but not for a pause of the test's.
        self.due = (self.due + FRAME).max(Instant::now() - 10 * FRAME);
        sleep(self.due.saturating_duration_since(Instant::now()));
    }
}

/// Of every length that a stream would have to pad, and now and then the longest.
fn datagram(from: Seat, beat: u32) -> Vec<u8> {
    let mut bytes = [&[from.index() as u8][..], &beat.to_le_bytes()].concat();
    let length = if beat % 60 == 7 { skidline_sync::MAX_DATAGRAM } else { 80 + beat as usize % 7 };
    bytes.resize(length, beat as u8);
    bytes
}
