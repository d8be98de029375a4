//! Snapshots, cut into pieces that can each be checked against a certificate.
//!
//! Level 0 is the saved state. Each level above lists the hashes of the pieces below, up to one
//! that fits a single piece. A checkpoint carries that piece's hash.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::checkpoints::Checkpoint;
use crate::timeline::Digest;
use crate::{Frame, Hash};

/// The bytes in one piece.
pub const PIECE: usize = 512;

/// The size of a state of several pieces, and the hash of its top level.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outline {
    pub bytes: u32,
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
    pub fn new(frame: Frame, inputs: Digest, saved: Vec<u8>) -> Snapshot {
        let (state, bytes) = (Hash::of(&saved), saved.len() as u32);
        let mut levels = vec![saved];
        while let Some(level) = levels.last().filter(|level| level.len() > PIECE) {
            levels.push(level.chunks(PIECE).flat_map(|piece| Hash::of(piece).0).collect());
        }
        let outline = levels[1..].last().map(|top| Outline { bytes, top: Hash::of(top) });
        Snapshot { checkpoint: Checkpoint { frame, state, inputs, outline }, levels }
    }

    pub(super) fn from_levels(checkpoint: Checkpoint, levels: Vec<Vec<u8>>) -> Snapshot {
        Snapshot { checkpoint, levels }
    }

    pub fn saved(&self) -> &[u8] {
        &self.levels[0]
    }

    pub fn piece(&self, id: PieceId) -> Option<&[u8]> {
        self.levels.get(usize::from(id.level))?.chunks(PIECE).nth(id.index as usize)
    }
}

/// The snapshots that this peer can load or serve.
#[derive(Debug)]
pub struct Shelf {
    /// The newest that is known to be right: at first, the starting state.
    trusted: Arc<Snapshot>,
    start: Arc<Snapshot>,
    /// Of this peer's last few checkpoints, oldest first.
    recent: Vec<Arc<Snapshot>>,
}

impl Shelf {
    const KEPT: usize = 3;

    pub fn new(start: Snapshot) -> Shelf {
        let start = Arc::new(start);
        Shelf { trusted: start.clone(), start, recent: Vec::new() }
    }

    pub fn start(&self) -> &Arc<Snapshot> {
        &self.start
    }

    pub fn trusted(&self) -> &Arc<Snapshot> {
        &self.trusted
    }

    pub fn latest(&self) -> Option<&Checkpoint> {
        self.recent.last().map(|snapshot| &snapshot.checkpoint)
    }

    pub fn first_after(&self, frame: Frame) -> Option<&Checkpoint> {
        self.recent.iter().map(|snapshot| &snapshot.checkpoint).find(|kept| kept.frame > frame)
    }

    pub fn at(&self, frame: Frame) -> Option<&Arc<Snapshot>> {
        self.recent.iter().chain([&self.trusted]).find(|kept| kept.checkpoint.frame == frame)
    }

    pub fn matching(&self, checkpoint: &Checkpoint) -> Option<&Arc<Snapshot>> {
        self.at(checkpoint.frame).filter(|kept| kept.checkpoint == *checkpoint)
    }

    pub fn add(&mut self, snapshot: Snapshot) {
        if self.recent.len() == Self::KEPT {
            self.recent.remove(0);
        }
        self.recent.push(Arc::new(snapshot));
    }

    pub fn trust(&mut self, snapshot: Arc<Snapshot>) {
        self.trusted = snapshot;
    }

    /// Trusts a snapshot that was just loaded, and drops those of the history it replaces.
    pub fn restart_from(&mut self, snapshot: Arc<Snapshot>) {
        self.recent.clear();
        self.trusted = snapshot;
    }
}
