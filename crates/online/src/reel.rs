//! Offers a race's result and inputs to tabs that missed part of it, until the next race or the end of the process.

use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::Duration;

use skidline_lobby::{Card, Swap};
use skidline_net::DataFolder;
use skidline_sync::SecretKey;
use skidline_webrtc::{Meeting, now};

const TURN: Duration = Duration::from_millis(20);
/// How often it looks for the result.
const LOOK: Duration = Duration::from_millis(250);
/// The process stays until nobody has asked for so long, and no longer than the second.
const QUIET: Duration = Duration::from_secs(2);
const LONGEST_STAY: Duration = Duration::from_secs(60);

pub struct Reel {
    swap: Arc<Mutex<Option<Swap>>>,
    /// Its thread ends when this goes.
    _leash: Sender<()>,
}

fn lock(swap: &Mutex<Option<Swap>>) -> MutexGuard<'_, Option<Swap>> {
    swap.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Reel {
    /// Waits for the result to be saved in `data`, on a thread of its own, since the disk may be stuck.
    pub fn open(card: Card, lobby: Meeting, key: SecretKey, data: DataFolder) -> Reel {
        let (swap, (_leash, leash)) = (Arc::<Mutex<_>>::default(), mpsc::channel());
        let shared = swap.clone();
        thread::spawn(move || {
            let goes_on = |after| leash.recv_timeout(after) == Err(RecvTimeoutError::Timeout);
            let mut looks = std::iter::repeat(LOOK).take_while(|&it| goes_on(it));
            let result = looks.find_map(|_| data.read_result())?.to_json();
            let own = [result.into_bytes(), std::fs::read(data.replay_path()).ok()?].concat();
            let opened = Swap::open(&card, lobby, key, own)?;
            *lock(&shared) = Some(opened);
            while goes_on(TURN) {
                lock(&shared).as_mut().and_then(Swap::poll);
            }
            Some(())
        });
        Reel { swap, _leash }
    }

    /// At once, as the next race needs the uplink.
    pub fn stop(self) {
        lock(&self.swap).take();
    }
}

impl Drop for Reel {
    fn drop(&mut self) {
        let until = now() + LONGEST_STAY;
        while now() < until && lock(&self.swap).as_ref().is_some_and(|it| now() - it.needed < QUIET)
        {
            thread::sleep(TURN);
        }
        lock(&self.swap).take();
    }
}
