//! The states on the way to a checkpoint, which show in what frame a game went wrong.

use std::fmt;

use crate::Frame;

const MAGIC: &[u8] = b"skidline footage 1\n";
/// States are compared in blocks of so many bytes.
const BLOCK: usize = 16;
/// No peer saves more, and a small file must not unpack to fill the memory.
const LARGEST: usize = 512 << 20;

/// Some of a peer's settled states, oldest first, as [`Game::save`](crate::Game::save) wrote them.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Footage {
    /// For each state its frame, and then patches to the state before: an offset, a length and so many bytes.
    /// The last patch is empty, and is at the state's end. A number has four bytes, the lowest first.
    bytes: Vec<u8>,
    last: Vec<u8>,
    frame: Option<Frame>,
    /// Of all its states together.
    size: usize,
}

impl Footage {
    /// Reads the file. `None` if it is something else, or is cut short.
    pub fn from_file(file: &[u8]) -> Option<Footage> {
        let mut unread = file.strip_prefix(MAGIC)?;
        let mut footage = Footage { bytes: unread.into(), ..Footage::default() };
        while !unread.is_empty() {
            footage.frame = Some(patch(&mut footage.last, &mut unread)?);
            footage.size = Some(footage.size + footage.last.len()).filter(|&it| it <= LARGEST)?;
        }
        Some(footage)
    }

    /// The file.
    pub fn to_file(&self) -> Vec<u8> {
        [MAGIC, &self.bytes].concat()
    }

    /// The last frame that it has.
    pub fn end(&self) -> Frame {
        self.frame.unwrap_or(Frame::START)
    }

    /// Each frame that it has, and the state after it.
    pub fn states(&self) -> impl Iterator<Item = (Frame, Vec<u8>)> {
        let (mut state, mut unread) = (Vec::new(), &self.bytes[..]);
        std::iter::from_fn(move || Some((patch(&mut state, &mut unread)?, state.clone())))
    }

    /// Gives up all that it has, and keeps room for a little more than that.
    pub(crate) fn take(&mut self) -> Footage {
        let bytes = Vec::with_capacity(self.bytes.len().min(1 << 20) / 8 * 9);
        std::mem::replace(self, Footage { bytes, ..Footage::default() })
    }

    pub(crate) fn size(&self) -> usize {
        self.size
    }

    pub(crate) fn push(&mut self, frame: Frame, state: &[u8]) {
        self.frame = Some(frame);
        let Footage { bytes, last, size, .. } = self;
        bytes.extend(frame.0.to_le_bytes());
        let differs = |&at: &usize| {
            let block = at..state.len().min(at + BLOCK);
            last.get(block.clone()) != state.get(block)
        };
        let mut blocks = (0..state.len()).step_by(BLOCK);
        loop {
            let from = blocks.find(differs).unwrap_or(state.len());
            let to = blocks.find(|at| !differs(at)).unwrap_or(state.len());
            bytes.extend([from, to - from].map(|it| (it as u32).to_le_bytes()).as_flattened());
            bytes.extend(&state[from..to]);
            if from == to {
                break;
            }
        }
        state.clone_into(last);
        *size += state.len();
    }
}

/// Makes `state` the next one.
fn patch(state: &mut Vec<u8>, unread: &mut &[u8]) -> Option<Frame> {
    let number = |from: &mut &[u8]| Some(u32::from_le_bytes(*from.split_off(..4)?.first_chunk()?));
    let frame = Frame(number(unread)?.cast_signed());
    loop {
        let (at, length) = (number(unread)? as usize, number(unread)? as usize);
        let (new, room) = (unread.split_off(..length)?, state.len().checked_sub(at)?);
        if new.is_empty() {
            state.truncate(at);
            return Some(frame);
        }
        state.resize(at + room.max(length), 0);
        state[at..][..length].copy_from_slice(new);
    }
}

impl fmt::Debug for Footage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Footage").field("size", &self.size).finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests;
