//! A snapshot as it comes in, top level first, so that a false piece shows at once.

use std::collections::VecDeque;

use skidline_protocol::wire::{CheckpointCertificate, PIECE, Snapshot};
use skidline_sync::{Bytes, Hash};

use super::Lie;

#[derive(Debug)]
pub struct Pieces {
    certificate: CheckpointCertificate,
    /// The hashes of the next pieces, as far as they are known.
    expected: VecDeque<Hash>,
    /// How many pieces that are lists of hashes are still to come.
    lists: usize,
    bytes: Vec<u8>,
}

impl Pieces {
    pub fn new(certificate: CheckpointCertificate) -> Pieces {
        let outline = certificate.body.outline;
        let above =
            |&pieces: &usize| (pieces > 1).then(|| (pieces * size_of::<Hash>()).div_ceil(PIECE));
        let levels = std::iter::successors(Some((outline.bytes as usize).div_ceil(PIECE)), above);
        let lists = levels.skip(1).sum();
        Pieces { certificate, expected: [outline.top].into(), lists, bytes: Vec::new() }
    }

    pub fn handle_piece(&mut self, piece: Vec<u8>) -> Result<(), Lie> {
        self.expected.pop_front_if(|hash| *hash == Hash::of(&piece)).ok_or(Lie::Snapshot)?;
        if self.lists > 0 {
            self.lists -= 1;
            self.expected.extend(piece.as_chunks().0.iter().copied().map(Bytes));
        } else {
            self.bytes.extend(piece);
        }
        Ok(())
    }

    pub fn is_whole(&self) -> bool {
        self.expected.is_empty()
    }

    pub fn finish(self) -> (CheckpointCertificate, Snapshot) {
        let mut snapshot = Snapshot::of_bytes(self.certificate.body.frame, self.bytes, &[]);
        snapshot.checkpoint = self.certificate.body;
        (self.certificate, snapshot)
    }
}
