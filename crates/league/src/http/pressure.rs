//! Whether this copy is short of CPU. It then starts fewer races, and so keeps up with those that it has started.

use std::convert::Infallible;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

const LOOK_EVERY: Duration = Duration::from_millis(20);
/// It begins to refuse entries once a task waits this long for a thread, and refuses the most at the second.
const FROM_MS: u64 = 50;
const TO_MS: u64 = 250;
const MOST_PER_CENT: u64 = 95;
/// With fewer requests open, it is not they who keep it waiting.
const CROWD: usize = 500;

#[derive(Default)]
pub struct Pressure {
    /// Over about the last ten looks.
    lag_ms: AtomicU64,
    open: AtomicUsize,
}

/// A request, until this is dropped.
pub struct Open<'a>(&'a Pressure);

impl Drop for Open<'_> {
    fn drop(&mut self) {
        self.0.open.fetch_sub(1, Relaxed);
    }
}

impl Pressure {
    pub fn open(&self) -> Open<'_> {
        self.open.fetch_add(1, Relaxed);
        Open(self)
    }

    /// Run it as a task among the requests'.
    pub async fn watch(&self) -> Infallible {
        loop {
            let began = Instant::now();
            tokio::time::sleep(LOOK_EVERY).await;
            // A timer's task may be run before those that were waiting.
            tokio::task::yield_now().await;
            self.handle_lag(began.elapsed().saturating_sub(LOOK_EVERY));
        }
    }

    fn handle_lag(&self, lag: Duration) {
        let lag_ms = (lag.as_millis() as u64).min(2 * TO_MS);
        self.lag_ms.store((7 * self.lag_ms.load(Relaxed) + lag_ms) / 8, Relaxed);
    }

    /// By lot.
    pub fn refuses_an_entry(&self) -> bool {
        let per_cent = 100 * self.lag_ms.load(Relaxed).saturating_sub(FROM_MS) / (TO_MS - FROM_MS);
        self.open.load(Relaxed) >= CROWD && fastrand::u64(..100) < per_cent.min(MOST_PER_CENT)
    }
}

#[test]
fn entries_are_refused_only_while_a_crowd_waits_for_the_cores() {
    let pressure = Pressure::default();
    let refused = |lag_ms| {
        (0..100).for_each(|_| pressure.handle_lag(Duration::from_millis(lag_ms)));
        (0..1000).filter(|_| pressure.refuses_an_entry()).count()
    };
    assert_eq!(refused(1000), 0);
    let crowd = Vec::from_iter((0..CROWD).map(|_| pressure.open()));
    assert!((800..1000).contains(&refused(1000)));
    assert_eq!(refused(10), 0);
    drop(crowd);
    assert_eq!(refused(1000), 0);
}
