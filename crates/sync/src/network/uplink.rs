//! The uplink: how fast this peer's line is believed to be.
//!
//! Nobody can tell it that. It slows down when its datagrams take longer on all links, and otherwise speeds up.

use std::time::Duration;

use crate::Time;
use crate::base::time::Beat;

/// When all links are this much slower than usual, the queue is on this side.
pub const QUEUEING: Duration = Duration::from_millis(4);
/// How long after slowing down it takes for the reports to show it.
const REACTION: Duration = Duration::from_millis(1200);
/// In bytes a second: the slowest line assumed, and how fast a second of calm raises the estimate.
const SLOWEST: f64 = 44_000.0;
const RECOVERY: f64 = 500.0;

/// The same for a line that has yet to carry a race. It is probed until a queue first shows.
const UNTRIED: f64 = 56_000.0;
const PROBING: f64 = 30_000.0;
/// Recovery is too slow to make a queue this long. On a proven line it is some transfer's, so
/// afterwards the line is probed again.
const SUDDEN: Duration = Duration::from_millis(25);
/// In quarters: what is allowed for a foreign queue, since it is never quite steady.
const SLACK: u32 = 5;
/// A queue this long makes inputs late by itself. Next to nothing is sent until it has gone.
const DEEP: Duration = Duration::from_millis(80);
const DRAINING: f64 = 32_000.0;

/// In bytes a second: below this, one signed run to every peer is more than a beat can take.
const THIN: f64 = 85_000.0;

/// In kbit/s: the most that a race takes if no limit is set.
const RACE_KBIT: u32 = 950;
/// The share of a fast line that a race and a snapshot take together, and the most in bytes a second.
/// More would be over the 2,000 parts a second that a link has read.
const SHARE: f64 = 0.6;
const MOST_WITH_A_SNAPSHOT: f64 = 1_000_000.0;

#[derive(Debug)]
pub struct Uplink {
    /// In bytes a second: the configured limit, what the line is believed to take, and recent use.
    limit: f64,
    rate: f64,
    used: f64,
    sent: u64,
    /// The most that the spacing of datagrams allows.
    speed: f64,
    /// What a second of calm adds to the rate.
    growth: f64,
    queueing: Duration,
    /// When probing last raised the rate, and whether that was long before the last calm ended.
    probed: Time,
    proven: bool,
    /// The part of the bloat that is not of this peer's making.
    foreign: Duration,
    /// How often in a row a queue has been seen although this peer was sending next to nothing.
    /// `None` if, during this queue, the line has shown itself so slow that the race alone fills it.
    /// That is kept in mind, since a line that overflows loses datagrams and so seems fast.
    in_vain: Option<u32>,
    updated: Time,
    slowed: Time,
    /// The last beat in which it went beyond its pace. With a limit that was set, or a line that the race alone has filled, it never does.
    spared: Option<Beat>,
}

impl Uplink {
    pub fn new(kbit: u32, now: Time) -> Uplink {
        let limit = f64::from(if kbit == 0 { RACE_KBIT } else { kbit }) * 125.0;
        Uplink {
            limit,
            rate: limit,
            used: 0.0,
            sent: 0,
            speed: limit,
            growth: RECOVERY,
            queueing: Duration::ZERO,
            probed: now,
            proven: false,
            foreign: Duration::ZERO,
            in_vain: Some(0),
            updated: now,
            slowed: now,
            spared: (kbit == 0).then(Beat::default),
        }
    }

    /// The countdown begins. A queue takes most of a second to show, so redundancy comes in by degrees.
    pub fn handle_start(&mut self) {
        (self.rate, self.growth) = (self.rate.min(UNTRIED), PROBING);
    }

    /// Lets time pass. `bloat` is how long datagrams are queueing on their way out.
    pub fn handle_time(&mut self, now: Time, bloat: Duration) {
        let elapsed = (now - std::mem::replace(&mut self.updated, now)).as_secs_f64();
        let fading = self.foreign.saturating_sub(bloat * SLACK / 4).mul_f64(elapsed.min(1.0));
        self.foreign -= fading;
        let queueing = bloat.saturating_sub(self.foreign);
        if self.speed <= SLOWEST && self.speed < self.limit && queueing >= QUEUEING {
            (self.in_vain, self.spared) = (None, None);
        }
        if queueing < QUEUEING {
            self.speed_up(elapsed);
        } else if now - self.slowed >= REACTION {
            self.slow_down(bloat);
        }
        if self.proven && queueing >= SUDDEN {
            self.growth = PROBING;
        }
        self.queueing = queueing;
        self.used *= 1.0 - elapsed.min(1.0);
    }

    fn speed_up(&mut self, elapsed: f64) {
        if self.growth == PROBING && self.rate < self.limit {
            self.probed = self.updated;
        }
        self.rate = (self.rate + self.growth * elapsed).min(self.limit);
        (self.proven, self.in_vain) = (self.updated - self.probed >= 2 * REACTION, Some(0));
        if self.proven {
            self.growth = RECOVERY;
        }
    }

    fn slow_down(&mut self, bloat: Duration) {
        let least = self.rate <= SLOWEST && self.used <= SLOWEST * 1.05;
        self.in_vain = self.in_vain.map(|times| if least { times + 1 } else { 0 });
        self.rate = (self.rate * 0.85).min(self.used * 0.92).max(SLOWEST);
        self.slowed = self.updated;
        if self.in_vain >= Some(2) {
            // The queue is another program's, or no queue at all but a longer route.
            (self.foreign, self.growth) = (bloat * SLACK / 4, PROBING);
        } else if !self.proven {
            self.growth = RECOVERY;
        }
    }

    /// Notes a datagram that was this long on the wire. Gives all the bytes so far.
    pub fn handle_datagram(&mut self, bytes: usize) -> u64 {
        self.used += bytes as f64;
        self.sent += bytes as u64;
        self.sent
    }

    /// Takes the speeds that links show. One alone may be a liar's, and the fastest is a tenth too fast by chance.
    pub fn handle_speeds(&mut self, speeds: impl IntoIterator<Item = f64>) {
        let mut speeds = speeds.into_iter();
        let fastest = speeds.next().zip(speeds.reduce(f64::max)).map(|(one, rest)| one.max(rest));
        self.speed = fastest.map_or(self.limit, |speed| (speed * 0.85).max(SLOWEST));
    }

    /// Whether it may go beyond its pace in this `beat`, and has yet to.
    ///
    /// It may not once a queue has stood though it sent next to nothing. That may be a line which the race alone
    /// fills, and one that overflows loses the pieces between a pair, so that it seems the faster the more is sent.
    pub fn poll_spare_turn(&mut self, beat: Beat) -> bool {
        self.spared.as_mut().is_some_and(|last| std::mem::replace(last, beat) != beat)
            && self.queueing < QUEUEING
            && self.foreign.is_zero()
    }

    /// The bytes a second that a line of this `speed` has beyond that pace.
    pub fn spare(&self, speed: f64) -> f64 {
        ((speed * SHARE).min(MOST_WITH_A_SNAPSHOT) - self.limit).max(0.0)
    }

    /// Whether its speed matters and is not known to be ample: it is being tried, is thin, or carries more than a race usually takes.
    pub fn is_in_doubt(&self) -> bool {
        let is_tried = self.growth == PROBING && self.rate < self.limit;
        self.in_vain.is_some()
            && (is_tried || self.speed < THIN.min(self.limit) || self.used > UNTRIED)
    }

    pub fn is_thin(&self) -> bool {
        self.pace() < THIN
    }

    /// The bytes a second that may be sent just now.
    pub fn pace(&self) -> f64 {
        if self.queueing >= DEEP { DRAINING } else { self.rate.min(self.speed) }
    }
}

#[cfg(test)]
mod tests;
