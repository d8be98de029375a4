//! Group commit: while one batch is at the database, the next gathers.
//!
//! So the statements and commits in a second hardly grow with the load. And a client that hangs up cancels nothing half done.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::Result;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use crate::database::{Database, Servers};
use crate::metrics::Metrics;
use crate::refusal::Refusal;

/// More than this waiting, and a request is turned away at once.
const BACKLOG: usize = 20_000;

/// Batches and chores have threads of their own. Among thousands of requests, each of their round trips would wait its turn.
pub static BACK_ROOM: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_multi_thread();
    builder
        .worker_threads(3)
        .thread_name("back-room")
        .enable_all()
        .build()
        .expect("threads can be started")
});

/// So many are enough to find out that the database is back.
const PROBES: usize = 64;

/// A copy that hangs loses its locks after 3 s.
pub const HELD_AT_MOST: Duration = Duration::from_secs(8);

pub struct Batcher<Q, A> {
    sender: mpsc::Sender<Asked<Q, A>>,
    has_failed: Arc<AtomicBool>,
    servers: Servers,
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
    /// The least time from the start of one batch to that of the next.
    pub pace_ms: u64,
    pub most: usize,
}

impl<Q: Send + 'static, A: Send + 'static> Batcher<Q, A> {
    /// `work` gives an answer to each question, in order.
    pub fn new<F: Future<Output = Result<Vec<A>>> + Send>(
        lane: Lane,
        database: &Database,
        metrics: &Metrics,
        work: impl Fn(Database, Vec<Q>) -> F + Send + 'static,
    ) -> Self {
        let (sender, mut receiver) = mpsc::channel::<Asked<Q, A>>(BACKLOG);
        let (database, metrics) = (database.clone(), metrics.clone());
        let has_failed = Arc::<AtomicBool>::default();
        let batcher =
            Batcher { sender, has_failed: has_failed.clone(), servers: database.servers.clone() };
        BACK_ROOM.spawn(async move {
            let mut batch = Vec::new();
            while receiver.recv_many(&mut batch, lane.most).await > 0 {
                let (began, is_full) = (Instant::now(), batch.len() == lane.most);
                let [has_a_player, has_a_check] =
                    [By::Player, By::Check].map(|by| batch.iter().any(|it| it.1 == by));
                let (questions, askers): (Vec<_>, Vec<_>) = batch.drain(..).map(|it| it.0).unzip();
                let work = database.unless_it_moves(work(database.clone(), questions));
                let answers = metrics.timed(lane.name, work).await;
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
                if !is_full {
                    sleep_until(began + Duration::from_millis(lane.pace_ms)).await;
                }
            }
        });
        batcher
    }

    /// Whether one more question would most likely be refused, now or after its wait.
    pub fn is_swamped(&self) -> bool {
        BACKLOG - self.sender.capacity()
            >= if self.has_failed.load(Relaxed) { PROBES } else { BACKLOG / 2 }
    }

    /// The answer for one whose question is given up.
    pub fn turn_away(&self, by: By) -> Refusal {
        if by == By::Player { self.servers.turn_away() } else { Refusal::Unavailable }
    }

    /// For work that nobody waits for, and that may be lost.
    pub fn tell(&self, question: Q) {
        let _backlog_is_full = self.sender.try_send(((question, oneshot::channel().0), By::League));
    }

    /// After a refusal the work may have been done or not, so it must be safe to ask again.
    pub async fn ask(&self, question: Q) -> Result<A, Refusal> {
        self.ask_by(By::Player, question).await
    }

    pub async fn ask_by(&self, by: By, question: Q) -> Result<A, Refusal> {
        let (asker, answer) = oneshot::channel();
        if self.sender.try_send(((question, asker), by)).is_err() {
            return Err(self.turn_away(by));
        }
        answer.await.or(Err(Refusal::Unavailable))
    }
}

impl<Q: Clone + Send + 'static, A: Send + 'static> Batcher<Q, Option<A>> {
    /// For work that gives no answer while another copy holds its rows. It asks again with each batch, so that only it waits.
    pub async fn insist(&self, question: Q) -> Result<A, Refusal> {
        let mut held_since = None;
        loop {
            if let Some(answer) = self.ask(question.clone()).await? {
                return Ok(answer);
            } else if held_since.get_or_insert_with(Instant::now).elapsed() > HELD_AT_MOST {
                return Err(Refusal::Unavailable);
            }
        }
    }
}

#[cfg(test)]
mod tests;
