//! The narrows: an uplink that has less room than a race usually takes, and the pace that it can carry.
//!
//! The [uplink](super::uplink) never assumes so little, since a queue that won't go is then some other program's. So this
//! takes evidence: a queue that the race's first traffic has made, or the word of the last race. A line that gives
//! none is never held back. See `journal/thin-lines.md`.

use std::time::Duration;

use super::uplink::{REACTION, SLOWEST};
use crate::Time;
use crate::base::time::FRAME;

/// The countdown and the first second take more than the rest of a race. A line that carries them is wide.
const TRIAL: Duration = Duration::from_millis(2500);
/// A queue of the first length is one at all. The second is evidence, and next to nothing is sent until the third has gone.
const QUEUEING: Duration = Duration::from_millis(8);
const EVIDENT: Duration = Duration::from_millis(30);
const DEEP: Duration = Duration::from_millis(40);
/// A queue that has gone sooner was a spike.
const LASTING: Duration = Duration::from_millis(150);
/// In bytes a second: next to nothing, and the least that a slow start begins with.
const LEAST: f64 = 8_000.0;
const SLOW_START: f64 = 22_000.0;
/// The share by which a second of calm raises the rate. Each queue that this makes is a stall, and a higher rate gains little.
const CREEP: f64 = 0.015;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Stage {
    /// It has carried a race for only so long.
    Untried(Duration),
    /// It has shown its first queue since then.
    Suspect(Time),
    Recalled,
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
}

impl Narrows {
    pub const UNTRIED: Narrows = Narrows::at(Stage::Untried(Duration::ZERO));

    const fn at(stage: Stage) -> Narrows {
        let cut = Cut { at: Time(0), queue: None, in_vain: 0 };
        Narrows { stage, rate: f64::INFINITY, cut, queue: Duration::ZERO }
    }

    /// Takes the word of the last race.
    pub fn handle_recalled(&mut self) {
        if matches!(self.stage, Stage::Untried(_)) {
            (self.stage, self.rate) = (Stage::Recalled, SLOW_START);
        }
    }

    /// Takes a beat in which this peer races. Its line may be known to have room, if none to spare.
    pub fn handle_racing(&mut self, has_just_enough: bool) {
        match self.stage {
            Stage::Untried(raced) if raced >= TRIAL || has_just_enough => self.stage = Stage::Wide,
            Stage::Untried(raced) => self.stage = Stage::Untried(raced + FRAME),
            _ => {}
        }
    }

    /// Takes the `queue` on a line that has lately been given `used` bytes a second, `elapsed` seconds after the last.
    pub fn handle_queue(&mut self, queue: Duration, used: f64, (now, elapsed): (Time, f64)) {
        match self.stage {
            Stage::Untried(_) if queue >= EVIDENT => {
                (self.stage, self.rate) = (Stage::Suspect(now), SLOW_START.max(0.7 * used));
                self.cut = Cut { at: now, queue: Some(queue), in_vain: 0 };
            }
            Stage::Untried(_) | Stage::Wide => return,
            Stage::Suspect(_) if queue < QUEUEING => return *self = Narrows::UNTRIED,
            Stage::Suspect(since) if now - since >= LASTING => self.stage = Stage::Narrow,
            _ if queue < QUEUEING => {
                self.rate *= 1.0 + CREEP * elapsed.min(1.0);
                (self.cut.queue, self.cut.in_vain) = (None, 0);
            }
            _ if now - self.cut.at >= REACTION => self.slow_down(queue, used, now),
            _ => {}
        }
        self.queue = queue;
    }

    fn slow_down(&mut self, queue: Duration, used: f64, now: Time) {
        let is_in_vain = self.cut.queue.is_some_and(|before| queue * 5 >= before * 4);
        if is_in_vain && self.cut.in_vain > 0 {
            // The queue is another program's, or no queue at all but a longer route.
            return *self = Narrows::at(Stage::Wide);
        }
        // What is used says nothing while a queue drains.
        let most = if self.cut.queue.is_none() { 0.87 * used } else { f64::INFINITY };
        (self.stage, self.rate) = (Stage::Narrow, (0.8 * self.rate).min(most).max(LEAST));
        self.cut = Cut { at: now, queue: Some(queue), in_vain: is_in_vain.into() };
    }

    /// Whether the next race should start slowly, if this one has shown.
    pub fn is_narrow(&self) -> Option<bool> {
        match self.stage {
            Stage::Untried(_) | Stage::Suspect(_) => None,
            stage => Some(stage == Stage::Narrow && self.rate < SLOWEST),
        }
    }

    /// The most bytes a second that may be sent just now.
    pub fn pace(&self) -> f64 {
        if self.queue >= DEEP && self.stage != Stage::Wide { LEAST } else { self.rate }
    }
}

#[cfg(test)]
mod tests;
