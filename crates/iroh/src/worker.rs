//! The thread that runs a node's tasks, which may be started, waited for and stopped from async code too.

use std::{io, panic, thread};

use tokio::runtime::{Builder, Handle, Runtime};

pub struct Worker {
    handle: Handle,
    /// Taken only when this is dropped.
    runtime: Option<Runtime>,
}

impl Worker {
    pub fn start() -> io::Result<Worker> {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        Ok(Worker { handle: runtime.handle().clone(), runtime: Some(runtime) })
    }

    pub fn handle(&self) -> &Handle {
        &self.handle
    }

    pub fn block_on<T: Send>(&self, future: impl Future<Output = T> + Send) -> T {
        outside_any_runtime(|| self.handle.block_on(future))
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        outside_any_runtime(|| drop(self.runtime.take()));
    }
}

/// tokio panics if a thread of one runtime waits for another.
fn outside_any_runtime<T: Send>(wait: impl FnOnce() -> T + Send) -> T {
    if Handle::try_current().is_err() {
        return wait();
    }
    thread::scope(|scope| scope.spawn(wait).join()).unwrap_or_else(|it| panic::resume_unwind(it))
}
