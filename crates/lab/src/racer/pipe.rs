//! A channel between the two halves of a racer, in which nothing is received before it was sent.
//!
//! On real threads that goes without saying. In the simulator a thread's whole turn is one event.

use std::sync::mpsc::{Receiver, Sender, channel};

use skidline_sync::Time;

/// One end: it sends `Out` and receives `In`.
pub(super) struct Pipe<Out, In> {
    sender: Sender<(Time, Out)>,
    receiver: Receiver<(Time, In)>,
    next: Option<(Time, In)>,
}

impl<Out, In> Pipe<Out, In> {
    pub fn pair() -> (Pipe<Out, In>, Pipe<In, Out>) {
        let (there, back) = (channel(), channel());
        (
            Pipe { sender: there.0, receiver: back.1, next: None },
            Pipe { sender: back.0, receiver: there.1, next: None },
        )
    }

    /// The other end may be gone: one half of a process ends before the other.
    pub fn send(&self, now: Time, message: Out) {
        let _ = self.sender.send((now, message));
    }

    pub fn receive(&mut self, now: Time) -> Option<In> {
        if self.next.is_none() {
            self.next = self.receiver.try_recv().ok();
        }
        self.next.take_if(|(sent, _)| *sent <= now).map(|(_, message)| message)
    }
}
