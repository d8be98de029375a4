//! Two results of one race, and the keys that provably signed for both.
//!
//! A restarted process has forgotten what its last life signed, so an honest key can be on both
//! sides. Only two signatures by one life prove a lie.

use super::{InvalidResult, RaceResult};
use crate::{Roster, Seat, Seats};

/// Who lied, when two valid results differ. It may be nobody that can be proved to have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Conflict {
    /// One life of each precommitted two rulings in one round, where the two logs part.
    pub voted_twice: Seats,
    /// One life of each signed both statements.
    pub endorsed_twice: Seats,
}

impl RaceResult {
    /// Verifies both results, and gives `None` if they say the same.
    pub fn conflict(
        &self,
        other: &Self,
        roster: &Roster,
    ) -> Result<Option<Conflict>, InvalidResult> {
        let (ours, theirs) = (self.verify(roster)?, other.verify(roster)?);
        // An honest process endorses once, and only a statement that names its own life.
        let is_one_life = |seat: Seat| ours.lives[seat.index()] == theirs.lives[seat.index()];
        let endorsed_twice = (self.signers() & other.signers()).filter(is_one_life);

        // The rulings before a vote admit one life for each seat, and before the start only the roster can.
        let mut entries = self.log.iter().zip(&other.log);
        let fork = entries.find(|(a, b)| a.body.ballot != b.body.ballot);
        let fork = fork.filter(|(a, b)| a.body.round == b.body.round);
        let voted_twice = fork.map_or(Seats::NONE, |(a, b)| {
            let is_one_life = |seat| a.body.height > 0 || roster.first_life(seat).is_some();
            (a.signers() & b.signers()).filter(is_one_life)
        });
        Ok((ours != theirs).then_some(Conflict { voted_twice, endorsed_twice }))
    }
}

#[cfg(test)]
mod tests;
