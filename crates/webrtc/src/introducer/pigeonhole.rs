//! The letters that wait for one peer.
//!
//! Keys are free, so a share for each writer would be no defence. Each key that the peer itself is
//! linking with has a queue, all others share one, and the queues take turns.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard, PoisonError};

use axum::body::Bytes;
use skidline_sync::PublicKey;
use tokio::sync::Notify;

/// The letters that wait from one key that is expected, and from all others. Any more are lost.
const OWN_BACKLOG: usize = 16;
const SHARED_BACKLOG: usize = 128;
/// An offer is repeated each second, so the keys that matter stay among the latest.
const MOST_EXPECTED: usize = 16;

#[derive(Default)]
pub struct Pigeonhole {
    queues: Mutex<Queues>,
    arrival: Notify,
}

#[derive(Default)]
struct Queues {
    /// The latest last.
    expected: VecDeque<PublicKey>,
    /// In the order of their turns, and never empty. `None` is the shared one.
    waiting: VecDeque<(Option<PublicKey>, VecDeque<Bytes>)>,
}

impl Pigeonhole {
    pub fn expect(&self, writer: PublicKey) {
        let Queues { expected, waiting } = &mut *self.queues();
        expected.retain(|it| *it != writer);
        expected.push_back(writer);
        if expected.len() > MOST_EXPECTED {
            let oldest = expected.pop_front();
            waiting.retain(|(owner, _)| *owner != oldest);
        }
    }

    pub fn put(&self, writer: PublicKey, letter: Bytes) {
        let Queues { expected, waiting } = &mut *self.queues();
        let owner = expected.contains(&writer).then_some(writer);
        let most = if owner.is_some() { OWN_BACKLOG } else { SHARED_BACKLOG };
        match waiting.iter_mut().find(|(its, _)| *its == owner) {
            Some((_, letters)) if letters.len() < most => letters.push_back(letter),
            Some(_) => {}
            None => waiting.push_back((owner, [letter].into())),
        }
        self.arrival.notify_one();
    }

    /// Nothing is lost if the wait is cancelled.
    pub async fn take(&self) -> Bytes {
        loop {
            if let Some(letter) = self.poll() {
                return letter;
            }
            self.arrival.notified().await;
        }
    }

    fn poll(&self) -> Option<Bytes> {
        let waiting = &mut self.queues().waiting;
        let (owner, mut letters) = waiting.pop_front()?;
        let letter = letters.pop_front();
        waiting.extend((!letters.is_empty()).then_some((owner, letters)));
        letter
    }

    fn queues(&self) -> MutexGuard<'_, Queues> {
        self.queues.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
