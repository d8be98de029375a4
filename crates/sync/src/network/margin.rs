//! A link's margin: how likely an input is to come too late over it, and so how much redundancy it needs.

use std::time::Duration;

use crate::Frame;
use crate::base::time::FRAME;
use crate::protocol::packet::Redundancy;

/// The share of the past that is forgotten in each beat: about four seconds are remembered.
const FORGET: f32 = 1.0 / 256.0;
/// Even a datagram that has never been lost might be.
const LEAST_LOSS: f32 = 0.01;
/// The risk for each frame above which a link gets each next step of redundancy, and below which it loses it again.
const NEEDS: [(f32, f32); 2] = [(3e-7, 1e-7), (2e-5, 1e-5)];

/// Every beat's datagram repeats the inputs before it. So an input is late only if its own datagram
/// misses the deadline, and the next misses it with a frame less to spare, and so on.
#[derive(Clone, Copy, Debug, Default)]
pub struct Margin {
    beats: f32,
    /// How many of those beats' datagrams came with at least 0, 1, 2… frames to spare.
    in_time: [f32; 8],
    redundancy: Redundancy,
    /// The sender left out a beat before its last datagram.
    skips: bool,
}

impl Margin {
    /// Notes the first datagram for so many `beats`, which came this long before its inputs were needed.
    pub fn arrived(&mut self, to_spare: Duration, beats: u8) {
        self.skips = beats > 1;
        let frames = (to_spare.as_micros() / FRAME.as_micros()) as usize;
        self.in_time.iter_mut().take(frames + 1).for_each(|count| *count += f32::from(beats));
    }

    /// Notes a beat in which a datagram was due.
    pub fn beat(&mut self) {
        self.beats += 1.0;
        let missed = |count: &f32| (1.0 - count / self.beats).max(0.0) + LEAST_LOSS;
        let risk: f32 = self.in_time.iter().map(missed).product();
        let exceeds =
            |(up, down), redundancy| risk > if self.redundancy >= redundancy { down } else { up };
        self.redundancy = match () {
            () if exceeds(NEEDS[1], Redundancy::Sometimes) => Redundancy::Sometimes,
            () if exceeds(NEEDS[0], Redundancy::Plain) => Redundancy::Plain,
            // It saves 2% of the upload with a stick. See `journal/returns.md`.
            () => Redundancy::Light,
        };
        self.in_time.iter_mut().chain([&mut self.beats]).for_each(|count| *count *= 1.0 - FORGET);
    }

    pub fn skips(&self) -> bool {
        self.skips
    }

    pub fn redundancy(&self) -> Redundancy {
        self.redundancy
    }
}

/// Estimates loss from gaps: a racing peer sends one first datagram for each frame.
#[derive(Clone, Copy, Debug, Default)]
pub struct Loss {
    newest: Option<Frame>,
    due: f32,
    came: f32,
}

impl Loss {
    /// After a longer gap the seat has more likely been away than unheard.
    const LONGEST_GAP: i32 = 30;

    pub fn arrived(&mut self, frame: Frame, beats: u8) {
        let gap = self.newest.map_or(1, |newest| frame - newest);
        if gap > 0 {
            let gap = gap.min(Self::LONGEST_GAP) as f32;
            let kept = 1.0 - gap * FORGET;
            (self.newest, self.due) = (Some(frame), self.due * kept + gap);
            self.came *= kept;
        }
        self.came += f32::from(beats) * f32::from(gap != 0);
    }

    pub fn share(&self) -> f32 {
        if self.came < self.due { 1.0 - self.came / self.due } else { 0.0 }
    }
}
