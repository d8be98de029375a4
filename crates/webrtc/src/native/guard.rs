//! `str0m` reads what the other end sends, and was not written for a hostile one.
//!
//! That end can make it panic, or keep thousands of streams that it walks at every poll. All links of an
//! endpoint share a thread and a lock, so either must cost that one connection, and nothing else.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use skidline_sync::Time;
use str0m::{Input, Rtc};

use super::clock::{instant, now};
use crate::allowance::Allowance;

/// In microseconds: an eighth of the time, and 100 ms at once. An honest link takes about a hundredth.
const WORK: Allowance = Allowance::new(100_000, Duration::from_micros(8));
/// A call counts for at most this, since the thread may have been waiting for a core.
const LONGEST_CALL: Duration = Duration::from_millis(1);

/// The only way to a connection's `Rtc`.
pub struct Guard {
    /// `None` once it is broken.
    rtc: Option<Rtc>,
    work: Allowance,
}

impl Guard {
    pub fn new(rtc: Rtc) -> Guard {
        Guard { rtc: Some(rtc), work: WORK }
    }

    /// Gives `None` if the connection is broken, by this call or an earlier one.
    pub fn call<T>(&mut self, call: impl FnOnce(&mut Rtc) -> T) -> Option<T> {
        let (rtc, began) = (self.rtc.as_mut()?, instant());
        let outcome = catch_unwind(AssertUnwindSafe(|| call(rtc)));
        if outcome.is_err() {
            self.give_up("it panicked");
        }
        self.charge(instant() - began, now());
        outcome.ok().filter(|_| self.rtc.is_some())
    }

    fn charge(&mut self, took: Duration, now: Time) {
        if !self.work.take_many(took.min(LONGEST_CALL).as_micros() as u32, now) {
            self.give_up("it takes too much time");
        }
    }

    /// Every connection is asked about every datagram, so this is not counted against it.
    pub fn accepts(&self, input: &Input) -> bool {
        let accepts = |rtc: &Rtc| catch_unwind(AssertUnwindSafe(|| rtc.accepts(input)));
        self.rtc.as_ref().is_some_and(|rtc| accepts(rtc).unwrap_or(false))
    }

    pub fn give_up(&mut self, why: &str) {
        tracing::debug!(target: "skidline", "a WebRTC connection is given up, since {why}");
        self.rtc = None;
    }

    pub fn is_alive(&self) -> bool {
        self.rtc.as_ref().is_some_and(Rtc::is_alive)
    }
}

#[cfg(test)]
mod tests;
