//! The uplink: how much this peer may send just now.
//!
//! Inputs and reports always go. The rest is paid for from two buckets, a frame or two deep, so
//! that whatever is sent has left the line before the next frame's inputs need it. On a line that
//! the inputs alone would fill, a small reserve keeps votes and backlogs moving.

use std::time::Duration;

use crate::Time;
use crate::base::time::FRAME;

/// What IP and UDP add to each datagram.
const HEADERS: usize = 28;
/// Redundancy goes on for the whole race, so it leaves a quarter of the line for what comes in bursts.
const STEADY_SHARE: f64 = 0.75;
/// In bytes a second, and bytes: what is left for bursts however full the line is.
const RESERVE_RATE: f64 = 8_000.0;
const RESERVE: f64 = 1_000.0;
/// Votes can use up the reserve, so bulk gets a datagram this often whatever is left.
const BULK_EVERY: Duration = Duration::from_millis(500);
/// What seats that are coming back get of the line, however much others ask to have relayed or resent.
const RETURNING_SHARE: f64 = 0.15;
/// When all links are this much slower than usual, the queue is on this side.
const QUEUEING: Duration = Duration::from_millis(4);
/// How long after slowing down it takes for the round trips to show it.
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
/// The most beats of a thin line that are remembered as overdrawn.
const DEEPEST: f64 = 8.0;
/// With fewer bytes left than this, the rest of a beat's datagrams won't fit in it.
const NEARLY_FULL: f64 = 450.0;

#[derive(Debug)]
pub struct Uplink {
    /// In bytes a second: the configured limit, what the line is believed to take, and recent use.
    limit: f64,
    rate: f64,
    used: f64,
    /// What a second of calm adds to the rate.
    growth: f64,
    draining: bool,
    /// When probing last raised the rate, and whether that was long before the last calm ended.
    probed: Time,
    proven: bool,
    /// The part of the bloat that is not of this peer's making.
    foreign: Duration,
    /// How often in a row a queue has been seen although this peer was sending next to nothing.
    in_vain: u32,
    /// In bytes. Either can be overdrawn.
    line: f64,
    steady: f64,
    reserve: f64,
    returning: f64,
    updated: Time,
    slowed: Time,
    last_bulk: Time,
}

impl Uplink {
    pub fn new(kbit: u32, now: Time) -> Uplink {
        let limit = f64::from(kbit) * 125.0;
        Uplink {
            limit,
            rate: limit,
            used: 0.0,
            growth: RECOVERY,
            draining: false,
            probed: now,
            proven: false,
            foreign: Duration::ZERO,
            in_vain: 0,
            line: 0.0,
            steady: 0.0,
            reserve: 0.0,
            returning: 0.0,
            updated: now,
            slowed: now,
            last_bulk: now,
        }
    }

    /// The countdown begins. A queue takes most of a second to show, so redundancy comes in by degrees.
    pub fn handle_start(&mut self) {
        (self.rate, self.growth) = (self.rate.min(UNTRIED), PROBING);
    }

    /// Lets time pass. `bloat` is how far the round trips are above their usual, `inbound` of it in the downlink.
    pub fn refill(&mut self, now: Time, bloat: Duration, inbound: Duration) {
        let elapsed = (now - std::mem::replace(&mut self.updated, now)).as_secs_f64();
        let fading = self.foreign.saturating_sub(bloat * SLACK / 4).mul_f64(elapsed.min(1.0));
        self.foreign = (self.foreign - fading).max(inbound * SLACK / 4);
        let queueing = bloat.saturating_sub(self.foreign);
        if queueing < QUEUEING {
            self.speed_up(elapsed);
        } else if now - self.slowed >= REACTION {
            self.slow_down(bloat);
        }
        if self.proven && queueing >= SUDDEN {
            self.growth = PROBING;
        }
        self.draining = queueing >= DEEP;
        self.used *= 1.0 - elapsed.min(1.0);
        let (earned, depth) = (self.pace() * elapsed, self.depth());
        let debt = if self.pace() < THIN { DEEPEST } else { 3.0 };
        self.line = (self.line + earned).clamp(-debt * depth, depth);
        self.steady = (self.steady + earned * STEADY_SHARE).clamp(-depth, 2.0 * depth);
        self.reserve = (self.reserve + RESERVE_RATE * elapsed).clamp(-RESERVE, RESERVE);
        self.returning = (self.returning + earned * RETURNING_SHARE).clamp(-RESERVE, RESERVE / 2.0);
    }

    fn speed_up(&mut self, elapsed: f64) {
        if self.growth == PROBING && self.rate < self.limit {
            self.probed = self.updated;
        }
        self.rate = (self.rate + self.growth * elapsed).min(self.limit);
        (self.proven, self.in_vain) = (self.updated - self.probed >= 2 * REACTION, 0);
        if self.proven {
            self.growth = RECOVERY;
        }
    }

    fn slow_down(&mut self, bloat: Duration) {
        let least = self.rate <= SLOWEST && self.used <= SLOWEST * 1.05;
        self.in_vain = if least { self.in_vain + 1 } else { 0 };
        self.rate = (self.rate * 0.85).min(self.used * 0.92).max(SLOWEST);
        self.slowed = self.updated;
        if self.in_vain >= 2 {
            // The queue is another program's, or no queue at all but a longer route.
            (self.foreign, self.growth) = (bloat * SLACK / 4, PROBING);
        } else if !self.proven {
            self.growth = RECOVERY;
        }
    }

    /// Pays for a datagram. A `burst` is not part of the steady flow of inputs.
    pub fn spend(&mut self, datagram: usize, burst: bool) {
        let bytes = (datagram + HEADERS) as f64;
        self.used += bytes;
        self.line -= bytes;
        *if burst { &mut self.reserve } else { &mut self.steady } -= bytes;
    }

    /// Whether there is room to send an input a second time.
    pub fn allows_doubling(&self) -> bool {
        self.steady > 0.0 && self.for_relaying() > 0
    }

    /// Whether there is room beyond that, to be another peer's second path.
    pub fn allows_standby(&self) -> bool {
        self.steady > self.depth() && self.line > 0.0
    }

    /// The bytes left for inputs that a peer has no other way to get.
    pub fn for_relaying(&self) -> usize {
        (self.line + self.depth() / 2.0) as usize
    }

    /// Whether the line is thin, and this beat's datagrams are about to spill into the next beat.
    pub fn is_overdrawn(&self) -> bool {
        self.pace() < THIN && self.line < NEARLY_FULL
    }

    /// Whether the inputs alone are more than the line takes.
    pub fn is_swamped(&self) -> bool {
        self.pace() < THIN && self.is_a_beat_behind()
    }

    /// Whether the next beat's inputs will have to wait on the line.
    pub fn is_a_beat_behind(&self) -> bool {
        self.line < -self.depth()
    }

    /// Whether they are even in every other beat.
    pub fn is_drowning(&self) -> bool {
        self.pace() < THIN && self.line < -3.0 * self.depth()
    }

    /// The bytes left for what is bulky and can wait.
    pub fn for_bulk(&self) -> usize {
        let its_turn = self.reserve >= RESERVE || self.updated - self.last_bulk >= BULK_EVERY;
        self.line.max(if its_turn { RESERVE / 2.0 } else { 0.0 }) as usize
    }

    /// The same for a seat that is coming back. Its share may overdraw the line, which takes it
    /// from relaying and resending: liars could otherwise ask for those until its window closed.
    pub fn for_returning(&self) -> usize {
        self.for_bulk().max(if self.is_swamped() { 0 } else { self.returning as usize })
    }

    /// Notes that a seat that is coming back was sent these bytes.
    pub fn served_returning(&mut self, bytes: usize) {
        self.returning -= bytes as f64;
    }

    /// Notes that something bulky has had its turn.
    pub fn served_bulk(&mut self) {
        self.last_bulk = self.updated;
    }

    /// The bytes left for what someone is waiting for, borrowing from the next frame.
    pub fn for_urgent(&self) -> usize {
        self.for_riding_along().max(self.reserve as usize)
    }

    /// The same within a datagram of inputs, which the reserve doesn't pay for.
    pub fn for_riding_along(&self) -> usize {
        (self.line + self.depth()) as usize
    }

    /// The bytes a second that may be sent just now.
    fn pace(&self) -> f64 {
        if self.draining { DRAINING } else { self.rate }
    }

    fn depth(&self) -> f64 {
        self.rate * FRAME.as_secs_f64()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// An uplink that sends as much as it may, up to `kbit`, and sees queues of some length in turn.
    fn rate_after(kbit: f64, spells: &[(u32, u64)]) -> f64 {
        let (mut uplink, mut now) = (Uplink::new(950, Time(0)), Time(0));
        uplink.handle_start();
        for &(seconds, queue_ms) in spells {
            for _ in 0..60 * seconds {
                now += FRAME;
                uplink.refill(now, Duration::from_millis(queue_ms), Duration::ZERO);
                uplink.spend((uplink.pace().min(kbit * 125.0) / 60.0) as usize - HEADERS, false);
            }
        }
        uplink.rate / 125.0
    }

    #[test]
    fn a_queue_that_stays_however_little_is_sent_is_not_this_peers() {
        assert!(rate_after(600.0, &[(6, 0), (4, 10)]) < 500.0);
        assert_eq!(rate_after(600.0, &[(6, 0), (15, 10)]), 950.0);
    }

    #[test]
    fn a_line_is_probed_again_after_a_transfer_but_not_after_probing_has_filled_it() {
        assert_eq!(rate_after(600.0, &[(6, 0), (2, 200), (3, 0)]), 950.0);
        assert!(rate_after(600.0, &[(1, 0), (2, 200), (3, 0)]) < 500.0);
    }
}
