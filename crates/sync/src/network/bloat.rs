//! Bloat: how much longer than usual this peer's own line makes its round trips.
//!
//! A queue on this side lengthens them all alike, while jitter lengthens each on its own. So what the
//! links have in common counts only as far as it exceeds how much they usually differ.

use std::time::Duration;

/// What a queue must exceed if some links don't show it.
const UNMISTAKABLE: Duration = Duration::from_millis(12);
/// The share of the past that the usual difference forgets in each beat: it remembers two seconds.
const FORGET: u32 = 128;
/// Links learn of a new queue one after another, and that must not hide it.
const WIDEST: Duration = Duration::from_millis(30);

#[derive(Debug, Default)]
pub struct Bloat {
    noise: Duration,
    queue: Duration,
}

impl Bloat {
    /// Takes how far each link in touch is above its unloaded round trip.
    pub fn handle_beat(&mut self, mut excess: Vec<Duration>) {
        excess.sort_unstable();
        let Some(last) = excess.len().checked_sub(1) else { return self.queue = Duration::ZERO };
        // A liar can fake its own link, and one first measured on a full line has no unloaded round trip.
        let (low, middle) = (excess[last / 3], excess[last.div_ceil(2)]);
        self.noise = (self.noise * (FORGET - 1) + (middle - excess[0]).min(WIDEST)) / FORGET;
        let common = excess[0].max(low.saturating_sub(UNMISTAKABLE));
        self.queue = common.saturating_sub(2 * self.noise);
    }

    /// The time spent in this peer's two queues together.
    pub fn queue(&self) -> Duration {
        self.queue
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn queue_after(beats: u64, excess_ms: impl Fn(u64, u64) -> u64) -> u128 {
        let mut bloat = Bloat::default();
        for beat in 0..beats {
            let links = (0..7).map(|link| Duration::from_millis(excess_ms(beat, link)));
            bloat.handle_beat(links.collect());
        }
        bloat.queue().as_millis()
    }

    #[test]
    fn jitter_that_holds_for_a_while_on_each_link_is_no_queue() {
        assert_eq!(queue_after(300, |beat, link| 20 + (beat / 20 + link) % 7 * 8), 0);
    }

    #[test]
    fn what_all_links_have_in_common_is_a_queue_whatever_two_liars_fake() {
        assert_eq!(queue_after(300, |_, _| 6), 6);
        assert_eq!(queue_after(300, |_, link| if link < 3 { 900 } else { 0 }), 0);
        assert!(queue_after(300, |_, link| if link < 2 { 0 } else { 200 }) > 100);
    }
}
