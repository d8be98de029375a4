//! The machine's monotonic clock.

use skidline_sync::Time;

/// The time now. On Unix every process of a machine reads the same clock, so their traces line up.
#[cfg(unix)]
pub fn now() -> Time {
    let reading = nix::time::ClockId::CLOCK_MONOTONIC.now().expect("POSIX requires this clock");
    Time(0) + std::time::Duration::from(reading)
}

/// The time now, counted from the first call.
#[cfg(not(unix))]
pub fn now() -> Time {
    static ORIGIN: std::sync::OnceLock<std::time::Instant> = std::sync::OnceLock::new();
    Time(0) + ORIGIN.get_or_init(std::time::Instant::now).elapsed()
}
