//! A channel between the two halves of a racer, in which nothing is received before it was sent.
//!
//! On real threads that goes without saying. In the simulator a thread's whole turn is one event.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use skidline_sync::Time;

type Queue<T> = Arc<Mutex<VecDeque<(Time, T)>>>;

/// One end: it sends `Out` and receives `In`.
pub(super) struct Pipe<Out, In> {
    outgoing: Queue<Out>,
    incoming: Queue<In>,
}

impl<Out, In> Pipe<Out, In> {
    pub fn pair() -> (Pipe<Out, In>, Pipe<In, Out>) {
        let (there, back) = (Queue::default(), Queue::default());
        (
            Pipe { outgoing: there.clone(), incoming: back.clone() },
            Pipe { outgoing: back, incoming: there },
        )
    }

    pub fn send(&self, now: Time, message: Out) {
        lock(&self.outgoing).push_back((now, message));
    }

    /// Has `join` add the last unread message to the one before, or else give it back.
    pub fn join_unread(&self, join: impl FnOnce(&mut Out, Out) -> Option<Out>) {
        let mut queue = lock(&self.outgoing);
        let Some((sent, last)) = queue.pop_back() else { return };
        let left = match queue.back_mut() {
            Some((_, earlier)) => join(earlier, last),
            None => Some(last),
        };
        queue.extend(left.map(|last| (sent, last)));
    }

    pub fn receive(&mut self, now: Time) -> Option<In> {
        lock(&self.incoming).pop_front_if(|(sent, _)| *sent <= now).map(|(_, message)| message)
    }
}

fn lock<T>(queue: &Mutex<T>) -> MutexGuard<'_, T> {
    queue.lock().unwrap_or_else(PoisonError::into_inner)
}
