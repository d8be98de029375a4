//! How long this peer has been stuck, and so when it complains.
//!
//! These timers only ever decide when a peer speaks. What is settled takes a quorum.

use std::time::Duration;

use crate::protocol::ruling::Height;
use crate::tuning::BACK_IN_STEP;
use crate::{FRAMES_PER_SECOND, Frame, Time};

/// After a partition heals, everyone on its far side is overdue until their backlog has come.
const RECONNECTING: i32 = FRAMES_PER_SECOND * 2 / 3;
/// Beats after which waiting for more of the same is no use.
const HOPELESS: i32 = 2 * FRAMES_PER_SECOND;

const _: () = {
    assert!(RECONNECTING < HOPELESS, "a peer knows who is missing before it gives up on them");
};

#[derive(Debug, Default)]
pub struct Standstill {
    frame: Frame,
    /// Beats in touch with a quorum without a break, and those of them at this frame.
    in_touch: i32,
    stuck: i32,
    /// How far the game has got and since when, with a quorum or without. A slow display takes too few beats to count those.
    still: Option<(Frame, Time)>,
    /// Since when the finish has been waiting for nothing but signatures.
    unsigned: Option<Time>,
    /// Beats without a break in which a quorum's streams were in good time.
    in_company: i32,
    /// The decided frame when the log was found to be behind, until it is known to be level again, and
    /// the height that it must come to.
    behind: Option<(Frame, Height)>,
    /// Beats until the last halt has blown over.
    aftermath: i32,
}

impl Standstill {
    /// Takes a beat at which the history has come to `frame`.
    pub fn handle_beat(&mut self, frame: Frame, has_quorum: bool, has_company: bool) {
        let count = |beats: i32, on: bool| if on { beats.saturating_add(1) } else { 0 };
        self.in_touch = count(self.in_touch, has_quorum);
        self.stuck = count(self.stuck, has_quorum && frame == self.frame);
        self.in_company = count(self.in_company, has_company);
        self.frame = frame;
        self.aftermath = (self.aftermath - 1).max(0);
    }

    /// Takes how far the game has got at a beat, and whether its finish lacks signatures.
    pub fn handle_reach(&mut self, frame: Frame, is_unsigned: bool, now: Time) {
        self.still = self.still.filter(|it| it.0 == frame).or(Some((frame, now)));
        self.unsigned = is_unsigned.then(|| self.unsigned.unwrap_or(now));
    }

    /// Takes the start, or a beat in which some seat is named.
    pub fn handle_upset(&mut self) {
        self.aftermath = BACK_IN_STEP;
    }

    /// Whether a halt may be what holds up a seat. Each peer halts at another frame, as
    /// liars choose, and one that is stopped early runs out of frames to sign.
    pub fn is_aftermath(&self) -> bool {
        self.aftermath > 0
    }

    /// Takes the height that the reports show the log to lack, or that they show it to be level.
    pub fn handle_log(&mut self, lacks: Option<Height>) {
        let (since, known) = self.behind.unwrap_or((self.frame, 0));
        self.behind = lacks.map(|height| (since, height.max(known)));
    }

    pub fn behind(&self) -> Option<(Frame, Height)> {
        self.behind
    }

    pub fn handle_load(&mut self) {
        self.stuck = 0;
    }

    /// Whether it was in touch with a quorum at the last beat.
    pub fn has_quorum(&self) -> bool {
        self.in_touch > 0
    }

    /// Whether it has been in touch long enough to know who is missing.
    pub fn is_informed(&self) -> bool {
        self.in_touch >= RECONNECTING
    }

    pub fn has_had_company(&self, beats: i32) -> bool {
        self.in_company > beats
    }

    /// Whether frames have stood for longer than a strike takes.
    pub fn is_worth_telling(&self, now: Time) -> bool {
        self.still.is_some_and(|(_, since)| now - since >= Duration::from_millis(1500))
    }

    /// Whether the finish has lacked signatures for longer than a repair takes.
    pub fn is_long_unsigned(&self, now: Time) -> bool {
        self.unsigned.is_some_and(|since| now - since >= Duration::from_millis(1750))
    }

    pub fn is_hopeless(&self) -> bool {
        self.stuck >= HOPELESS
    }
}
