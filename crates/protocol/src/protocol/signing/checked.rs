//! Sparing a simulator the same check in each of its peers.

use std::collections::HashSet;
use std::sync::{Arc, Mutex, PoisonError};

use crate::{Hash, Seat, Signature};

/// Remembers good signatures, so that sessions in one process don't each check the same one, nor
/// any that one of them has made with its seat's key.
#[derive(Clone, Debug, Default)]
pub struct CheckedSignatures(Arc<Mutex<[HashSet<Hash>; 2]>>);

impl CheckedSignatures {
    const GENERATION: usize = 2048;

    pub(super) fn check(
        &self,
        (race, seat): (Hash, Seat),
        message: &[u8],
        signature: &Signature,
        verify: impl FnOnce() -> bool,
    ) -> bool {
        let mut key = blake3::Hasher::new_keyed(&race.0);
        let key = key.update(&[seat.into()]).update(&signature.0).update(message).finalize().into();
        let mut guard = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let [young, old] = &mut *guard;
        if young.contains(&key) || old.contains(&key) {
            return true;
        }
        if young.len() >= Self::GENERATION {
            std::mem::swap(young, old);
            young.clear();
        }
        verify() && young.insert(key)
    }
}
