//! Frames and times. The session never reads a clock: every time is handed in.

use std::fmt;
use std::ops::{Add, AddAssign, Div, Neg, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Frames in one second of racing.
pub const FRAMES_PER_SECOND: i32 = 60;

/// One frame, rounded up to a microsecond.
pub const FRAME: Duration = Duration::from_micros(16_667);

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
///
/// **That clock must count the time that the machine sleeps**, as `skidline_net::now` does. Rust's `Instant` leaves it out
/// on Linux and macOS. Sleepers that saw no gap could rank a player last who had given up waiting for them.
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

/// A span of time that can be negative: how late something is, or how far one clock is behind another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Micros(pub i64);

impl Micros {
    pub const fn of(span: Duration) -> Micros {
        Micros(span.as_micros() as i64)
    }

    /// How long after `earlier` it is at `later`.
    pub fn between(earlier: Time, later: Time) -> Micros {
        Micros(later.0 as i64 - earlier.0 as i64)
    }

    pub fn abs(self) -> Micros {
        Micros(self.0.abs())
    }
}

impl Add for Micros {
    type Output = Micros;
    fn add(self, other: Micros) -> Micros {
        Micros(self.0 + other.0)
    }
}

impl Sub for Micros {
    type Output = Micros;
    fn sub(self, other: Micros) -> Micros {
        Micros(self.0 - other.0)
    }
}

impl Neg for Micros {
    type Output = Micros;
    fn neg(self) -> Micros {
        Micros(-self.0)
    }
}

impl Div<i64> for Micros {
    type Output = Micros;
    fn div(self, parts: i64) -> Micros {
        Micros(self.0 / parts)
    }
}

/// The moment of a call, by both clocks.
#[derive(Clone, Copy, Debug)]
pub struct Now {
    pub session: Time,
    /// Stamps use this one, so that a pause doesn't look like a change in the round trip.
    pub caller: Time,
}

/// Counts the beats of the race clock, which go on while its frame stands still. It wraps.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Beat(u32);

impl Beat {
    /// The beat after this one.
    pub fn next(self) -> Beat {
        Beat(self.0.wrapping_add(1))
    }

    /// Whether this is the one beat in each so many.
    pub fn is_every(self, beats: u32) -> bool {
        self.0.is_multiple_of(beats)
    }

    /// Which of so many takes its turn, if each turn lasts `beats`.
    pub fn turn(self, among: usize, beats: u32) -> usize {
        (self.0 / beats) as usize % among.max(1)
    }
}
