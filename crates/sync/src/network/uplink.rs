//! The uplink: how fast this peer's line is believed to be.
//!
//! Nobody can tell it that. It slows down when its datagrams take longer on all links, and otherwise speeds up.

use std::time::Duration;

use super::narrows::Narrows;
use crate::Time;
use crate::base::time::Beat;

/// When all links are this much slower than usual, the queue is on this side.
pub const QUEUEING: Duration = Duration::from_millis(4);
/// How long after slowing down it takes for the reports to show it.
pub const REACTION: Duration = Duration::from_millis(1200);
/// In bytes a second: the slowest line assumed unless it is [narrow](Narrows), and how fast a second of calm raises the estimate.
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
pub const DEEP: Duration = Duration::from_millis(80);
const DRAINING: f64 = 32_000.0;

/// In bytes a second: below this, one signed run to every peer is more than a beat can take.
const THIN: f64 = 85_000.0;

/// While a big snapshot is served, how much more of its speed a line is given, and how much faster it recovers up to that.
const FILLED: f64 = 1.12;
const HASTE: f64 = 16.0;

/// In kbit/s: the most that a race takes if no limit is set.
const RACE_KBIT: u32 = 950;
/// The share of a fast line that a race and a snapshot take together, and the most in bytes a second.
/// More would be over the 2,000 parts a second that a link has read.
const SHARE: f64 = 0.6;
const MOST_WITH_A_SNAPSHOT: f64 = 1_000_000.0;

/// What a line has been given.
#[derive(Debug, Default)]
struct Load {
    /// In bytes: in about the last second, and in all.
    recent: f64,
    total: u64,
    is_serving: bool,
    /// The queue on it that more links show than can be liars'.
    sure_queue: Duration,
    /// It has queued at the slowest rate. It may then overflow, and seem the faster the more is sent.
    is_overfull: bool,
}

#[derive(Debug)]
pub struct Uplink {
    /// In bytes a second: the configured limit, and what the line is believed to take.
    limit: f64,
    rate: f64,
    load: Load,
    narrows: Narrows,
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
            load: Load::default(),
            narrows: Narrows::UNTRIED,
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
        if !self.load.is_serving {
            let Load { sure_queue, recent, .. } = self.load;
            self.narrows.handle_queue(sure_queue, recent, (now, elapsed));
        }
        self.load.recent *= 1.0 - elapsed.min(1.0);
    }

    fn speed_up(&mut self, elapsed: f64) {
        if self.growth == PROBING && self.rate < self.limit {
            self.probed = self.updated;
        }
        // The first pieces make a queue before their spacing is known, and the cut for that is far too deep.
        let is_short = self.is_to_be_filled() && self.rate < self.speed && self.speed < self.limit;
        let growth = if is_short { self.growth.max(HASTE * RECOVERY) } else { self.growth };
        self.rate = (self.rate + growth * elapsed).min(self.limit);
        (self.proven, self.in_vain) = (self.updated - self.probed >= 2 * REACTION, Some(0));
        if self.proven {
            self.growth = RECOVERY;
        }
    }

    fn slow_down(&mut self, bloat: Duration) {
        self.load.is_overfull |= self.rate <= SLOWEST * 1.05;
        let least = self.rate <= SLOWEST && self.load.recent <= SLOWEST * 1.05;
        self.in_vain = self.in_vain.map(|times| if least { times + 1 } else { 0 });
        self.rate = (self.rate * 0.85).min(self.load.recent * 0.92).max(SLOWEST);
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
        self.load.recent += bytes as f64;
        self.load.total += bytes as u64;
        self.load.total
    }

    /// Takes the speeds that links show. One alone may be a liar's, and the fastest is a tenth too fast by chance.
    pub fn handle_speeds(&mut self, speeds: impl IntoIterator<Item = f64>) {
        let mut speeds = speeds.into_iter();
        let fastest = speeds.next().zip(speeds.reduce(f64::max)).map(|(one, rest)| one.max(rest));
        let share = 0.85 * if self.is_to_be_filled() { FILLED } else { 1.0 };
        self.speed = fastest.map_or(self.limit, |speed| (speed * share).max(SLOWEST));
    }

    /// Whether a big snapshot may have all that the line seems to take.
    pub fn is_to_be_filled(&self) -> bool {
        self.load.is_serving && !self.load.is_overfull
    }

    /// Takes the queue that more links show than can be liars'. Only that can make the line [narrow](Narrows).
    pub fn handle_sure_queue(&mut self, queue: Duration) {
        self.load.sure_queue = queue;
    }

    /// Takes whether a big snapshot is being served to a seat that is out. That fills any line, which tells nothing of it.
    pub fn handle_serving(&mut self, is_serving: bool) {
        self.load.is_serving = is_serving;
    }

    /// Takes a beat in which this peer races. If it `has_housemates`, the line's speed is not all its own.
    pub fn handle_racing(&mut self, has_housemates: bool) {
        let is_thin = SLOWEST < self.speed && self.speed < THIN.min(self.limit);
        self.narrows.handle_racing(is_thin && !has_housemates);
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
            && self.narrow_pace() >= SLOWEST
            && (is_tried || self.speed < THIN.min(self.limit) || self.load.recent > UNTRIED)
    }

    pub fn is_thin(&self) -> bool {
        self.pace() < THIN
    }

    /// The bytes a second that may be sent just now.
    pub fn pace(&self) -> f64 {
        let usual = if self.queueing >= DEEP { DRAINING } else { self.rate.min(self.speed) };
        usual.min(self.narrow_pace())
    }

    /// The same, as far as only the narrows hold it back. Pieces would never come with what those leave.
    pub fn narrow_pace(&self) -> f64 {
        if self.load.is_serving { f64::INFINITY } else { self.narrows.pace() }
    }

    /// The same for the [stride](super::narrows::Stride).
    pub fn narrow_rate(&self) -> f64 {
        if self.load.is_serving { f64::INFINITY } else { self.narrows.rate() }
    }
}

#[cfg(test)]
mod tests;
