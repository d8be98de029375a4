//! The thread that runs a node's tasks, which may be started, waited for and stopped from async code too.
//!
//! The other end of a connection can make QUIC's library panic. That costs only the task, which runs that one connection.

use std::panic::{self, AssertUnwindSafe};
use std::thread::JoinHandle;
use std::{io, thread};

use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

pub struct Worker {
    handle: Handle,
    /// Taken only when this is dropped. The thread ends with the sender.
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl Worker {
    pub fn start() -> io::Result<Worker> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let (handle, (alive, dropped)) = (runtime.handle().clone(), oneshot::channel());
        let run = move || poisoning_no_lock(move || _ = runtime.block_on(dropped));
        let thread = thread::Builder::new().name("iroh".into()).spawn(run)?;
        Ok(Worker { handle, running: Some((alive, thread)) })
    }

    pub fn handle(&self) -> &Handle {
        &self.handle
    }

    /// tokio panics if a thread of one runtime waits for another.
    pub fn block_on<T: Send>(&self, future: impl Future<Output = T> + Send) -> T {
        let wait = || self.handle.block_on(future);
        if Handle::try_current().is_err() {
            return wait();
        }
        thread::scope(|scope| scope.spawn(wait).join())
            .unwrap_or_else(|it| panic::resume_unwind(it))
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        if let Some((alive, thread)) = self.running.take() {
            drop(alive);
            let _it_has_told_of_any_panic = thread.join();
        }
    }
}

/// noq panics with a lock held, and its destructors unwrap that lock. If it were poisoned, they would abort the process.
///
/// A lock that is taken while its thread unwinds is never poisoned, as the documents of `std::sync::Mutex` say. So `work`
/// runs in a destructor, during an unwinding that is begun for it. See `journal/lost-paths.md`.
fn poisoning_no_lock<F: FnOnce()>(work: F) {
    struct OnDrop<F: FnOnce()>(Option<F>);
    impl<F: FnOnce()> Drop for OnDrop<F> {
        fn drop(&mut self) {
            self.0.take().into_iter().for_each(|work| work());
        }
    }
    let _its_own_unwinding = panic::catch_unwind(AssertUnwindSafe(|| {
        let _work = OnDrop(Some(work));
        if cfg!(panic = "unwind") {
            panic::resume_unwind(Box::new(()));
        }
    }));
}
