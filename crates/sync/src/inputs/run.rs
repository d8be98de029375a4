//! A run: a seat's inputs for some frames in a row, under one signature.

use serde::{Deserialize, Serialize};

use super::chain::{CHAIN, ChainLink, walk_back};
use crate::rulings::Height;
use crate::signing::{Notary, Signable, Signed};
use crate::{Frame, Seat};

/// The most frames that one run may cover.
pub const MAX_RUN: i32 = 64;
/// The fewest frames that a claim must cover, once its term is that long. Streams of shorter ones
/// would be too bulky to pass on, and a cheater could starve whoever depends on that.
pub const MIN_RUN: i32 = 8;
/// The most spans in one run. Any two claims must fit one datagram, or a cheater could stop a peer
/// with a proof too long for it to pass on.
pub const MAX_SPANS: usize = 40;

/// One value, held for some frames.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub value: u64,
    pub frames: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    /// Which of the seat's terms it belongs to, from 0. The log names that term's life.
    pub term: u16,
    /// It may be used only by a peer whose log is this high. So a ruling that names a future frame
    /// reaches everyone who could settle that frame.
    pub news: Height,
    pub last: Frame,
    /// Newest first.
    pub spans: Vec<Span>,
    /// The end of the chain whose links say that the last value goes on.
    pub anchor: ChainLink,
}

impl Signable for Run {
    const KIND: u8 = 1;
}

/// What a seat can be shown to have said about its inputs: a run, and how long its last value held.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    pub run: Signed<Run>,
    /// The number of frames after the run's last, and the link of the latest.
    pub same: Option<(u8, ChainLink)>,
}

impl Claim {
    pub fn seat(&self) -> Seat {
        self.run.seat
    }

    pub fn term(&self) -> usize {
        self.run.body.term.into()
    }

    pub fn first(&self) -> Frame {
        self.run.body.last - (self.signed_frames() - 1)
    }

    pub fn last(&self) -> Frame {
        self.run.body.last + i32::from(self.newest_link().0)
    }

    pub fn is_well_formed(&self) -> bool {
        (1..=MAX_RUN).contains(&self.signed_frames())
            && self.run.body.spans.len() <= MAX_SPANS
            && self.run.body.spans.iter().all(|span| span.frames > 0)
            && self.same.is_none_or(|(frames, _)| (1..=CHAIN).contains(&frames))
    }

    /// The value that it gives `frame`, if it covers it.
    pub fn value(&self, frame: Frame) -> Option<u64> {
        let mut back = (frame <= self.last()).then(|| (self.run.body.last - frame).max(0))?;
        let span = self.run.body.spans.iter().find(|span| {
            back -= i32::from(span.frames);
            back < 0
        });
        span.map(|span| span.value)
    }

    /// Whether its signature and its link are both good.
    pub fn holds(&self, notary: &Notary) -> bool {
        let (frames, link) = self.newest_link();
        self.is_well_formed()
            && walk_back(self.seat(), self.last(), link, frames) == self.run.body.anchor
            && notary.check(&self.run)
    }

    /// Makes it reach `frame`, if `link` is that frame's link of its chain.
    pub fn prolong(&mut self, frame: Frame, link: ChainLink) -> bool {
        let (known, known_link) = self.newest_link();
        let frames = u8::try_from(frame - self.run.body.last).ok();
        let good = frames.filter(|&frames| {
            (known + 1..=CHAIN).contains(&frames)
                && walk_back(self.seat(), frame, link, frames - known) == known_link
        });
        good.map(|frames| self.same = Some((frames, link))).is_some()
    }

    fn newest_link(&self) -> (u8, ChainLink) {
        self.same.unwrap_or((0, self.run.body.anchor))
    }

    fn signed_frames(&self) -> i32 {
        self.run.body.spans.iter().fold(0, |sum, span| sum.saturating_add(span.frames.into()))
    }
}
