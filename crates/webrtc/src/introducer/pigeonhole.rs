//! The letters that wait for one peer.
//!
//! Those of the keys that the peer itself is linking with are in one tray, and all others in another. Each tray has a
//! rate, since the peer's line has a race to carry, and shares it evenly among those who write.

use std::collections::{BTreeSet, VecDeque};
use std::net::IpAddr;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use axum::body::Bytes;
use skidline_net::now;
use skidline_sync::{PublicKey, Time};
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::allowance::Allowance;
use crate::letter::LONGEST_MESSAGE;

/// An offer is repeated each second, so the keys that matter stay among the latest.
const MOST_EXPECTED: usize = 16;
/// The bytes that a tray holds: the longest letter, and some usual ones.
const TRAY_BYTES: usize = LONGEST_MESSAGE + 8 * 1024;
/// A word that someone has gone is shorter, but takes a place in the tray like any letter.
const LEAST_COST: usize = 200;
/// How often a letter that waits for its tray's allowance is tried.
const RETRY: Duration = Duration::from_millis(10);

pub struct Pigeonhole {
    trays: Mutex<Trays>,
    arrival: Notify,
}

struct Trays {
    /// The latest last.
    expected: VecDeque<PublicKey>,
    linking: Tray,
    strangers: Tray,
}

/// A fair queue: a letter's turn comes after its writer's last, by as much as it costs.
struct Tray {
    /// In the order of their turns.
    letters: Vec<Waiting>,
    most: usize,
    /// The turn of the letter that went last.
    turn: u64,
    /// In bytes.
    allowance: Allowance,
}

struct Waiting {
    writer: PublicKey,
    address: IpAddr,
    turn: u64,
    bytes: Bytes,
}

impl Pigeonhole {
    pub fn new() -> Pigeonhole {
        // Seven offers, each repeated every second, are about 100 kbit/s. A stranger's letter that
        // waited behind over sixteen would come when its writer had given up.
        let (linking, strangers) = (Tray::new(64, 160), Tray::new(16, 40));
        let trays = Mutex::new(Trays { expected: VecDeque::new(), linking, strangers });
        Pigeonhole { trays, arrival: Notify::new() }
    }

    pub fn expect(&self, writer: PublicKey) {
        let expected = &mut self.trays().expected;
        expected.retain(|it| *it != writer);
        expected.push_back(writer);
        expected.drain(..expected.len().saturating_sub(MOST_EXPECTED));
    }

    pub fn put(&self, writer: PublicKey, address: IpAddr, letter: Bytes) {
        let Trays { expected, linking, strangers } = &mut *self.trays();
        let tray = if expected.contains(&writer) { linking } else { strangers };
        tray.put(writer, address, letter);
        self.arrival.notify_one();
    }

    /// Nothing is lost if the wait is cancelled.
    pub async fn take(&self) -> Bytes {
        loop {
            if let Some(letter) = self.poll(now()) {
                return letter;
            } else if self.bytes() == 0 {
                self.arrival.notified().await;
            } else {
                let _ = timeout(RETRY, self.arrival.notified()).await;
            }
        }
    }

    pub fn poll(&self, now: Time) -> Option<Bytes> {
        let Trays { linking, strangers, .. } = &mut *self.trays();
        linking.poll(now).or_else(|| strangers.poll(now))
    }

    pub fn bytes(&self) -> usize {
        let trays = self.trays();
        trays.linking.bytes() + trays.strangers.bytes()
    }

    fn trays(&self) -> MutexGuard<'_, Trays> {
        self.trays.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Tray {
    fn new(most: usize, kbit_per_s: u32) -> Tray {
        let allowance =
            Allowance::new(LONGEST_MESSAGE as u32, Duration::from_millis(8) / kbit_per_s);
        Tray { letters: Vec::new(), most, turn: 0, allowance }
    }

    fn put(&mut self, writer: PublicKey, address: IpAddr, bytes: Bytes) {
        // Keys are free, so those of one address that have letters here have one share between them.
        let neighbours = self.letters.iter().filter(|it| it.address == address).map(|it| it.writer);
        let crowd = BTreeSet::from_iter(neighbours.chain([writer])).len();
        let last = self.letters.iter().rfind(|it| it.writer == writer);
        let turn =
            last.map_or(self.turn, |it| it.turn) + (bytes.len().max(LEAST_COST) * crowd) as u64;
        let at = self.letters.partition_point(|it| it.turn <= turn);
        self.letters.insert(at, Waiting { writer, address, turn, bytes });
        // Whoever is furthest ahead loses its oldest. Its newest may say that it has gone.
        while self.letters.len() > self.most || self.bytes() > TRAY_BYTES {
            let greediest = self.letters.last().map(|it| it.writer);
            let oldest = self.letters.iter().position(|it| Some(it.writer) == greediest);
            self.letters.remove(oldest.unwrap_or(0));
        }
    }

    fn poll(&mut self, now: Time) -> Option<Bytes> {
        let length = self.letters.first()?.bytes.len() as u32;
        let letter = self.allowance.take_many(length, now).then(|| self.letters.remove(0))?;
        self.turn = letter.turn;
        Some(letter.bytes)
    }

    fn bytes(&self) -> usize {
        self.letters.iter().map(|it| it.bytes.len()).sum()
    }
}
