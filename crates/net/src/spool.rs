//! Bytes on their way to a disk that may be slow, stuck or full.

use std::io::{self, Write};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use crate::chore::no_answer;

/// The most that may wait for the disk: some minutes of a trace. As much again may be with the disk.
const ROOM: usize = 4 << 20;
/// The longest that [`write`](Spool::write) waits.
const LONGEST_WAIT: Duration = Duration::from_millis(2);
/// Over time it waits for at most one part in so many.
const WAITING_SHARE: u32 = 20;

/// A thread that writes, so that the thread of a race need not.
///
/// After an error, or once 4 MiB are waiting, it takes no more: what was written has no gap.
/// A clone is the same spool. The thread ends when the last is dropped and all is written.
#[derive(Clone)]
pub struct Spool(Arc<Handle>);

struct Handle(Arc<Shared>);

struct Shared {
    state: Mutex<State>,
    has_work: Condvar,
    has_caught_up: Condvar,
}

struct State {
    waiting: Vec<u8>,
    wants_flush: bool,
    /// When the disk was given what it is busy with, or was about to be.
    busy_since: Option<Instant>,
    error: Option<String>,
    is_dropped: bool,
    /// When the time that `write` has waited will have been paid for.
    paid_at: Instant,
}

impl Spool {
    /// Calls `open` on the new thread, and writes to what it gives.
    pub fn new<W: Write>(open: impl FnOnce() -> io::Result<W> + Send + 'static) -> Spool {
        let state = Mutex::new(State {
            waiting: Vec::new(),
            wants_flush: false,
            busy_since: None,
            error: None,
            is_dropped: false,
            paid_at: Instant::now(),
        });
        let (has_work, has_caught_up) = Default::default();
        let shared = Arc::new(Shared { state, has_work, has_caught_up });
        let its = shared.clone();
        let run = move || open().and_then(|out| its.run(out)).unwrap_or_else(|it| its.fail(it));
        if let Err(error) = thread::Builder::new().name("skidline-disk".into()).spawn(run) {
            shared.fail(error);
        }
        Spool(Arc::new(Handle(shared)))
    }

    /// Queues `bytes`, and waits for nothing.
    pub fn push(&self, bytes: &[u8]) {
        if !bytes.is_empty() {
            self.order(|state| match state.waiting.len() + bytes.len() <= ROOM {
                true => state.waiting.extend_from_slice(bytes),
                false => state.error = Some("the disk fell too far behind".into()),
            });
        }
    }

    /// Has the thread [flush](Write::flush) its writer, after all that is queued.
    pub fn push_flush(&self) {
        self.order(|state| state.wants_flush = true);
    }

    /// How long the disk has been busy with one write, if it is busy. An error is for good.
    pub fn progress(&self) -> io::Result<Option<Duration>> {
        let state = self.shared().state();
        let failed = state.error.clone().map(io::Error::other);
        failed.map_or(Ok(state.busy_since.map(|since| since.elapsed())), Err)
    }

    /// Waits until all is written, and fails if that takes longer or some was lost.
    pub fn drain(&self, patience: Duration) -> io::Result<()> {
        let shared = self.shared();
        let is_busy = |state: &mut State| state.busy_since.is_some();
        drop(shared.has_caught_up.wait_timeout_while(shared.state(), patience, is_busy));
        self.progress()?.map_or(Ok(()), |_| Err(no_answer()))
    }

    fn order(&self, give: impl FnOnce(&mut State)) {
        let mut state = self.shared().state();
        if state.error.is_none() {
            give(&mut state);
            state.busy_since.get_or_insert_with(Instant::now);
            drop(state);
            self.shared().has_work.notify_one();
        }
    }

    fn shared(&self) -> &Shared {
        &self.0.0
    }
}

/// For lines that should outlast a kill. It never fails: ask [`progress`](Spool::progress).
impl Write for Spool {
    /// Queues the bytes, and gives a disk that keeps up a moment to take them. It waits for 2 ms
    /// and a twentieth of the time at most, and not at all for a disk that is behind.
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let (began, keeps_up) = (Instant::now(), matches!(self.progress(), Ok(None)));
        self.push(bytes);
        if keeps_up {
            let paid_at = self.shared().state().paid_at.max(began);
            let _ = self.drain(LONGEST_WAIT.saturating_sub((paid_at - began) / WAITING_SHARE));
            self.shared().state().paid_at =
                paid_at + began.elapsed().min(LONGEST_WAIT) * WAITING_SHARE;
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.0.state().is_dropped = true;
        self.0.has_work.notify_one();
    }
}

impl Shared {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn run(&self, mut out: impl Write) -> io::Result<()> {
        let mut batch = Vec::new();
        loop {
            let is_idle = |state: &mut State| state.busy_since.is_none() && !state.is_dropped;
            let state = self.has_work.wait_while(self.state(), is_idle);
            let mut state = state.unwrap_or_else(PoisonError::into_inner);
            if state.busy_since.is_none() {
                return Ok(());
            }
            std::mem::swap(&mut batch, &mut state.waiting);
            let flushes = std::mem::take(&mut state.wants_flush);
            drop(state);

            out.write_all(&batch)?;
            batch.clear();
            if flushes {
                out.flush()?;
            }

            let mut state = self.state();
            state.busy_since = (!state.waiting.is_empty() || state.wants_flush).then(Instant::now);
            drop(state);
            self.has_caught_up.notify_all();
        }
    }

    fn fail(&self, error: io::Error) {
        let mut state = self.state();
        (state.error, state.waiting, state.busy_since) =
            (Some(error.to_string()), Vec::new(), None);
        self.has_caught_up.notify_all();
    }
}

#[cfg(test)]
mod tests;
