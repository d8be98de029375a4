//! Work that is shared out among the machine's cores.

use std::sync::Mutex;
use std::{panic, thread};

/// Does the `work` on each item, taking them in order as cores fall free, and gives the results in that order.
///
/// A panic is passed on as it is. The threads are the caller's own, so a test keeps what they print.
pub fn on_all_cores<T: Send, R: Send>(
    items: impl IntoIterator<Item = T>,
    work: impl Fn(T) -> R + Sync,
) -> Vec<R> {
    let items = Vec::from_iter(items);
    let threads = count().min(items.len());
    let queue = Mutex::new(items.into_iter().enumerate());
    let next = || queue.lock().expect("nothing panics while it has the queue").next();
    let worker = || Vec::from_iter(std::iter::from_fn(next).map(|(at, item)| (at, work(item))));
    let mut done = thread::scope(|scope| {
        let workers = Vec::from_iter((0..threads).map(|_| scope.spawn(worker)));
        let joined = workers.into_iter().map(thread::ScopedJoinHandle::join);
        Vec::from_iter(joined.flat_map(|it| it.unwrap_or_else(|it| panic::resume_unwind(it))))
    });
    done.sort_by_key(|&(at, _)| at);
    done.into_iter().map(|(_, result)| result).collect()
}

/// How many cores this process may use.
pub(crate) fn count() -> usize {
    thread::available_parallelism().map_or(1, usize::from)
}

#[cfg(test)]
mod tests;
