//! Inputs: each seat's signed stream of one value for every frame.

pub mod chain;
pub mod proof;
pub mod run;
pub mod signer;
pub mod stream;

use crate::rulings::lineup::Lineup;
use crate::{Frame, PerSeat, Seats};
use stream::Stream;

/// Streams begin with a countdown. Its inputs are signed and sent like any other, so that clocks
/// are in step and links are measured by frame 0.
pub const FIRST_FRAME: Frame = Frame(-90);

/// Every seat's input in one frame: `None` where it doesn't count.
pub type FrameInputs = PerSeat<Option<u64>>;

/// All the streams, this peer's own included.
#[derive(Debug, Default)]
pub struct Streams(pub PerSeat<Stream>);

impl Streams {
    /// The last frame of each stream up to which nothing is missing.
    pub fn held(&self) -> PerSeat<Frame> {
        PerSeat::from_fn(|seat| self.0[seat].held())
    }

    /// The inputs of `frame`. A missing one is guessed to be as it last was.
    pub fn inputs(&self, frame: Frame, lineup: &Lineup) -> FrameInputs {
        PerSeat::from_fn(|seat| lineup.counts(seat, frame).then(|| self.0[seat].guess(frame)))
    }
}

/// The last frame for which `held` includes every input of `seats` that counts.
pub fn frontier(held: &PerSeat<Frame>, seats: Seats, lineup: &Lineup) -> Frame {
    let first_missing = seats.iter().filter_map(|seat| lineup.next_counted(seat, held[seat] + 1));
    first_missing.min().map_or(Frame::NEVER, |frame| frame - 1)
}
