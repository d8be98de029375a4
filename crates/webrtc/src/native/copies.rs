//! How much of a race may go twice by one line: to a seat's second launch, or to a rival's line in reserve.
//!
//! A rival can ask for either at will, and the session's pace knows of neither. So all of a race's links share one limit.

/// In bytes. It lasts until a link has changed its path.
const BURST: usize = 16_000;
/// Copies add one part in so many, or one link's share if that is more.
const PARTS: usize = 4;

pub struct Copies {
    bytes: usize,
}

impl Default for Copies {
    fn default() -> Copies {
        Copies { bytes: BURST }
    }
}

impl Copies {
    /// The race has sent `datagram` on one of so many `links`.
    pub fn earn(&mut self, datagram: &[u8], links: usize) {
        self.bytes = BURST.min(self.bytes + datagram.len().div_ceil(links.clamp(1, PARTS)));
    }

    /// Whether `datagram` may go once more.
    pub fn take(&mut self, datagram: &[u8]) -> bool {
        self.bytes.checked_sub(datagram.len()).map(|left| self.bytes = left).is_some()
    }
}
