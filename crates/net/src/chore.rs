//! One piece of work for a disk, on a thread that nobody has to wait for.

use std::io;
use std::sync::mpsc::{Receiver, RecvTimeoutError, channel};
use std::thread;
use std::time::Duration;

/// A call to a stuck disk can't be taken back, so its thread is left to itself. It ends with the process.
pub(crate) struct Chore<T>(Receiver<io::Result<T>>);

impl<T: Send + 'static> Chore<T> {
    pub fn begin(work: impl FnOnce() -> io::Result<T> + Send + 'static) -> Chore<T> {
        let (answer, receiver) = channel();
        let instead = answer.clone();
        let thread = thread::Builder::new().name("skidline-disk".into());
        if let Err(error) = thread.spawn(move || drop(answer.send(work()))) {
            let _ = instead.send(Err(error));
        }
        Chore(receiver)
    }

    /// What came of it, unless that takes longer. It says so only once.
    pub fn wait(&self, patience: Duration) -> Option<io::Result<T>> {
        match self.0.recv_timeout(patience) {
            Err(RecvTimeoutError::Timeout) => None,
            answer => Some(answer.unwrap_or_else(|gone| Err(io::Error::other(gone)))),
        }
    }
}

/// Does `work` on another thread, and gives a timeout if the disk has not answered by then. The work goes on.
pub fn unless_stuck<T: Send + 'static>(
    patience: Duration,
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    Chore::begin(work).wait(patience).unwrap_or_else(|| Err(no_answer()))
}

pub(crate) fn no_answer() -> io::Error {
    io::Error::new(io::ErrorKind::TimedOut, "the disk has not answered")
}
