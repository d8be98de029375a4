//! The real machine under a peer, and what the peer costs it.

use std::fs;
use std::time::Duration;

use anyhow::{Result, ensure};
use hdrhistogram::Histogram;
use nix::time::ClockId;
use skidline_lab::racer::Machine;
use skidline_lab::trace::WakeLate;
use skidline_sync::Time;

pub struct RealMachine;

impl Machine for RealMachine {
    fn now(&self) -> Time {
        skidline_net::now()
    }

    fn burn(&mut self, cpu: Duration) {
        let until = cpu_time() + cpu;
        while cpu_time() < until {}
    }
}

/// The CPU time of this process so far, the kernel's share included.
pub fn cpu_time() -> Duration {
    ClockId::CLOCK_PROCESS_CPUTIME_ID.now().expect("every Unix has this clock").into()
}

/// The most memory this program has had resident. `getrusage` would count its launcher's too.
pub fn peak_rss_kb() -> Option<u64> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    status.split_once("VmHWM:")?.1.split_whitespace().next()?.parse().ok()
}

/// A name for the monotonic clock: the same for all processes of one boot of one machine.
pub fn clock_name() -> Option<String> {
    Some(fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?.trim().into())
}

/// Makes sure that this process doesn't outlive its parent, `launcher`.
pub fn die_with(launcher: u32) -> Result<()> {
    // SIGKILL ends even a stopped process. Elsewhere, the next report finds the pipe broken.
    #[cfg(target_os = "linux")]
    nix::sys::prctl::set_pdeathsig(nix::sys::signal::Signal::SIGKILL)?;
    ensure!(std::os::unix::process::parent_id() == launcher, "the launcher is gone");
    Ok(())
}

/// Scheduling delay: how much later than it asked for the process was woken.
pub struct Lateness(Histogram<u32>);

impl Lateness {
    const LONGEST_US: u64 = 100_000_000;

    pub fn new() -> Lateness {
        Lateness(Histogram::new_with_max(Lateness::LONGEST_US, 2).expect("the bounds are valid"))
    }

    /// An early wake-up, by a datagram or a signal, says nothing.
    pub fn record(&mut self, due: Time, woken: Time) {
        if woken >= due {
            self.0.saturating_record(woken.0 - due.0);
        }
    }

    pub fn summary(&self) -> WakeLate {
        WakeLate { p99: self.0.value_at_quantile(0.99), max: self.0.max() }
    }
}
