//! Virtual time for a library that reads the system's clocks.
//!
//! GGRS calls `Instant::now` and `SystemTime::now`, which both end in `clock_gettime`. This program
//! defines that function itself, so the published crate runs unchanged, and a busy machine can't
//! make it stall. Nothing in this program can read the real time.

use std::cell::Cell;
use std::time::{Duration, Instant, SystemTime};

use skidline_sync::Time;

thread_local! {
    static NOW: Cell<Time> = const { Cell::new(Time(0)) };
}

/// Sets what every clock reads on this thread.
pub fn set(now: Time) {
    NOW.set(now);
}

/// Whether the standard library's clocks really follow [`set`] on this platform.
pub fn is_virtual() -> bool {
    let (instant, date, hour) = (Instant::now(), SystemTime::now(), Duration::from_secs(3600));
    set(NOW.get() + hour);
    instant.elapsed() == hour && date.elapsed().is_ok_and(|elapsed| elapsed == hour)
}

/// # Safety
///
/// As for the C function: `out` must be valid for a write.
#[cfg(unix)]
#[allow(unsafe_code)]
#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(_: libc::clockid_t, out: *mut libc::timespec) -> libc::c_int {
    let now = Duration::from_micros(NOW.get().0);
    // SAFETY: the caller gives a valid pointer.
    unsafe {
        (*out).tv_sec = now.as_secs() as _;
        (*out).tv_nsec = now.subsec_nanos() as _;
    }
    0
}
