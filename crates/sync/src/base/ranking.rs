//! What a game's ranking must be.

use crate::{Seat, Seats};

/// A ranking, or standings, that no race can have: a bug in the game. A peer signs nothing of it.
///
/// Each says which of the two it was, and the number of the seat.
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
