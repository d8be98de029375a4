//! Hash chains: saying "still the same" for one hash a frame, instead of one signature.
//!
//! A run is signed together with the end of a fresh chain, its *anchor*. Each later frame with the
//! same input reveals one more *link*. Only the signer knows a link before revealing it, so a link
//! is as binding as a signature, and anyone can check it or pass it on.

use crate::{Bytes, Frame, Seat};

/// The most frames that one chain stands for. After that the input is signed again.
pub const CHAIN: u8 = 64;

/// `docs/short-tags.md` works out what it takes to forge one. An anchor of zeros is no chain's.
pub type ChainLink = Bytes<12>;

/// The link of the frame before `frame`. The seat and frame go into the hash so that a guess at
/// one link is no guess at any other.
fn previous(seat: Seat, frame: Frame, link: ChainLink) -> ChainLink {
    let mut bytes = [seat.into(); 17];
    bytes[..12].copy_from_slice(&link.0);
    bytes[12..16].copy_from_slice(&frame.0.to_le_bytes());
    ChainLink::of(&bytes)
}

/// The link that `link`, of `frame`, leads back to in `frames` steps.
pub fn walk_back(seat: Seat, frame: Frame, link: ChainLink, frames: u8) -> ChainLink {
    (0..i32::from(frames)).fold(link, |link, back| previous(seat, frame - back, link))
}

/// The signer's end of a chain: every link, revealed or not.
#[derive(Clone)]
pub struct Chain {
    anchored: Frame,
    /// From the last frame back to the anchor.
    links: Vec<ChainLink>,
}

impl Chain {
    /// The chain for the frames after `anchored`. `secret` must be unguessable, and used only once.
    pub fn new(seat: Seat, anchored: Frame, secret: ChainLink) -> Chain {
        let mut links = vec![secret];
        for ahead in (1..=CHAIN).rev() {
            links.push(previous(seat, anchored + i32::from(ahead), links[links.len() - 1]));
        }
        Chain { anchored, links }
    }

    pub fn anchor(&self) -> ChainLink {
        self.links[usize::from(CHAIN)]
    }

    pub fn link(&self, frame: Frame) -> Option<ChainLink> {
        self.links.iter().rev().nth(usize::try_from(frame - self.anchored).ok()?).copied()
    }
}
