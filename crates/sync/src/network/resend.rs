//! When something that has had no answer goes again.

use std::time::Duration;

use crate::Time;

/// It has no padding, since each message that is passed on keeps one for every seat.
#[derive(Clone, Copy, Debug, Default)]
#[repr(Rust, packed(4))]
pub struct Resend {
    pub sends: u32,
    /// When it was last sent, or when the wait for its first sending began.
    pub since: Time,
}

impl Resend {
    /// The first sending is due at once, the next few each after a `wait`, and later ones after up to four.
    pub fn is_due(&self, wait: Duration, now: Time) -> bool {
        self.sends == 0 || now - self.since >= wait * (1 + self.sends.min(12) / 4)
    }

    pub fn handle_send(&mut self, now: Time) {
        *self = Resend { sends: self.sends.saturating_add(1), since: now };
    }
}
