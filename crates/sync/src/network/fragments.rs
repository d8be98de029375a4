//! Putting together a part that was too long for one datagram.

use crate::Bytes;
use crate::protocol::packet::{LONGEST_PART, MOST_FRAGMENTS, Part};

/// A link has one such part under way. Its fragments may come in any order, and from different sendings.
#[derive(Debug, Default)]
pub struct Fragments {
    id: Bytes<4>,
    pieces: [Vec<u8>; MOST_FRAGMENTS],
}

impl Fragments {
    /// Gives the part, if this completes it.
    pub fn handle_fragment(&mut self, id: Bytes<4>, index: u8, bytes: Vec<u8>) -> Option<Part> {
        if self.id != id {
            *self = Fragments { id, ..Fragments::default() };
        }
        *self.pieces.get_mut(usize::from(index))? = bytes;
        let is_whole = |all: &Vec<u8>| all.len() <= LONGEST_PART && Bytes::of(all) == id;
        let whole = Some(self.pieces.concat()).filter(is_whole)?;
        *self = Fragments::default();
        Some(Part::unpack(&whole)?.0).filter(|part| !matches!(part, Part::Fragment(..)))
    }
}
