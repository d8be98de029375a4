//! Peers by number. A pointer could be used after it is freed, or twice at once; a number can be checked.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, TryLockError};

use skidline_net::Udp;
use skidline_sync::{Session, Wake};

use crate::boundary::{Code, Failure};
use crate::game::Game;

/// One player's end of one race. Never 0, and never reused. Any thread may use it, one at a time.
pub type Peer = u64;

pub struct Seated {
    pub peer: skidline_net::Peer<Session<Game>, Udp>,
    /// What the last tick asked for.
    pub wake: Option<Wake>,
}

/// Empty once freed, for a call that had already looked it up.
type Slot = Arc<Mutex<Option<Seated>>>;

/// The last handle given out, and those in use.
static PEERS: Mutex<(Peer, BTreeMap<Peer, Slot>)> = Mutex::new((0, BTreeMap::new()));

fn peers() -> MutexGuard<'static, (Peer, BTreeMap<Peer, Slot>)> {
    PEERS.lock().unwrap_or_else(PoisonError::into_inner)
}

fn unknown() -> Failure {
    Code::BadHandle.of("there is no such peer")
}

fn busy() -> Failure {
    Code::Busy.of("the peer is in another call")
}

fn find(handle: Peer) -> Result<Slot, Failure> {
    peers().1.get(&handle).cloned().ok_or_else(unknown)
}

pub fn insert(seated: Seated) -> Peer {
    let (last, slots) = &mut *peers();
    *last += 1;
    slots.insert(*last, Arc::new(Mutex::new(Some(seated))));
    *last
}

pub fn with<T>(
    handle: Peer,
    call: impl FnOnce(&mut Seated) -> Result<T, Failure>,
) -> Result<T, Failure> {
    match find(handle)?.try_lock() {
        Ok(mut seated) => call(seated.as_mut().ok_or_else(unknown)?),
        Err(TryLockError::WouldBlock) => Err(busy()),
        Err(TryLockError::Poisoned(_)) => Err(Code::Broken.of("an earlier call broke this peer")),
    }
}

pub fn free(handle: Peer) -> Result<(), Failure> {
    match find(handle)?.try_lock() {
        Ok(mut seated) => drop(seated.take()),
        Err(TryLockError::Poisoned(broken)) => drop(broken.into_inner().take()),
        Err(TryLockError::WouldBlock) => return Err(busy()),
    }
    peers().1.remove(&handle).map(drop).ok_or_else(unknown)
}
