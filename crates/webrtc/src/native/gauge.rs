//! Whether a relay throttles. It says nothing when it drops what is over its limit.
//!
//! So beside each STUN request, which it does not count, a datagram goes through it and back. A bad line loses both alike.

use std::time::Duration;

/// As long as a race's datagram, or it would slip through where those are dropped.
pub const ECHO: [u8; 128] = [0xfc; 128];
/// How often one goes while all come back, and once one has not. Both are out of step with a limit for each second.
const PACE: (Duration, Duration) = (Duration::from_millis(620), Duration::from_millis(230));
/// Of so many echoes, a relay that throttles drops this many, while it answers all requests but one.
const TRIAL: (u32, u32) = (32, 9);

#[derive(Default)]
pub struct Gauge {
    /// Whether the relay has carried a race's datagram since the last echo was sent.
    pub is_busy: bool,
    pub is_throttled: bool,
    sent: u32,
    answers: u32,
    echoes: u32,
}

impl Gauge {
    /// `None` while the relay carries nothing.
    pub fn pace(&self) -> Option<Duration> {
        self.is_busy.then_some(if self.echoes < self.sent { PACE.1 } else { PACE.0 })
    }

    /// A STUN request goes. Says whether an echo is to go beside it.
    pub fn handle_request(&mut self) -> bool {
        let Gauge { is_busy, is_throttled, sent, answers, echoes } = std::mem::take(self);
        if is_busy && sent == TRIAL.0 {
            // With none at all, it may be one that sends nothing to itself.
            self.is_throttled = answers >= sent - 1 && (1..=sent - TRIAL.1).contains(&echoes);
        } else if is_busy && (echoes < sent || is_throttled) {
            *self = Gauge { is_busy: false, is_throttled, sent, answers, echoes };
        }
        self.sent += u32::from(is_busy);
        is_busy
    }

    pub fn handle_answer(&mut self) {
        self.answers = self.sent.min(self.answers + 1);
    }

    pub fn handle_echo(&mut self) {
        self.echoes = self.echoes.saturating_add(1);
    }
}
