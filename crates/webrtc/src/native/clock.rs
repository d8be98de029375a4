//! The time as a connection reads it. A test or the fuzzer can take it over, for its own thread.

use std::time::{Duration, Instant};

use skidline_sync::Time;

/// For `str0m`, and for the servers.
pub fn instant() -> Instant {
    #[cfg(any(test, feature = "internals"))]
    if let Some((instant, _)) = feigned::read() {
        return instant;
    }
    Instant::now()
}

pub fn since(then: Instant) -> Duration {
    instant() - then
}

/// For the switchboard.
pub fn now() -> Time {
    #[cfg(any(test, feature = "internals"))]
    if let Some((_, time)) = feigned::read() {
        return time;
    }
    skidline_net::now()
}

#[cfg(any(test, feature = "internals"))]
pub mod feigned {
    use std::cell::Cell;
    use std::time::{Duration, Instant};

    use skidline_sync::Time;

    /// What each reading takes, so that a loop with no end still uses up a guard's allowance.
    const READING: Duration = Duration::from_micros(1);

    thread_local! {
        static CLOCK: Cell<Option<(Instant, Time)>> = const { Cell::new(None) };
    }

    /// Moves this thread's clock on. From the first call it no longer follows the machine's.
    pub fn pass(span: Duration) {
        let (instant, time) = CLOCK.get().unwrap_or_else(|| (Instant::now(), Time(0)));
        CLOCK.set(Some((instant + span, time + span)));
    }

    pub(super) fn read() -> Option<(Instant, Time)> {
        CLOCK.get().inspect(|_| pass(READING))
    }
}
