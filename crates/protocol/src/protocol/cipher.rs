//! How a datagram's parts are hidden and vouched for: a keyed hash, and ChaCha20 with that hash in its nonce.
//!
//! This is the SIV construction. Its nonce follows from what is sent, so it needs no randomness and no disk, and
//! stays safe when a life and a stamp come twice. "Encryption" in `docs/argument.md` has the argument.

use chacha20::ChaCha20;
use chacha20::cipher::{KeyIvInit, StreamCipher};

use crate::Bytes;

/// `docs/short-tags.md` works out what it takes to forge one.
pub const TAG: usize = 5;
/// How much of a header's end goes into the nonce: the stamp, and three bytes of the life.
const COUNTER: usize = 12 - TAG;

/// The secrets of one direction of one link.
#[derive(Clone)]
pub struct Cipher {
    for_tags: [u8; 32],
    for_parts: [u8; 32],
}

impl Cipher {
    pub fn new(secret: &[u8]) -> Cipher {
        let derive = |context| blake3::derive_key(context, secret);
        Cipher { for_tags: derive("skidline link"), for_parts: derive("skidline link cipher") }
    }

    /// Encrypts `parts`, and gives the tag that is over them and `header`.
    pub fn seal(&self, header: &[u8; 9], parts: &mut [u8]) -> [u8; TAG] {
        let tag = self.tag(header, parts);
        self.apply_keystream(header, &tag, parts);
        tag
    }

    /// Decrypts `parts`, and says whether `tag` is theirs. If not, nothing may be done with them.
    #[must_use]
    pub fn open(&self, header: &[u8; 9], parts: &mut [u8], tag: &[u8; TAG]) -> bool {
        self.apply_keystream(header, tag, parts);
        // It takes as long whichever byte is wrong.
        let pairs = self.tag(header, parts).into_iter().zip(tag);
        pairs.fold(0, |wrong, (ours, theirs)| wrong | ours ^ theirs) == 0
    }

    /// A hash that only the two ends can make. No header begins with `0xff`, so it is no datagram's tag.
    pub fn print(&self, id: &[u8; 16]) -> blake3::Hash {
        let mut bytes = [0xff; 17];
        bytes[1..].copy_from_slice(id);
        blake3::keyed_hash(&self.for_tags, &bytes)
    }

    fn tag(&self, header: &[u8; 9], parts: &[u8]) -> [u8; TAG] {
        let mut hasher = blake3::Hasher::new_keyed(&self.for_tags);
        Bytes::from(hasher.update(header).update(parts).finalize()).0
    }

    fn apply_keystream(&self, header: &[u8; 9], tag: &[u8; TAG], parts: &mut [u8]) {
        let mut nonce = [0; 12];
        nonce[..COUNTER].copy_from_slice(&header[header.len() - COUNTER..]);
        nonce[COUNTER..].copy_from_slice(tag);
        ChaCha20::new((&self.for_parts).into(), &nonce.into()).apply_keystream(parts);
    }
}

#[cfg(test)]
mod tests;
