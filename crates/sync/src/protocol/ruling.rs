//! Rulings: the short, agreed log of who votes, whose streams are cut, and how the race ended.
//!
//! No ruling names a future frame, so no vote holds up the race.

use serde::{Deserialize, Serialize};

use crate::protocol::join_request::JoinRequest;
use crate::protocol::mark::{Term, Terms};
use crate::protocol::signing::Signed;
use crate::{Change, Frame, Hash, Life, MAX_SEATS, Outcome, PerSeat, Seat, Standings, Why};

/// The number of rulings before the one in question. The start has height 0.
pub type Height = u32;

/// The frame of the last dismissal. Complaints and seals name it, and hold only until the next.
pub type Docket = Option<Frame>;

/// One entry of the log.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ruling {
    /// Admits one life for each seat that showed up. `setup` covers the settings and starting state.
    Start { lives: PerSeat<Option<Life>>, setup: Hash },
    /// Gives the life that asked the seat's next term. It votes from here on, and may be vouched for.
    Admit(Signed<JoinRequest>),
    /// Ends condemned streams.
    Cut(Vec<Cut>),
    /// Names who goes on after `frame`, at which fewer than a quorum were left active.
    Resume { frame: Frame, terms: Terms },
    /// Copies what the roll decided in `frame`. That makes it final, and lets a result prove it.
    Record { frame: Frame, decisions: Vec<Decision> },
    /// The last ruling.
    End(Outcome, Tally),
    /// Voids every complaint and seal so far, as the race has gone on to this checkpoint. A liar could
    /// otherwise keep a few honest complaints, and make them a quorum with its own when it liked.
    Dismiss(Frame),
}

impl Ruling {
    /// Whether it is longer than any that an honest peer would vote for.
    pub fn is_padded(&self) -> bool {
        match self {
            Ruling::Cut(cuts) => cuts.len() > 2 * MAX_SEATS,
            Ruling::Record { decisions, .. } => decisions.len() > 3 * MAX_SEATS,
            Ruling::End(outcome, Tally { standings, .. }) => {
                matches!(outcome, Outcome::Finished { ranking, .. } if ranking.len() > MAX_SEATS)
                    || standings.as_ref().is_some_and(|it| it.ranking.len() > MAX_SEATS)
            }
            _ => false,
        }
    }
}

/// The end of a stream. Its inputs after `last` are dropped, and its verdicts there read as "had".
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Cut {
    pub seat: Seat,
    pub term: Term,
    pub last: Frame,
}

/// A change to who is racing, from `frame` on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Decision {
    pub seat: Seat,
    pub change: Change,
    pub frame: Frame,
    pub why: Why,
}

impl Decision {
    /// One that takes effect in the countdown does so from frame 0, as far as the game can tell.
    pub fn new(seat: Seat, change: Change, frame: Frame, why: Why) -> Decision {
        Decision { seat, change, frame: frame.max(Frame(0)), why }
    }
}

/// What a result records beside its outcome.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Tally {
    /// The refreshes that each seat cost a quorum of the others.
    pub charged: PerSeat<u32>,
    /// For a void race, how it stood at its last certified checkpoint.
    pub standings: Option<Standings>,
}

/// The votes needed among `members` seats.
///
/// Down to four seats, two quorums share two peers, so that one liar can't make both.
pub fn quorum(members: usize) -> usize {
    if members < 4 { members / 2 + 1 } else { (members + 3) / 2 }
}

/// The votes needed for the start, unless the roster names first lives. A process that restarts
/// before it may vote twice without knowing, so two of these share one more peer.
pub fn start_quorum(seats: usize) -> usize {
    (seats / 2 + 2).min(seats)
}

#[cfg(test)]
mod tests;
