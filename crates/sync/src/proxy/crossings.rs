//! Who has crossed the line, by the settled state and by the last few that were saved.

use std::collections::VecDeque;

use crate::{Frame, PerSeat};

/// The frame in which each seat has crossed the line.
pub type Crossed = PerSeat<Option<Frame>>;

/// A slow rerun can bear a state out some checkpoints after it was saved.
const KEPT: usize = 4;

#[derive(Debug)]
pub struct Crossings {
    settled: Crossed,
    /// Newest first, each with the frame of its state.
    saved: VecDeque<(Frame, Crossed)>,
}

impl Crossings {
    /// Those of a state that the game starts from or has loaded.
    pub fn new(frame: Frame, crossed: Crossed) -> Crossings {
        Crossings { settled: crossed, saved: [(frame, crossed)].into() }
    }

    pub fn settled(&self) -> &Crossed {
        &self.settled
    }

    pub fn saved(&self) -> impl Iterator<Item = &(Frame, Crossed)> {
        self.saved.iter()
    }

    pub fn handle_settled(&mut self, crossed: Crossed) {
        self.settled = crossed;
    }

    pub fn handle_saved(&mut self, frame: Frame) {
        self.saved.truncate(KEPT - 1);
        self.saved.push_front((frame, self.settled));
    }
}
