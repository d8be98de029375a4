//! How long this peer has been stuck, and so when it complains.
//!
//! These timers only ever decide when a peer speaks. What is settled takes a quorum.

use crate::protocol::ruling::Height;
use crate::tuning::BACK_IN_STEP;
use crate::{FRAMES_PER_SECOND, Frame};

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

    pub fn is_hopeless(&self) -> bool {
        self.stuck >= HOPELESS
    }
}
