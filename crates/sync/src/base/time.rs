//! Frames and times. The session never reads a clock: every time is handed in.

use std::fmt;
use std::ops::{Add, AddAssign, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Frames in one second of racing.
pub const FRAMES_PER_SECOND: i32 = 60;

/// One step of the game. The race begins at frame 0; the countdown is negative.
///
/// Arithmetic saturates, because many frames come from peers that may lie.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Frame(pub i32);

impl Frame {
    /// The "frame" of the starting state, before frame 0 is simulated.
    pub const START: Frame = Frame(-1);
    /// Later than any frame of any race.
    pub const NEVER: Frame = Frame(i32::MAX);
}

impl Add<i32> for Frame {
    type Output = Frame;
    fn add(self, frames: i32) -> Frame {
        Frame(self.0.saturating_add(frames))
    }
}

impl Sub<i32> for Frame {
    type Output = Frame;
    fn sub(self, frames: i32) -> Frame {
        Frame(self.0.saturating_sub(frames))
    }
}

impl Sub for Frame {
    type Output = i32;
    fn sub(self, earlier: Frame) -> i32 {
        self.0.saturating_sub(earlier.0)
    }
}

impl fmt::Display for Frame {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A reading of the caller's monotonic clock, in microseconds from any origin.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Time(pub u64);

impl Add<Duration> for Time {
    type Output = Time;
    fn add(self, span: Duration) -> Time {
        Time(self.0.saturating_add(span.as_micros() as u64))
    }
}

impl AddAssign<Duration> for Time {
    fn add_assign(&mut self, span: Duration) {
        *self = *self + span;
    }
}

impl Sub<Duration> for Time {
    type Output = Time;
    fn sub(self, span: Duration) -> Time {
        Time(self.0.saturating_sub(span.as_micros() as u64))
    }
}

impl Sub for Time {
    type Output = Duration;
    /// Zero if `earlier` is in fact later.
    fn sub(self, earlier: Time) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}
