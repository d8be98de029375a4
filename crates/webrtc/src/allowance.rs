//! A limit on how much work someone may cause.

use std::time::Duration;

use skidline_sync::{Debt, Time};

/// Allows a burst, and after that one in each period.
pub struct Allowance {
    burst: u32,
    period: Duration,
    debt: Debt,
}

impl Allowance {
    pub const fn new(burst: u32, period: Duration) -> Allowance {
        Allowance { burst, period, debt: Debt::NONE }
    }

    pub fn take(&mut self, now: Time) -> bool {
        self.take_many(1, now)
    }

    /// All of them or none.
    pub fn take_many(&mut self, count: u32, now: Time) -> bool {
        let price = self.period * count;
        let is_allowed = self.debt.left(now) + price <= self.period * self.burst;
        if is_allowed {
            self.debt.charge(price, now);
        }
        is_allowed
    }
}
