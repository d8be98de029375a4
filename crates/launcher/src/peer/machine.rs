//! The real machine under a peer, and how late it wakes the peer.

use std::time::Duration;

use hdrhistogram::Histogram;
use skidline_lab::racer::Machine;
use skidline_lab::trace::WakeLate;
use skidline_sync::Time;

use crate::system::cpu_time;

#[derive(Clone)]
pub struct RealMachine;

impl Machine for RealMachine {
    fn now(&self) -> Time {
        skidline_net::now()
    }

    fn burn(&mut self, cpu: Duration) {
        // Windows counts CPU time too coarsely for a part of a frame.
        let spent = || if cfg!(windows) { self.now() - Time(0) } else { cpu_time() };
        let until = spent() + cpu;
        while spent() < until {}
    }
}

/// Scheduling delay: how much later than it asked for the process was woken.
pub struct Lateness {
    all: Histogram<u32>,
    /// The mean of the last few, in microseconds.
    lately: u64,
}

impl Lateness {
    const LONGEST_US: u64 = 100_000_000;

    /// A peer that is usually woken this late is at half pace already, and has nothing more to give.
    const TOO_LATE_US: u64 = 2_500;

    pub fn new() -> Lateness {
        let all = Histogram::new_with_max(Lateness::LONGEST_US, 2).expect("the bounds are valid");
        Lateness { all, lately: 0 }
    }

    /// An early wake-up, by a datagram or a signal, says nothing.
    pub fn record(&mut self, due: Time, woken: Time) {
        if woken >= due {
            self.all.saturating_record(woken.0 - due.0);
            self.lately =
                (self.lately * 15 + (woken.0 - due.0).min(4 * Lateness::TOO_LATE_US)) / 16;
        }
    }

    pub fn is_too_late(&self) -> bool {
        self.lately > Lateness::TOO_LATE_US
    }

    pub fn summary(&self) -> WakeLate {
        WakeLate { p99: self.all.value_at_quantile(0.99), max: self.all.max() }
    }
}
