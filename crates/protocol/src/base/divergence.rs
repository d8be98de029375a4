//! What is left of a divergence, for the game's makers to compare.

use std::fmt;

use crate::Frame;

/// This peer's state at a checkpoint was not the one that a quorum signed, or no state had a quorum there.
///
/// Both are as [`Game::save`](crate::Game::save) wrote them, so [`load`](crate::Game::load) reads them.
#[derive(Clone, PartialEq, Eq)]
pub struct Divergence {
    /// The checkpoint. The states parted after the one before it.
    pub frame: Frame,
    /// What this peer had.
    pub own: Vec<u8>,
    /// What the quorum had. `None` if this peer never came by it: there was none, its race ended first, or the state
    /// was too big for its line to fetch within about three seconds.
    pub certified: Option<Vec<u8>>,
}

impl fmt::Debug for Divergence {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let byte = self.certified.as_ref().and_then(|right| first_difference(&self.own, right));
        f.debug_struct("Divergence")
            .field("frame", &self.frame)
            .field("first_difference", &byte)
            .finish_non_exhaustive()
    }
}

/// The offset of the first byte at which two saved states differ.
#[doc(hidden)]
pub fn first_difference(one: &[u8], other: &[u8]) -> Option<usize> {
    (0..one.len().max(other.len())).find(|&at| one.get(at) != other.get(at))
}
