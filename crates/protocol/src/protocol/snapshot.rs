//! Snapshots, cut into pieces that can each be checked against a certificate.
//!
//! Level 0 is the saved state, and after it the roll. Each level above lists the hashes of the pieces below, up to one
//! that fits a single piece. A checkpoint carries that piece's hash.

use serde::{Deserialize, Serialize};

use crate::protocol::checkpoint::Checkpoint;
use crate::protocol::roll::Roll;
use crate::{Frame, Hash, Seat};

/// The bytes in one piece.
pub const PIECE: usize = 512;

/// The size of a snapshot, how much of that is the game's, and the hash of its top level.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Outline {
    pub bytes: u32,
    pub state_bytes: u32,
    pub top: Hash,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PieceId {
    pub level: u8,
    pub index: u32,
}

#[derive(Debug)]
pub struct Snapshot {
    pub checkpoint: Checkpoint,
    levels: Vec<Vec<u8>>,
}

impl Snapshot {
    /// The starting state, which every peer makes for itself.
    pub fn start(saved: Vec<u8>) -> Snapshot {
        Snapshot::of_bytes(Frame::START, saved, &[])
    }

    /// The state at the frame of `roll`, with what the history saved of that frame.
    pub fn new(roll: &Roll, standings: &[Seat], saved: Vec<u8>, history: &[u8]) -> Snapshot {
        let mut snapshot = Snapshot::of_bytes(roll.frame(), saved, history);
        let checkpoint = &mut snapshot.checkpoint;
        (checkpoint.inputs, checkpoint.charged) = (roll.digest(), roll.charged());
        checkpoint.standings = std::array::from_fn(|place| standings.get(place).copied());
        snapshot
    }

    /// One that says nothing of its inputs or standings.
    pub fn of_bytes(frame: Frame, mut saved: Vec<u8>, history: &[u8]) -> Snapshot {
        let (state, state_bytes) = (Hash::of(&saved), saved.len() as u32);
        saved.extend_from_slice(history);
        let (bytes, mut levels) = (saved.len() as u32, vec![saved]);
        while let Some(level) = levels.last().filter(|level| level.len() > PIECE) {
            levels.push(level.chunks(PIECE).flat_map(|piece| Hash::of(piece).0).collect());
        }
        let outline = Outline { bytes, state_bytes, top: Hash::of(&levels[levels.len() - 1]) };
        let (inputs, standings, charged) = Default::default();
        Snapshot {
            checkpoint: Checkpoint { frame, state, inputs, outline, standings, charged },
            levels,
        }
    }

    pub fn from_levels(checkpoint: Checkpoint, levels: Vec<Vec<u8>>) -> Snapshot {
        Snapshot { checkpoint, levels }
    }

    /// The game's part.
    pub fn saved(&self) -> &[u8] {
        let bytes = &self.levels[0];
        &bytes[..bytes.len().min(self.checkpoint.outline.state_bytes as usize)]
    }

    /// The roll's part.
    pub fn history(&self) -> &[u8] {
        &self.levels[0][self.saved().len()..]
    }

    pub fn piece(&self, id: PieceId) -> Option<&[u8]> {
        self.levels.get(usize::from(id.level))?.chunks(PIECE).nth(id.index as usize)
    }
}
