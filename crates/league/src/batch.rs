//! Group commit: while one batch is at the database, the next gathers.
//!
//! So the statements and commits in a second hardly grow with the load. And a client that hangs up cancels nothing half done.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::Result;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, sleep_until};

use crate::database::{Absence, Database, Servers};
use crate::metrics::Metrics;
use crate::refusal::Refusal;

/// More than this waiting, and a request is turned away at once.
const BACKLOG: usize = 20_000;

/// Batches and chores have threads of their own. Among thousands of requests, each of their round trips would wait its turn.
pub static BACK_ROOM: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_multi_thread();
    builder.thread_name("back-room").enable_all().build().expect("threads can be started")
});

/// Runs `work` on a thread of its own once it has one of the `turns`, unless this is dropped first.
///
/// It waits in the back room. Among the requests, each turn would last as long as their queue, and so the fewest would be had under overload.
pub async fn in_turn<T: Send + 'static>(
    turns: Arc<Semaphore>,
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, Refusal> {
    let mut waiting = JoinSet::new();
    let take_a_turn = async {
        let turn = turns.acquire_owned().await;
        spawn_blocking(|| (work(), turn).0).await.ok()
    };
    waiting.spawn_on(take_a_turn, BACK_ROOM.handle());
    waiting.join_next().await.and_then(Result::ok).flatten().ok_or(Refusal::Unavailable)
}

/// So many are enough to find out that the database is back.
const PROBES: usize = 64;

/// A copy that hangs loses its locks after 3 s.
pub const HELD_AT_MOST: Duration = Duration::from_secs(8);

pub struct Batcher<Q, A> {
    sender: mpsc::Sender<Asked<Q, A>>,
    has_failed: Arc<AtomicBool>,
    servers: Servers,
    absence: Absence,
}

type Asked<Q, A> = ((Q, oneshot::Sender<A>), By);

/// Who waits for an answer.
#[derive(Clone, Copy, PartialEq)]
pub enum By {
    Player,
    /// `/health`. If every copy fails it, a balancer turns the players away.
    Check,
    /// A chore or nobody. Its failure turns no player away.
    League,
}

/// How one kind of request is batched.
pub struct Lane {
    pub name: &'static str,
    /// The least time from the start of one batch to that of the next. After a small one it is less, so a lone player hardly waits.
    pub pace_ms: u64,
    pub most: usize,
}

impl<Q: Send + 'static, A: Send + 'static> Batcher<Q, A> {
    /// `work` gives an answer to each question, in order.
    pub fn new<F: Future<Output = Result<Vec<A>>> + Send + 'static>(
        lane: Lane,
        database: &Database,
        metrics: &Metrics,
        work: impl Fn(Database, Vec<Q>) -> F + Send + 'static,
    ) -> Self {
        Batcher::wide(1, lane, database, metrics, work)
    }

    /// The same, with up to `width` batches at the database at once.
    pub fn wide<F: Future<Output = Result<Vec<A>>> + Send + 'static>(
        width: usize,
        lane: Lane,
        database: &Database,
        metrics: &Metrics,
        work: impl Fn(Database, Vec<Q>) -> F + Send + 'static,
    ) -> Self {
        let (sender, mut receiver) = mpsc::channel::<Asked<Q, A>>(BACKLOG);
        let (database, metrics) = (database.clone(), metrics.clone());
        let (has_failed, Database { servers, absence, .. }) =
            (Arc::<AtomicBool>::default(), database.clone());
        let batcher = Batcher { sender, has_failed: has_failed.clone(), servers, absence };
        BACK_ROOM.spawn(async move {
            let (places, mut batch) =
                (Arc::new(Semaphore::new(database.at_once(width))), Vec::new());
            while let Ok(place) = places.clone().acquire_owned().await
                && receiver.recv_many(&mut batch, lane.most).await > 0
            {
                let (began, size) = (Instant::now(), batch.len());
                let [has_a_player, has_a_check] =
                    [By::Player, By::Check].map(|by| batch.iter().any(|it| it.1 == by));
                let (questions, askers): (Vec<_>, Vec<_>) = batch.drain(..).map(|it| it.0).unzip();
                let work = work(database.clone(), questions);
                let (database, metrics, has_failed) =
                    (database.clone(), metrics.clone(), has_failed.clone());
                tokio::spawn(async move {
                    let answers = metrics.timed(lane.name, database.unless_it_moves(work)).await;
                    has_failed.store(answers.is_none(), Relaxed);
                    if answers.is_none() {
                        database.servers.handle_failure(has_a_player.then_some(began.into_std()));
                        if has_a_check {
                            database.servers.handle_failed_check();
                        }
                    }
                    for (asker, answer) in askers.into_iter().zip(answers.unwrap_or_default()) {
                        let _hung_up = asker.send(answer);
                    }
                    drop(place);
                });
                if size < lane.most {
                    let pace = Duration::from_millis(lane.pace_ms) * size.min(8) as u32 / 8;
                    sleep_until(began + pace).await;
                }
            }
        });
        batcher
    }

    /// Whether it is halfway to being swamped.
    pub fn is_pressed(&self) -> bool {
        BACKLOG - self.sender.capacity() >= BACKLOG / 4
    }

    /// Whether one more question would most likely be refused, now or after its wait.
    pub fn is_swamped(&self) -> bool {
        BACKLOG - self.sender.capacity()
            >= if self.has_failed.load(Relaxed) { PROBES } else { BACKLOG / 2 }
    }

    /// The answer for one whose question is given up.
    pub fn turn_away(&self, by: By) -> Refusal {
        if by == By::Check {
            self.servers.handle_failed_check();
        }
        if by == By::Player { self.servers.turn_away() } else { Refusal::Unavailable }
    }

    /// For work that nobody waits for, and that may be lost.
    #[cfg(test)]
    pub fn tell(&self, question: Q) {
        let _backlog_is_full = self.sender.try_send(((question, oneshot::channel().0), By::League));
    }

    /// After a refusal the work may have been done or not, so it must be safe to ask again.
    pub async fn ask(&self, question: Q) -> Result<A, Refusal> {
        self.ask_by(By::Player, question).await
    }

    pub async fn ask_by(&self, by: By, question: Q) -> Result<A, Refusal> {
        let (asker, answer) = oneshot::channel();
        if self.absence.is_away() || self.sender.try_send(((question, asker), by)).is_err() {
            return Err(self.turn_away(by));
        }
        tokio::select! {
            biased;
            answer = answer => answer.or(Err(Refusal::Unavailable)),
            () = self.absence.until(true) => Err(self.turn_away(by)),
        }
    }
}

#[cfg(test)]
mod tests;
