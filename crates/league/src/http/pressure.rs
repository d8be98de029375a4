//! Whether this copy is short of CPU, or its database is behind. It then starts fewer races, and so keeps up with those that it has started.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use super::gate::MOST_PAPERS;

const LOOK_EVERY: Duration = Duration::from_millis(20);
/// It begins to refuse entries once a task waits so long for a thread, and refuses the most at the end.
const LAG_MS: Range<u64> = 50..250;
/// And so it does with so many papers in hand.
const PAPERS: Range<u64> = MOST_PAPERS as u64 / 4..3 * MOST_PAPERS as u64 / 4;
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
        let lag_ms = (lag.as_millis() as u64).min(2 * LAG_MS.end);
        self.lag_ms.store((7 * self.lag_ms.load(Relaxed) + lag_ms) / 8, Relaxed);
    }

    /// Whether it refuses an entry or a page, with so many `papers` in hand, and then for how many seconds. It goes by lot.
    ///
    /// A refusal costs half as much as an answer. So the more it refuses, the longer they must stay away, or they alone would fill it.
    pub fn refuses(&self, papers: usize) -> Option<u64> {
        let per_cent = self.per_cent(papers);
        (fastrand::u64(..100) < per_cent).then_some(1 + per_cent / 5)
    }

    fn per_cent(&self, papers: usize) -> u64 {
        let share =
            |it: u64, of: Range<u64>| 100 * it.saturating_sub(of.start) / (of.end - of.start);
        let lag_ms = if self.open.load(Relaxed) >= CROWD { self.lag_ms.load(Relaxed) } else { 0 };
        share(lag_ms, LAG_MS).max(share(papers as u64, PAPERS)).min(MOST_PER_CENT)
    }
}

#[test]
fn entries_are_refused_only_while_a_crowd_waits_for_the_cores_or_for_receipts() {
    let pressure = Pressure::default();
    let refused = |lag_ms, papers| {
        (0..100).for_each(|_| pressure.handle_lag(Duration::from_millis(lag_ms)));
        pressure.per_cent(papers)
    };
    assert_eq!(refused(1000, 0), 0);
    let crowd = Vec::from_iter((0..CROWD).map(|_| pressure.open()));
    assert_eq!([refused(1000, 0), refused(10, 0)], [MOST_PER_CENT, 0]);
    assert_eq!([1, 2, 4].map(|it| refused(0, it * MOST_PAPERS / 4)), [0, 50, MOST_PER_CENT]);
    drop(crowd);
    assert_eq!(refused(1000, 0), 0);
}
