//! Rulings: the short, agreed log of who is in the race and from which frame.
//!
//! A [`court::Court`] decides the next entry of the [`log::Log`], and the [`lineup::Lineup`] is
//! what the entries so far add up to.

pub mod agreement;
pub mod court;
pub mod hearing;
pub mod lateness;
pub mod lineup;
pub mod log;
pub mod seals;

use serde::{Deserialize, Serialize};

use crate::{Frame, Hash, Life, Outcome, PerSeat, Seat, Why};

/// The number of rulings before the one in question. The start has height 0.
pub type Height = u32;

/// For each seat being suspended, the last frame in which its input counts.
pub type Cuts = PerSeat<Option<Frame>>;

/// One entry of the log.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ruling {
    /// Admits one life for each seat that showed up. `setup` covers the settings and starting state.
    Start {
        lives: PerSeat<Option<Life>>,
        setup: Hash,
    },
    Suspend {
        cuts: Cuts,
    },
    /// Changes nothing, but like every ruling frees those who sealed or promised.
    Release,
    Readmit {
        seat: Seat,
        life: Life,
        frame: Frame,
    },
    Remove {
        seat: Seat,
        frame: Frame,
        why: Why,
    },
    /// The last ruling.
    End(Outcome),
}

/// The votes needed among `members` seats.
///
/// Down to four seats, two quorums share two peers, so that one liar can't make both.
pub fn quorum(members: usize) -> usize {
    if members < 4 { members / 2 + 1 } else { (members + 3) / 2 }
}

/// The votes needed for the start. A process that restarts before it may vote twice without
/// knowing, so two of these share one more peer.
pub fn start_quorum(seats: usize) -> usize {
    (seats / 2 + 2).min(seats)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quorums_are_those_of_the_protocol() {
        assert_eq!([8, 7, 6, 5, 4, 3, 2, 1].map(quorum), [5, 5, 4, 4, 3, 2, 2, 1]);
        assert_eq!([8, 7, 6, 5, 4, 3, 2].map(start_quorum), [6, 5, 5, 4, 4, 3, 2]);
    }
}
