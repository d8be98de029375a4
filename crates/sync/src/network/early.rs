//! What has come over one link ahead of its turn: claims beyond a gap in their stream, and rulings beyond the next.
//!
//! They wait here, so that a loss or an overtaking wastes nothing that came behind it, and a gap does not grow
//! while it is being closed. None is checked before its turn, and a liar can fill no link's store but its own.

use std::collections::BTreeMap;

use crate::protocol::log::Entry;
use crate::protocol::packet::Part;
use crate::protocol::ruling::Height;
use crate::protocol::run::{Claim, MIN_RUN};
use crate::protocol::streams::Streams;
use crate::tuning::LONG_REPLAY;

/// The longest backlog of one stream, in its shortest claims. Beyond these, those whose turn is furthest off go.
const MOST_CLAIMS: usize = (LONG_REPLAY / MIN_RUN) as usize;
const MOST_ENTRIES: usize = 32;

#[derive(Default)]
pub struct Early {
    /// In the order of their last frames.
    claims: Vec<Claim>,
    entries: BTreeMap<Height, Box<Entry>>,
}

impl Early {
    /// Keeps `claim` if it comes after a gap in one of the `streams`.
    pub fn handle_claim(&mut self, claim: Claim, streams: &Streams) {
        if !is_early(&claim, streams) {
            return;
        }
        let at = self.claims.partition_point(|it| it.last() <= claim.last());
        let mut before = (0..at).rev().filter(|&it| self.claims[it].seat() == claim.seat());
        let (previous, earlier) = (before.next(), before.next());
        let covers = |it: &Claim| it.last() == claim.last() && it.first() <= claim.first();
        if previous.is_some_and(|it| covers(&self.claims[it])) {
            return;
        }
        // A moving stick has a claim for every frame, of which one in a run's length is needed.
        let spare = previous.zip(earlier).filter(|&(previous, earlier)| {
            let (previous, earlier) = (&self.claims[previous], &self.claims[earlier]);
            earlier.first() <= previous.first() && claim.first() <= earlier.last() + 1
        });
        self.claims.insert(at, claim);
        if let Some((previous, _)) = spare {
            self.claims.remove(previous);
        }
        self.claims.truncate(MOST_CLAIMS);
    }

    pub fn handle_entry(&mut self, entry: Entry) {
        self.entries.insert(entry.body.height, entry.into());
        if self.entries.len() > MOST_ENTRIES {
            self.entries.pop_last();
        }
    }

    /// Gives up a part whose turn has come, or passed, with these `streams` and a log of this `height`.
    pub fn poll_part(&mut self, streams: &Streams, height: Height) -> Option<Part> {
        while let Some(first) = self.entries.first_entry().filter(|it| *it.key() <= height) {
            let (its, entry) = first.remove_entry();
            if its == height {
                return Some(Part::Ruled(entry));
            }
        }
        let at = self.claims.iter().position(|it| !is_early(it, streams))?;
        Some(Part::Inputs(self.claims.remove(at)))
    }
}

fn is_early(claim: &Claim, streams: &Streams) -> bool {
    claim.term() == streams.followed_term(claim.seat())
        && streams.followed(claim.seat()).is_some_and(|it| claim.first() > it.held() + 1)
}
