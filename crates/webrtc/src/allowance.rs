//! A limit on how much work someone may cause.

use std::time::Duration;

use skidline_sync::Time;

/// Allows a burst, and after that one in each period.
pub struct Allowance {
    burst: u32,
    period: Duration,
    /// When all that it has allowed will have been paid for.
    paid_at: Time,
}

impl Allowance {
    pub const fn new(burst: u32, period: Duration) -> Allowance {
        Allowance { burst, period, paid_at: Time(0) }
    }

    pub fn take(&mut self, now: Time) -> bool {
        self.take_many(1, now)
    }

    /// All of them or none.
    pub fn take_many(&mut self, count: u32, now: Time) -> bool {
        let paid_at = self.paid_at.max(now) + self.period * count;
        let is_allowed = paid_at - now <= self.period * self.burst;
        if is_allowed {
            self.paid_at = paid_at;
        }
        is_allowed
    }
}
