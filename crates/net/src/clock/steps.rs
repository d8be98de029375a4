//! Steps of the date, each taken for a pause that the steady clock has missed (`journal/bugs/W312-paused-machines.md`).

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicI64, AtomicU64};
use std::sync::{Mutex, PoisonError};

use skidline_sync::{Config, Time};

/// Over a leap second, and over the usual corrections of a clock.
const LEAST: u64 = 1_500_000;
/// A longer pause would change no vote. A date can be set by years, which stamps and time limits would not bear.
const MOST: u64 = Config::LEAST_PATIENCE.as_micros() as u64;
/// A thread that takes longer to read both clocks was held up in between.
const ONE_READING: u64 = 100_000;

/// All in microseconds.
pub struct Steps {
    /// How far the date was ahead of the steady clock after the last step.
    lead: AtomicI64,
    missed: AtomicU64,
    /// Held only to count a step, so that no thread waits for another to tell the time.
    counting: Mutex<()>,
}

impl Steps {
    pub fn new(steady: impl Fn() -> Time, date: impl Fn() -> Time) -> Steps {
        Steps { lead: lead(steady, date).into(), missed: 0.into(), counting: Mutex::new(()) }
    }

    /// The `steady` time, and all that it has missed.
    pub fn now(&self, steady: impl Fn() -> Time, date: impl Fn() -> Time) -> Time {
        let mut now = steady();
        if ahead(date(), now).abs_diff(self.lead.load(SeqCst)) >= LEAST {
            let _alone = self.counting.lock().unwrap_or_else(PoisonError::into_inner);
            let lead = lead(&steady, date);
            if let Ok(step @ LEAST..) = u64::try_from(lead - self.lead.load(SeqCst)) {
                self.missed.fetch_add(step.min(MOST), SeqCst);
            }
            self.lead.store(lead, SeqCst);
            now = steady();
        }
        Time(now.0 + self.missed.load(SeqCst))
    }
}

fn lead(steady: impl Fn() -> Time, date: impl Fn() -> Time) -> i64 {
    loop {
        let (before, date, after) = (steady(), date(), steady());
        if after.0.abs_diff(before.0) < ONE_READING {
            return ahead(date, after);
        }
    }
}

fn ahead(date: Time, steady: Time) -> i64 {
    date.0.wrapping_sub(steady.0) as i64
}

#[cfg(test)]
mod tests;
