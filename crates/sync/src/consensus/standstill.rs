//! How long this peer has been stuck, and so when it complains and when it stops waiting for seals.
//!
//! These timers only ever decide when a peer speaks. What is settled takes a quorum.

use std::time::Duration;

use crate::{FRAMES_PER_SECOND, Frame, Time};

/// After a partition heals, everyone on its far side is overdue until their backlog has come.
const RECONNECTING: i32 = FRAMES_PER_SECOND * 2 / 3;
/// Beats after which waiting for more of the same is no use.
const HOPELESS: i32 = 2 * FRAMES_PER_SECOND;
/// What a seal is given beyond two round trips: before its seat is complained of, or what it claims
/// is no longer waited for; and before a cut goes on without it.
const SEAL_DUE: Duration = Duration::from_millis(400);
const WAIT_OUT: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub struct Standstill {
    frame: Frame,
    /// Beats in touch with a quorum without a break, and those of them at this frame.
    in_touch: i32,
    stuck: i32,
    sealed: Time,
}

impl Standstill {
    /// Takes a beat at which the history has come to `frame`.
    pub fn handle_beat(&mut self, frame: Frame, has_quorum: bool) {
        let count = |beats: i32, on: bool| if on { beats.saturating_add(1) } else { 0 };
        self.in_touch = count(self.in_touch, has_quorum);
        self.stuck = count(self.stuck, has_quorum && frame == self.frame);
        self.frame = frame;
    }

    pub fn handle_load(&mut self) {
        self.stuck = 0;
    }

    pub fn handle_seal(&mut self, now: Time) {
        self.sealed = now;
    }

    /// Whether it has been in touch long enough to know who is missing.
    pub fn is_informed(&self) -> bool {
        self.in_touch >= RECONNECTING
    }

    pub fn is_hopeless(&self) -> bool {
        self.stuck >= HOPELESS
    }

    /// Whether the others' seals are overdue.
    pub fn expects_seals(&self, now: Time, round_trip: Duration) -> bool {
        self.is_informed() && now - self.sealed >= 2 * round_trip + SEAL_DUE
    }

    /// Whether complaining of missing seals has come to nothing, too.
    pub fn has_waited_out(&self, now: Time, round_trip: Duration) -> bool {
        self.is_informed() && now - self.sealed >= 2 * round_trip + WAIT_OUT
    }
}
