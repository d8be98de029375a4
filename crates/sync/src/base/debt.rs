//! A debt that time pays off: the one way in which anything here is held to a rate.

use std::time::Duration;

use crate::Time;

/// What is owed, as the time that it takes to pay.
#[derive(Clone, Copy, Debug, Default)]
pub struct Debt {
    paid: Time,
}

impl Debt {
    /// Nothing is owed.
    pub const NONE: Debt = Debt { paid: Time(0) };

    /// How long it will take to pay off.
    pub fn left(&self, now: Time) -> Duration {
        self.paid - now
    }

    /// Adds to it.
    pub fn charge(&mut self, price: Duration, now: Time) {
        self.paid = self.paid.max(now) + price;
    }

    /// Forgives whatever is beyond `most`.
    pub fn cap(&mut self, most: Duration, now: Time) {
        self.paid = self.paid.min(now + most);
    }
}
