//! Rulings: the short, agreed log of who votes, who is struck out, and how the race ended.
//!
//! No ruling names a future frame, so no vote holds up the race.

mod tally;

use serde::{Deserialize, Serialize};

use crate::protocol::join_request::JoinRequest;
use crate::protocol::mark::Terms;
use crate::protocol::signing::Signed;
use crate::{
    Change, Details, Frame, Hash, Life, MAX_RACERS, MAX_SEATS, Outcome, PerSeat, Seat, Seats, Why,
};
pub use tally::Tally;

/// The number of rulings before the one in question. The start has height 0.
pub type Height = u32;

/// The most decisions in one record. With every signature it must still fit one part.
pub const MOST_RECORDED: usize = 64;

/// One entry of the log.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ruling {
    /// Admits one life for each seat that showed up. `setup` covers the settings and starting state.
    ///
    /// The [teams](Details::teams) are here, where the last few can't write them.
    Start { lives: PerSeat<Option<Life>>, setup: Hash, teams: Vec<u8> },
    /// Gives the life that asked the seat's next term. It votes from here on, and may be vouched for.
    Admit(Signed<JoinRequest>),
    /// The strike of versions 5 and 6, which kept no frame. No later race has one.
    #[serde(rename = "strike")]
    BareStrike { after: Frame, out: Seats },
    /// Names who goes on after `frame`, at which fewer than a quorum were left active.
    Resume { frame: Frame, terms: Terms },
    /// Copies what the roll has decided up to `frame`. That makes it final, and lets a result prove it.
    ///
    /// `finishers` has each seat that it removes after the line.
    Record { frame: Frame, decisions: Vec<Decision>, finishers: Vec<Finisher> },
    /// The last ruling.
    End(Outcome, Tally),
    /// It ends the turn.
    #[serde(rename = "strike_out")]
    Strike(Strike),
}

impl Ruling {
    /// The strike that it is, in any version.
    pub fn strike(&self) -> Option<Strike> {
        match *self {
            Ruling::BareStrike { after, out } => Some(Strike::bare(after, out)),
            Ruling::Strike(strike) => Some(strike),
            _ => None,
        }
    }

    /// Whether a race of this version of the `protocol` has rulings of its kind.
    pub fn is_of_version(&self, protocol: u32) -> bool {
        match self {
            Ruling::BareStrike { .. } => protocol <= 6,
            Ruling::Strike(_) => protocol > 6,
            Ruling::End(_, tally) => protocol > 6 || tally.order.is_empty(),
            _ => true,
        }
    }

    /// Whether it voids all complaints and halts.
    pub fn ends_turn(&self) -> bool {
        self.strike().is_some() || matches!(self, Ruling::End(..))
    }

    /// The last frame that it leaves as it was, if anyone may have decided others.
    pub fn undoes_after(&self) -> Option<Frame> {
        self.strike().filter(|it| !it.out.is_empty() || it.kept > 0).map(|it| it.halted())
    }

    /// Whether it is longer than any that an honest peer would vote for.
    pub fn is_padded(&self) -> bool {
        match self {
            Ruling::Start { teams, .. } => teams.len() > MAX_SEATS,
            Ruling::Record { decisions, finishers, .. } => {
                decisions.len() > MOST_RECORDED || finishers.len() > MAX_SEATS
            }
            Ruling::End(outcome, Tally { standings, payload, order, .. }) => {
                matches!(outcome, Outcome::Finished { ranking, .. } if ranking.len() > MAX_SEATS)
                    || standings.as_ref().is_some_and(|it| it.ranking.len() > MAX_SEATS)
                    || payload.len() > Details::MAX_PAYLOAD
                    || order.len() > MAX_RACERS
            }
            _ => false,
        }
    }
}

/// Suspends the named seats that are `out`, if any, after a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Strike {
    pub after: Frame,
    pub out: Seats,
    /// The rest have halted so many frames before. In those every input counts.
    pub kept: u8,
    /// None of their halts holds the next cell of this seat.
    pub short: Seat,
}

impl Strike {
    /// One that keeps no frame, and calls the first that it puts out short.
    pub fn bare(after: Frame, out: Seats) -> Strike {
        let short = out.iter().chain(Seats::ALL).next().expect("there are seats");
        Strike { after, out, kept: 0, short }
    }

    /// The last frame that verdicts decide.
    pub fn halted(&self) -> Frame {
        self.after - i32::from(self.kept)
    }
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

/// The place of a seat that is removed after the line. It is ahead of every seat that is not named here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Finisher {
    pub seat: Seat,
    /// Those that were racing when they crossed the line, in an earlier frame.
    pub ahead: Seats,
    /// The rest that crossed it no later. The finish orders those: the game may split a dead heat or call it a
    /// draw, and a kart that crossed while its seat was out can still lose its place.
    pub open: Seats,
}

/// The votes needed among `members` seats.
///
/// Down to four seats, two quorums share two peers, so that one liar can't make both.
pub fn quorum(members: usize) -> usize {
    if members < 4 { members / 2 + 1 } else { (members + 3) / 2 }
}

/// The most of `members` seats that may be liars, untimely or restarting, all together.
pub fn minority(members: usize) -> usize {
    members.saturating_sub(1) / 2
}

#[cfg(test)]
mod tests;
