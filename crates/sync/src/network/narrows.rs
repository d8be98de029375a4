//! The narrows: an uplink that has less room than a race usually takes, and the pace that it can carry.
//!
//! The [uplink](super::uplink) never assumes so little, since a queue that won't go is then some other program's. So this
//! takes evidence: a queue that the race's first traffic has made. A line that gives
//! none is never held back. See `journal/thin-lines.md`.

use std::time::Duration;

use super::uplink::REACTION;
use crate::Time;
use crate::base::time::FRAME;

/// The countdown and the first second take more than the rest of a race. A line that carries them is wide.
const TRIAL: Duration = Duration::from_millis(2500);
/// A queue of the first length is one at all. The second is evidence, and next to nothing is sent until the third has gone.
const QUEUEING: Duration = Duration::from_millis(8);
const EVIDENT: Duration = Duration::from_millis(30);
const DEEP: Duration = Duration::from_millis(40);
/// The evidence on a line that seems to have just enough room. One that overflows can seem so too.
const OVERFLOWING: Duration = Duration::from_millis(120);
/// A queue that has gone sooner was a spike.
const LASTING: Duration = Duration::from_millis(150);
/// In bytes a second: next to nothing, and the least that a slow start begins with.
const LEAST: f64 = 8_000.0;
const SLOW_START: f64 = 22_000.0;
/// What a queue leaves of the rate.
const CUT: f64 = 0.8;
/// The share by which a second of calm raises the rate. Each queue that this makes is a stall, and a higher rate gains little.
const CREEP: f64 = 0.015;
/// But the queue may have been a transfer's that has ended. So that share doubles in so many seconds for each queue
/// there has been, until the line has this many bytes a second, which is all that a race takes.
const DOUBLING: f64 = 4.0;
const WIDE: f64 = 120_000.0;
/// In bytes: what a link's datagram takes with its runs, usually and if they are many.
const DATAGRAM: [f64; 2] = [170.0, 230.0];
/// A peer that hears nothing for longer asks others for the stream.
const LONGEST_STRIDE: f64 = 8.0;

/// The beats from one of a link's datagrams to the next. Even gaps cost less lag than the scheduler's, and a longer one
/// needs fewer signed runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stride {
    pub least: u32,
    pub most: u32,
}

impl Stride {
    /// On a line whose narrows leave so many bytes a second for all its `links`.
    pub fn at(pace: f64, links: impl FnOnce() -> usize) -> Stride {
        let links = if pace.is_finite() { links() as f64 } else { 0.0 };
        let beats = |bytes: f64| (bytes * links / (pace * FRAME.as_secs_f64())).min(LONGEST_STRIDE);
        Stride { least: beats(DATAGRAM[0]) as u32, most: beats(DATAGRAM[1]).ceil() as u32 }
    }

    /// Whether there is no room for anything but those datagrams.
    pub fn is_scarce(self) -> bool {
        self.least > 1
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Stage {
    /// It has carried a race for only so long.
    Untried(Duration),
    /// It has shown its first queue since then.
    Suspect(Time),
    Narrow,
    Wide,
}

/// The last time that the rate was cut.
#[derive(Clone, Copy, Debug, Default)]
struct Cut {
    at: Time,
    /// How long the queue was, unless it has gone since.
    queue: Option<Duration>,
    /// How many cuts running have not shortened it.
    in_vain: u32,
}

#[derive(Debug)]
pub struct Narrows {
    stage: Stage,
    /// In bytes a second.
    rate: f64,
    cut: Cut,
    queue: Duration,
    /// The first queue must be this long.
    evident: Duration,
    /// How many there have been, and the seconds since the last.
    queues: u32,
    calm: f64,
}

impl Narrows {
    pub const UNTRIED: Narrows = Narrows::at(Stage::Untried(Duration::ZERO));

    const fn at(stage: Stage) -> Narrows {
        let cut = Cut { at: Time(0), queue: None, in_vain: 0 };
        Narrows {
            stage,
            rate: f64::INFINITY,
            cut,
            queue: Duration::ZERO,
            evident: EVIDENT,
            queues: 1,
            calm: 0.0,
        }
    }

    /// Takes a beat in which this peer races. Its line may be known to have room, if none to spare.
    pub fn handle_racing(&mut self, has_just_enough: bool) {
        if has_just_enough {
            self.evident = OVERFLOWING;
        }
        match self.stage {
            Stage::Untried(raced) if raced >= TRIAL => self.stage = Stage::Wide,
            Stage::Untried(raced) => self.stage = Stage::Untried(raced + FRAME),
            _ => {}
        }
    }

    /// Takes the `queue` on a line that has lately been given `used` bytes a second, `elapsed` seconds after the last.
    pub fn handle_queue(&mut self, queue: Duration, used: f64, (now, elapsed): (Time, f64)) {
        match self.stage {
            Stage::Untried(_) if queue >= self.evident => {
                (self.stage, self.rate) = (Stage::Suspect(now), SLOW_START.max(0.7 * used));
                self.cut = Cut { at: now, queue: Some(queue), in_vain: 0 };
            }
            Stage::Untried(_) | Stage::Wide => return,
            Stage::Suspect(_) if queue < QUEUEING => return *self = Narrows::UNTRIED,
            Stage::Suspect(since) if now - since >= LASTING => self.stage = Stage::Narrow,
            _ if queue < QUEUEING => self.speed_up(elapsed.min(1.0)),
            _ if now - self.cut.at >= REACTION => self.slow_down(queue, used, now),
            _ => {}
        }
        self.queue = queue;
    }

    fn speed_up(&mut self, elapsed: f64) {
        (self.calm, self.cut.queue, self.cut.in_vain) = (self.calm + elapsed, None, 0);
        let haste = (self.calm / (DOUBLING * f64::from(self.queues))).exp2();
        self.rate *= 1.0 + CREEP * haste * elapsed;
        if self.rate >= WIDE {
            *self = Narrows::at(Stage::Wide);
        }
    }

    fn slow_down(&mut self, queue: Duration, used: f64, now: Time) {
        let is_in_vain = self.cut.queue.is_some_and(|before| queue * 5 >= before * 4);
        if is_in_vain && self.cut.in_vain > 0 {
            // The queue is another program's, or no queue at all but a longer route.
            return *self = Narrows::at(Stage::Wide);
        }
        (self.calm, self.queues) = (0.0, self.queues + u32::from(self.cut.queue.is_none()));
        // What is used says nothing while a queue drains.
        let most = if self.cut.queue.is_none() { 0.87 * used } else { f64::INFINITY };
        (self.stage, self.rate) = (Stage::Narrow, (CUT * self.rate).min(most).max(LEAST));
        self.cut = Cut { at: now, queue: Some(queue), in_vain: is_in_vain.into() };
    }

    /// The pace that the [`Stride`] goes by. It falls little while a queue drains, since that may be a transfer's.
    pub fn rate(&self) -> f64 {
        self.pace().max(CUT * self.rate)
    }

    /// The most bytes a second that may be sent just now.
    pub fn pace(&self) -> f64 {
        if self.queue >= DEEP && self.stage != Stage::Wide { LEAST } else { self.rate }
    }
}

#[cfg(test)]
mod tests;
