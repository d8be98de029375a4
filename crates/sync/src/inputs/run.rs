//! A run: a seat's inputs for some frames in a row, under one signature.

use serde::{Deserialize, Serialize};

use crate::Frame;
use crate::rulings::Height;
use crate::signing::{Signable, Signed};

/// The most frames that one run may cover.
pub const MAX_RUN: i32 = 64;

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
}

impl Signable for Run {
    const KIND: u8 = 1;
}

/// What a seat can be shown to have said about its inputs.
pub type Claim = Signed<Run>;

impl Run {
    pub fn is_well_formed(&self) -> bool {
        (1..=MAX_RUN).contains(&self.frames()) && self.spans.iter().all(|span| span.frames > 0)
    }

    pub fn first(&self) -> Frame {
        self.last - (self.frames() - 1)
    }

    /// The value that it gives `frame`, if it covers it.
    pub fn value(&self, frame: Frame) -> Option<u64> {
        let mut back = Some(self.last - frame).filter(|&back| back >= 0)?;
        let span = self.spans.iter().find(|span| {
            back -= i32::from(span.frames);
            back < 0
        });
        span.map(|span| span.value)
    }

    fn frames(&self) -> i32 {
        self.spans.iter().fold(0, |sum, span| sum.saturating_add(span.frames.into()))
    }
}
