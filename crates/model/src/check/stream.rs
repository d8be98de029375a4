//! Everything that one term of a seat has signed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use skidline_sync::wire::{Cell, FIRST_FRAME, Mark, Term};
use skidline_sync::{Frame, PerSeat, Seat};

pub type StreamId = (Seat, Term);
pub type Streams = BTreeMap<StreamId, Arc<Stream>>;

/// Earlier than any cell.
pub const NOTHING: Frame = Frame(FIRST_FRAME.0 - 1);

/// It has one cell for each frame, even if it is a liar's: a second would fail the race closed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Stream {
    cells: Vec<Cell>,
    /// The inputs that an honest signer really lacked when it judged them.
    pub lacked: BTreeSet<(Seat, Frame)>,
    judged: PerSeat<Option<Frame>>,
}

impl Stream {
    pub fn signed(&self) -> Frame {
        NOTHING + self.cells.len() as i32
    }

    pub fn cell(&self, frame: Frame) -> Option<&Cell> {
        self.cells.get(usize::try_from(frame - FIRST_FRAME).ok()?)
    }

    pub fn sign(&mut self, mark: Mark) {
        self.cells.push(Cell { value: self.cells.len() as u64, mark });
    }

    /// Gives the next mark its verdict on `seat`, by the witness's one rule: never "lacked" for an
    /// input up to `has`. A verdict that also covers a missing input therefore says "had" of both.
    pub fn judge(&mut self, mark: &mut Mark, seat: Seat, has: Frame) {
        let judged = self.judged[seat].unwrap_or(NOTHING);
        let judges = mark.judges(self.signed() + 1, seat);
        if has <= judged && judged < judges {
            mark.lacked.insert(seat);
            self.lacked.extend((judged.0 + 1..=judges.0).map(|frame| (seat, Frame(frame))));
        }
        self.judged[seat] = Some(judged.max(judges));
    }
}
