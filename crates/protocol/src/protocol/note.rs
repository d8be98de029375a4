//! Notes: what players who finish unranked tell one another.
//!
//! They go under keys of their own. So to the race they are junk, and not even a sign of life.

use serde::{Deserialize, Serialize};

use super::FrameInputs;
use super::cipher::{Cipher, TAG};
use super::packet::{Header, SAFE_DATAGRAM};
use super::signing::{SigningContext, encode};
use crate::{Bytes, Frame, PROTOCOL_VERSION, Seat, SecretKey};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Note {
    /// The beats since its sender chose.
    pub age: u32,
    /// The hash of the certified checkpoint that its tape begins after.
    pub base: Bytes<8>,
    pub controls: u64,
    pub has_ended: bool,
    pub role: Role,
}

/// A *tape* is the inputs of each frame since the base. A player numbers those that it has led.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    Listens,
    /// Its tape has come to `last`, and has these inputs from `first` on.
    Leads {
        tape: u8,
        last: Frame,
        first: Frame,
        inputs: Vec<FrameInputs>,
    },
    Follows {
        seat: Seat,
        tape: u8,
        next: Frame,
    },
}

impl Note {
    /// As many of `inputs` as a note has room for.
    pub fn fitting(inputs: &[FrameInputs]) -> Vec<FrameInputs> {
        /// More than a header, a tag and the other fields take.
        const REST: usize = 64;
        let fit = |room: &mut usize, it: &FrameInputs| {
            *room = room.checked_sub(encode(it).len())?;
            Some(*it)
        };
        inputs.iter().scan(SAFE_DATAGRAM - REST, fit).collect()
    }
}

/// For the notes of one seat to another.
pub struct NoteKey(Cipher);

impl NoteKey {
    /// The keys for what `me` sends to `peer`, and for what it receives from it.
    pub fn pair(
        context: &SigningContext,
        key: &SecretKey,
        me: Seat,
        peer: Seat,
    ) -> Option<[NoteKey; 2]> {
        let shared = key.shared_with(&context.roster().key(peer)?);
        let secret = |from, to| encode(&(PROTOCOL_VERSION, shared, context.race(), from, to, 1u8));
        Some([secret(me, peer), secret(peer, me)].map(|it| NoteKey(Cipher::new(&it))))
    }

    pub fn seal(&self, header: &Header, note: &Note) -> Vec<u8> {
        let (header, mut body) = (header.long(), encode(note));
        let tag = self.0.seal(&header, &mut body);
        [&header[..], &body, &tag].concat()
    }

    pub fn open(&self, datagram: &[u8]) -> Option<Note> {
        let (header, rest) =
            datagram.split_first_chunk().filter(|_| datagram.len() <= SAFE_DATAGRAM)?;
        let (sealed, tag) = rest.split_last_chunk::<TAG>()?;
        let mut body = sealed.to_vec();
        self.0.open(header, &mut body, tag).then(|| postcard::from_bytes(&body).ok())?
    }
}
