//! Which of a race's datagrams go as letters while a lost link is being made again.
//!
//! ICE, DTLS and SCTP take seconds on a long line, and a seat that is not heard meanwhile may be removed. A first link has
//! no stopgap, or the race would start before it could run. Nor does a pair with no path keep the introducer busy.

use std::time::Duration;

use skidline_sync::Time;

/// Seven rivals then fit in what the introducer passes on to one seat, beside their answers.
const GAP: Duration = Duration::from_millis(150);
/// For each link that is lost. They outlast two attempts to make it again, since a seat that falls silent between is out of time.
const MOST: u32 = 70;

#[derive(Default)]
pub struct Stopgap {
    /// Either end has had a link with the other's key.
    is_due: bool,
    used: u32,
    next: Time,
}

impl Stopgap {
    pub fn handle_link(&mut self) {
        (self.is_due, self.used) = (true, 0);
    }

    pub fn handle_posted(&mut self) {
        self.is_due = true;
    }

    /// Whether the datagram at hand is to go.
    pub fn take(&mut self, now: Time) -> bool {
        let goes = self.is_due && self.used < MOST && now >= self.next;
        if goes {
            (self.used, self.next) = (self.used + 1, now + GAP);
        }
        goes
    }
}
