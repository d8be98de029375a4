//! Bloat: how long this peer's datagrams queue on its own uplink.
//!
//! A queue on this side slows all links alike, while jitter slows each on its own. So what the
//! links have in common counts only as far as it exceeds how much they usually differ.

use std::time::Duration;

use crate::base::sorted;

/// What a queue must exceed if some links don't show it.
const UNMISTAKABLE: Duration = Duration::from_millis(12);
/// The share of the past that the usual difference forgets in each beat: it remembers two seconds.
const FORGET: u32 = 128;
/// Links learn of a new queue one after another, and that must not hide it.
const WIDEST: Duration = Duration::from_millis(30);

/// What all links show, and what those do that leave the house. The others don't pass the line, and hide its queue.
///
/// Among near peers, liars could pass for all that are outside. So the second slows a peer only as far as any race allows.
#[derive(Debug, Default)]
pub struct Bloats {
    pub all: Bloat,
    pub outside: Bloat,
}

impl Bloats {
    /// The queue that the pace goes by. It is under the `deep` one, for which nearly all is held back, unless all links show that.
    pub fn pacing(&self, deep: Duration) -> Duration {
        self.outside.queue.min(self.all.queue.max(deep / 2))
    }

    /// As much of the queue outside as more of those links show, by their `excess`, than can be `liars`.
    pub fn sure(&self, excess: impl IntoIterator<Item = Duration>, liars: usize) -> Duration {
        let honest = sorted(excess).iter().rev().nth(liars).copied();
        self.outside.queue.min(honest.unwrap_or_default())
    }
}

#[derive(Debug, Default)]
pub struct Bloat {
    noise: Duration,
    queue: Duration,
}

impl Bloat {
    /// Takes how much longer than usual the way out takes on each link in touch.
    pub fn handle_beat(&mut self, excess: impl IntoIterator<Item = Duration>) {
        let excess = sorted(excess);
        let Some(last) = excess.len().checked_sub(1) else { return self.queue = Duration::ZERO };
        // A liar can fake its own link, and one first measured on a full line has no unloaded round trip.
        let (low, middle) = (excess[last / 3], excess[last.div_ceil(2)]);
        self.noise = (self.noise * (FORGET - 1) + (middle - excess[0]).min(WIDEST)) / FORGET;
        let common = excess[0].max(low.saturating_sub(UNMISTAKABLE));
        self.queue = common.saturating_sub(2 * self.noise);
    }

    pub fn queue(&self) -> Duration {
        self.queue
    }
}

#[cfg(test)]
mod tests;
