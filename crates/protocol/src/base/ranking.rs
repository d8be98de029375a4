//! What a game's ranking must be, and what else a game can have its result say.

use serde::{Deserialize, Serialize};

use crate::{MAX_RACERS, Racer, Seat, Seats};

/// What a game adds to its ranking. A quorum signs it as part of the result.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Details {
    /// Each of these seats has drawn with the one just before it in the ranking.
    pub tied: Seats,
    /// The team of each seat, in seat order, or none at all. They are those of the starting state, and must never change.
    pub teams: Vec<u8>,
    /// Anything of the game's own, such as lap times.
    pub payload: Vec<u8>,
}

impl Details {
    /// The most bytes in a payload. With every signature, a result's ruling must still be short enough to send.
    pub const MAX_PAYLOAD: usize = 256;

    /// Finds the first mistake in the details of a race with this ranking.
    pub fn check(&self, ranking: &[Seat]) -> Result<(), BadRanking> {
        let followers: Seats = ranking.iter().skip(1).copied().collect();
        if let Some(seat) = (self.tied - followers).iter().next() {
            Err(BadRanking::TiedWithNobody(seat.into()))
        } else if self.payload.len() > Self::MAX_PAYLOAD {
            Err(BadRanking::Payload(self.payload.len()))
        } else {
            self.check_teams(ranking.len())
        }
    }

    /// The same for the teams alone, in a race of so many `seats`.
    pub fn check_teams(&self, seats: usize) -> Result<(), BadRanking> {
        let count = self.teams.len();
        if [0, seats].contains(&count) { Ok(()) } else { Err(BadRanking::Teams(count)) }
    }

    /// The place of each seat, in seat order and from 1. Those who drew share one, as in 1, 1, 3.
    pub(crate) fn places(&self, ranking: &[Seat]) -> Vec<u8> {
        let place = |seat| {
            let at = ranking.iter().position(|&it| it == seat)?;
            ranking[..=at].iter().rposition(|&it| !self.tied.contains(it)).map(|it| (it + 1) as u8)
        };
        Seats::ALL.iter().filter_map(place).collect()
    }
}

/// A ranking, standings, details or order that no race can have: a bug in the game. A peer signs nothing of it.
///
/// The first three say which of the two it was, and the number of the seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadRanking {
    /// A seat of the race is missing.
    #[error("seat {1} is missing from the game's {0}, which must have every seat once")]
    Omitted(&'static str, u8),
    /// A seat is there twice.
    #[error("seat {1} is repeated in the game's {0}, which must have every seat once")]
    Repeated(&'static str, u8),
    /// The race has no such seat.
    #[error("seat {1} is not in this race, but is in the game's {0}")]
    Outsider(&'static str, u8),
    /// This seat is [tied](Details::tied), but is the winner or not in the race.
    #[error("seat {0} is tied in the game's details, but no seat is ranked before it")]
    TiedWithNobody(u8),
    /// This many seats have a [team](Details::teams).
    #[error("the game's details give a team to {0} seats, and must give one to all or none")]
    Teams(usize),
    /// The [teams](Details::teams) at the finish are not those of the starting state.
    #[error("the game's details have other teams at the finish than in its starting state")]
    TeamsChanged,
    /// The [payload](Details::payload) has this many bytes.
    #[error("the game's payload has {0} bytes, and may have {max}", max = Details::MAX_PAYLOAD)]
    Payload(usize),
    /// The [order](crate::Game::order) has this many racers.
    #[error("the game's order has {0} racers, and may have {MAX_RACERS}")]
    TooManyRacers(usize),
    /// The order has a racer whose seat is not in the race, or whose number is out of range.
    #[error("{0} is in the game's order, and this race can have no such racer")]
    NoSuchRacer(Racer),
    /// A racer is in the order twice.
    #[error("{0} is repeated in the game's order")]
    RepeatedRacer(Racer),
    /// The seats of the order are not the ranking.
    #[error("the game's order must have every seat, in the order of its ranking")]
    OrderAgainstRanking,
    /// The order has more guests and bots at the finish than in the starting state.
    #[error("the game's order has more guests and bots at the finish than in its starting state")]
    NewRacers,
}

impl BadRanking {
    /// Finds the first mistake in the `what` of a race among `seats`.
    pub fn check<S: Copy + Into<u8>>(
        what: &'static str,
        ranked: &[S],
        seats: Seats,
    ) -> Result<(), Self> {
        let mut left = seats;
        for number in ranked.iter().map(|&it| it.into()) {
            match Seat::new(number.into()).filter(|&seat| seats.contains(seat)) {
                Some(seat) if left.contains(seat) => left.remove(seat),
                Some(_) => return Err(BadRanking::Repeated(what, number)),
                None => return Err(BadRanking::Outsider(what, number)),
            }
        }
        left.iter().next().map_or(Ok(()), |seat| Err(BadRanking::Omitted(what, seat.into())))
    }
}
