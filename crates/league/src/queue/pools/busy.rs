//! The pools in which a player finds rivals without going on tour. Each copy counts its own calls, and tells the others.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

use super::Pool;

/// So many races in so long make a pool busy.
const RACES: u32 = 20;
const WITHIN_MS: i64 = 10_000;
/// For how long it then is. That outlasts a stall of the database.
const BUSY_MS: i64 = 120_000;

#[derive(Default)]
pub struct BusyPools(Mutex<BTreeMap<Pool, Lately>>);

#[derive(Default)]
struct Lately {
    /// The races that this copy has called since then.
    count: (u32, i64),
    /// When this copy last found it busy, and when any did.
    found_at: Option<i64>,
    heard_at: Option<i64>,
}

fn is_within(ms: i64, then: Option<i64>, now: i64) -> bool {
    then.is_some_and(|it| (now - it).abs() < ms)
}

impl BusyPools {
    /// This copy calls a race there.
    pub fn count(&self, pool: Pool, now: i64) {
        let mut pools = self.lock();
        let it = pools.entry(pool).or_default();
        let (races, since) = it.count;
        it.count =
            if is_within(WITHIN_MS, Some(since), now) { (races + 1, since) } else { (1, now) };
        if it.count.0 >= RACES {
            (it.found_at, it.heard_at) = (Some(now), Some(now));
        }
    }

    /// Those that this copy has just found to be busy.
    pub fn own(&self, now: i64) -> Vec<Pool> {
        let pools = self.lock();
        pools.iter().filter(|it| is_within(WITHIN_MS, it.1.found_at, now)).map(|it| *it.0).collect()
    }

    /// Another copy's [`own`](BusyPools::own).
    pub fn hear(&self, busy: &[Pool], now: i64) {
        let mut pools = self.lock();
        busy.iter().for_each(|&it| pools.entry(it).or_default().heard_at = Some(now));
    }

    pub fn has(&self, pool: &Pool, now: i64) -> bool {
        self.lock().get(pool).is_some_and(|it| is_within(BUSY_MS, it.heard_at, now))
    }

    pub fn forget_the_idle(&self, now: i64) {
        self.lock().retain(|_, it| is_within(BUSY_MS, it.heard_at.max(Some(it.count.1)), now));
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<Pool, Lately>> {
        self.0.lock().expect("nothing panics while it is held")
    }
}
