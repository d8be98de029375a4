//! The nonces of the requests that name this copy. No other takes those for new, and no process has this one's name again.

use std::collections::{BTreeMap, HashSet};
use std::sync::{Mutex, MutexGuard};

use serde::{Deserialize, Serialize};
use skidline_sync::Bytes;

use crate::tables::Nonce;

#[derive(Default)]
pub struct Spent(Mutex<Seconds>);

#[derive(Default)]
struct Seconds {
    /// By the second of their time.
    nonces: BTreeMap<i64, HashSet<Bytes<16>>>,
    /// The second after the last that has been forgotten. It never goes back, though the clock may.
    first: i64,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum Use {
    First,
    Again,
    /// It may have been either.
    Forgotten,
}

impl Spent {
    pub fn spend(&self, Nonce { time, id }: Nonce) -> Use {
        let (seconds, second) = (&mut *self.lock(), time / 1000);
        if second < seconds.first {
            Use::Forgotten
        } else if seconds.nonces.entry(second).or_default().insert(id) {
            Use::First
        } else {
            Use::Again
        }
    }

    pub fn forget_before(&self, time: i64) {
        let seconds = &mut *self.lock();
        while let Some(oldest) = seconds.nonces.first_entry().filter(|it| *it.key() < time / 1000) {
            seconds.first = oldest.remove_entry().0 + 1;
        }
    }

    fn lock(&self) -> MutexGuard<'_, Seconds> {
        self.0.lock().expect("nothing panics while it is held")
    }
}

#[test]
fn a_nonce_is_not_new_again_when_the_clock_is_set_back() {
    let (spent, nonce) = (Spent::default(), Nonce { time: 5000, id: Bytes::default() });
    assert_eq!([spent.spend(nonce), spent.spend(nonce)], [Use::First, Use::Again]);
    spent.forget_before(40_000);
    spent.forget_before(0);
    assert_eq!(spent.spend(nonce), Use::Forgotten);
}
