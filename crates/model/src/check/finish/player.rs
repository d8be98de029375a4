//! What has become of the player of a seat that has been out, and when the voters learn of it.

use fastrand::Rng;
use skidline_sync::{PerSeat, Seat};

use super::{DELTA, EARLIER, RULES, SLACK, Voter, countersign, within};
use crate::check::code::keeps;
use crate::check::sample::{chance, pick};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// It is timely again within its window, and its game runs within another.
    IsBack,
    /// It is never heard again.
    Died,
    /// Its node is heard again, and its game never runs.
    Hung,
    /// Its node and its game are back, and its player has left.
    Quit,
    /// It is silent after a long standstill.
    GaveUp,
    /// It shows its countersignature to whom it likes, when it likes, and says most of the time that it is deaf.
    Lies,
}

#[derive(Clone, Copy, Debug)]
pub struct Player {
    pub fate: Fate,
    /// The beats in which it fell silent, and in which it is there again.
    away: (i32, i32),
    /// For how long after that its game is in a hitch.
    hitch: i32,
    /// How much longer its first datagram takes to each voter than its last did.
    transit: PerSeat<i32>,
}

impl Player {
    pub fn draw(rng: &mut Rng) -> Player {
        use Fate::*;
        let fate = pick(
            rng,
            &[IsBack, IsBack, IsBack, Died, Died, Hung, Hung, Quit, Quit, Lies, Lies, GaveUp],
        );
        let since = -within(rng, RULES.window);
        let until = if matches!(fate, Died | GaveUp) {
            i32::MAX / 2
        } else {
            since + within(rng, RULES.window)
        };
        Player {
            fate,
            away: (since, until),
            hitch: within(rng, RULES.window),
            transit: PerSeat::from_fn(|_| within(rng, 12)),
        }
    }

    pub fn missed_for(self, by: Seat, beat: i32) -> i32 {
        if beat < self.away.1 + self.transit[by] { beat - self.away.0 } else { 0 }
    }

    pub fn is_unreached(self, by: Seat, beat: i32) -> bool {
        self.missed_for(by, beat) > 0 || self.fate == Fate::Lies && beat % 10 > 0
    }

    /// The beat by which it must have its place, or have lost it.
    pub fn is_settled_by(self) -> i32 {
        match self.fate {
            Fate::IsBack => self.away.1.max(0) + self.hitch + 2 * DELTA,
            Fate::Died => self.away.0 + RULES.window + 12 + 1,
            Fate::Lies => DELTA + 2 * RULES.window + SLACK,
            Fate::GaveUp => DELTA + RULES.window + SLACK,
            Fate::Hung | Fate::Quit => DELTA.max(self.away.1 + 12) + RULES.window + SLACK,
        }
    }

    pub fn countersign(self, seat: Seat, voters: &mut [Voter], rng: &mut Rng) {
        // Its game may have run, with its player there, at the checkpoint before.
        if rng.bool() {
            let earlier = countersign(EARLIER);
            voters.iter_mut().for_each(|it| it.checkpoints.handle_countersign(seat, earlier));
        }
        let signed = self.away.1.max(0) + self.hitch + within(rng, DELTA);
        let signed = match self.fate {
            Fate::IsBack => signed,
            Fate::Hung if !keeps("a_hung_game_countersigns") => signed,
            Fate::Quit if !keeps("a_quitter_countersigns") => signed,
            Fate::Lies if chance(rng, 80) => rng.i32(0..=self.is_settled_by()),
            _ => return,
        };
        // The first voter to have it passes it on.
        let first = rng.usize(..voters.len());
        for (index, voter) in voters.iter_mut().enumerate() {
            let is_first = self.fate == Fate::Lies && index == first;
            let comes = signed + if is_first { 0 } else { within(rng, DELTA) };
            voter.signed_at[seat] = Some(comes.max(voter.certified_at));
        }
    }
}
