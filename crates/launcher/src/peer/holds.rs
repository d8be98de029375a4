//! Notices when the operating system keeps a thread from running. To the race that is a pause.

use std::time::Duration;

use skidline_lab::trace::{Entry, Line};
use skidline_sync::Time;

/// A shorter hold can cost a refresh, but no input.
const FRAME: Duration = Duration::from_micros(16_667);
/// Reading the CPU time is a system call, so it is done only this often, and after a long gap.
const READ_EVERY: Duration = Duration::from_millis(100);

/// Watches one thread, which tells it each time that it wakes and each time that it goes to sleep.
pub struct Holds<C> {
    /// The CPU time of the thread so far.
    cpu_time: C,
    /// The last reading of that, and when it was taken.
    read: (Time, Duration),
    /// From when the thread has wanted to run.
    due: Time,
}

impl<C: FnMut() -> Duration> Holds<C> {
    pub fn new(since: Time, mut cpu_time: C) -> Holds<C> {
        Holds { read: (since, cpu_time()), cpu_time, due: since }
    }

    /// The thread has worked until `now`, and sleeps `until` then. Its own work is no hold.
    pub fn handle_sleep(&mut self, now: Time, until: Time) -> Option<Line> {
        let took = now - std::mem::replace(&mut self.due, until.max(now));
        if took <= FRAME && now - self.read.0 < READ_EVERY {
            return None;
        }
        let (_, before) = std::mem::replace(&mut self.read, (now, (self.cpu_time)()));
        let worked = self.read.1.saturating_sub(before);
        // Nothing says where in that time the hold was, so the line covers it all.
        (took.saturating_sub(worked) > FRAME).then(|| held(now, took))
    }

    pub fn handle_wake(&mut self, now: Time) -> Option<Line> {
        let late = now - std::mem::replace(&mut self.due, now);
        (late > FRAME).then(|| held(now, late))
    }
}

fn held(now: Time, span: Duration) -> Line {
    Line { t: now.0, entry: Entry::Held { us: span.as_micros() as u64 } }
}

#[cfg(test)]
mod tests;
