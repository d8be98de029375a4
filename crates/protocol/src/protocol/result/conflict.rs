//! Two results of one race, and the keys that provably signed for both.
//!
//! A restarted process has forgotten what its last life signed, so an honest key can be on both
//! sides. Only two signatures by one life prove a lie.

use super::{InvalidResult, RaceResult};
use crate::{Life, Roster, Seat, Seats};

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
        let both = self.signed_both(other, [&ours.lives, &theirs.lives], roster);
        Ok((self.statement != other.statement).then_some(both))
    }

    /// The same for two that are known to verify and to differ, whose statements name these lives.
    #[doc(hidden)]
    pub fn signed_both(
        &self,
        other: &Self,
        [ours, theirs]: [&[Option<Life>]; 2],
        roster: &Roster,
    ) -> Conflict {
        // An honest process endorses once, and only a statement that names its own life.
        let is_one_life = |seat: Seat| ours.get(seat.index()) == theirs.get(seat.index());
        let endorsed_twice = (self.signers() & other.signers()).filter(is_one_life);

        // The rulings before a vote admit one life for each seat, and before the start only the roster can.
        let voted_twice = self.fork(other).map_or(Seats::NONE, |(height, signers)| {
            signers.filter(|seat| height > 0 || roster.first_life(seat).is_some())
        });
        Conflict { voted_twice, endorsed_twice }
    }

    /// Where the two logs part, if that is within one round: the height, and who signed on both sides.
    fn fork(&self, other: &Self) -> Option<(u32, Seats)> {
        if self.protocol() != other.protocol() {
            return None;
        }
        if let (Some(ours), Some(theirs)) = (&self.old, &other.old) {
            let fork = skidline_frozen::log::fork(&ours.log, &theirs.log);
            return fork.map(|it| (it.0, it.1.into()));
        }
        let (a, b) =
            self.log.iter().zip(&other.log).find(|(a, b)| a.body.ballot != b.body.ballot)?;
        (a.body.round == b.body.round).then(|| (a.body.height, a.signers() & b.signers()))
    }
}

#[cfg(test)]
mod tests;
