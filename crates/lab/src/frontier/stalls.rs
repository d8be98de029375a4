//! Each stall of one of our screens: its cause, what it waited for, and how much of it the oracle had too.

use skidline_sync::{Frame, Time};

use super::causes::{Cause, Events};
use super::screen::{Gap, Screen};
use super::ways::Ways;
use crate::figures::T;
use crate::trace::Entry;

/// A stall of the oracle's excuses ours if it is within so long before or after. A cushion puts ours off.
const EXCUSES: [f64; 2] = [6.0 * T, 15.0 * T];

/// Times are in microseconds.
#[derive(Clone, Copy, Debug)]
pub struct Stall {
    pub cause: Cause,
    /// How long the picture stood still.
    pub freeze: f64,
    /// The time in which there could have been something new, by what it [waited](Wait) for.
    pub waits: [f64; Wait::ALL.len()],
    /// What the oracle missed too.
    pub unavoidable: f64,
}

impl Stall {
    pub fn missed(&self) -> f64 {
        self.waits.iter().sum()
    }
}

/// Where the frame was that the screen needed, in order to guess no further than it may.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    /// It was not decided, for want of an input, of verdicts on one, or of a ruling.
    Decision,
    /// It was decided with an input dropped, and was not settled: it needs the others' words.
    WordsOnADrop,
    /// It was decided with every input, and was not settled: it needs holders or words.
    Holders,
    /// It was settled. The cushion grew, or the game was slow.
    Screen,
}

impl Wait {
    pub const ALL: [Wait; 4] = [Wait::Decision, Wait::WordsOnADrop, Wait::Holders, Wait::Screen];

    pub fn label(self) -> &'static str {
        ["decision", "drop", "holders", "screen"][self as usize]
    }
}

/// The last frame that a seat had decided, from each time at which that changed.
#[derive(Default)]
pub(super) struct Progress(Vec<(f64, Frame)>);

impl Progress {
    pub fn note(&mut self, now: Time, decided: Frame) {
        if self.0.last().is_none_or(|last| last.1 != decided) {
            self.0.push((now.0 as f64, decided));
        }
    }

    /// Since when it had come as far as `frame`, as things stood at `until`. That is `until` if it had not.
    fn reached(&self, frame: Frame, until: f64) -> f64 {
        let earlier = self.0[..self.0.partition_point(|it| it.0 <= until)].iter().rev();
        earlier.take_while(|it| it.1 >= frame).last().map_or(until, |it| it.0)
    }
}

/// The stalls of `screen`, given what its node had `decided` and the `oracle`'s own stalls.
pub(super) fn of(
    ways: &Ways,
    screen: &Screen,
    decided: &Progress,
    mut oracle: Vec<Gap>,
) -> Vec<Stall> {
    let (events, mut settled, mut drops) =
        (Events::new(ways, screen.seat), Progress::default(), Vec::new());
    for line in &ways.record.traces[screen.seat] {
        match line.entry {
            Entry::Settle { frame, .. } => settled.note(Time(line.t), frame),
            Entry::Drop { frame, frames, .. } => drops.push(frame..frame + frames as i32),
            _ => {}
        }
    }
    let pairs = screen.lives.iter().flat_map(|shows| shows.windows(2));
    let gaps = pairs.map(|pair| (screen.gap(pair[0].0, pair[1].0), pair[0].1));
    let stall = |(Gap { during, waking, missed }, shown): (Gap, Frame)| {
        let near = during.start - EXCUSES[0]..during.end + EXCUSES[1];
        let mut unavoidable = 0.0;
        for its in
            oracle.iter_mut().filter(|it| it.during.start < near.end && it.during.end > near.start)
        {
            let taken = its.missed.min(missed - unavoidable);
            (its.missed, unavoidable) = (its.missed - taken, unavoidable + taken);
        }
        // Each refresh that was missed is put down to where the frame was as it began.
        let (needed, step) =
            (shown + 1 - i32::from(ways.plan.config.max_rollback), T.max(1e6 / screen.hz));
        let [decided, settled] = [decided, &settled].map(|it| it.reached(needed, during.end));
        let (mut waits, refreshes) = ([0.0; Wait::ALL.len()], (missed / step).round());
        for back in 1..=refreshes as u32 {
            let wait = match during.end - f64::from(back) * step {
                at if at < decided => Wait::Decision,
                // A frame is settled in the course of its refresh.
                at if at + step / 2.0 > settled => Wait::Screen,
                _ if drops.iter().any(|it| it.contains(&needed)) => Wait::WordsOnADrop,
                _ => Wait::Holders,
            };
            waits[wait as usize] += missed / refreshes;
        }
        Stall { cause: events.cause(&during), freeze: waking, waits, unavoidable }
    };
    gaps.filter(|(gap, _)| gap.missed > 0.0).map(stall).collect()
}
