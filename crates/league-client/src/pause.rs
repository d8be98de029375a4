//! How long to wait before asking again.

use std::time::Duration;

use crate::platform::sleep;

/// Ever longer and partly random, so that a league that comes back is not met by everyone at once.
#[derive(Default)]
pub struct Pause(u32);

impl Pause {
    pub async fn take(&mut self) {
        let longest_ms = 250 << self.0;
        self.0 = (self.0 + 1).min(5);
        sleep(Duration::from_millis(fastrand::u64(longest_ms / 2..longest_ms))).await;
    }
}
