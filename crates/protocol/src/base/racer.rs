//! Those who get a place in a race: its seats, and any guests and bots that the game has.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{BadRanking, Seat};

/// The most racers in a race, its seats among them.
pub const MAX_RACERS: usize = 48;

/// The most players who share a seat's machine and input, beside its own.
pub const MAX_GUESTS: u8 = 2;

/// One who gets a place. Only a seat signs, votes, and is rated.
///
/// In files and in C it is one number: the seat's, that and 20 for each step of a guest's number, or 100 and a bot's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(into = "u8", try_from = "u8")]
pub enum Racer {
    /// The seat's own player.
    Seat(Seat),
    /// Guest 1 or 2 of this seat, whose controls are some bits of its input. It shares that seat's fate.
    Guest(Seat, u8),
    /// One that the game drives, by any number below [`MAX_RACERS`].
    Bot(u8),
}

const GUEST_STEP: u8 = 20;
const FIRST_BOT: u8 = 100;

impl Racer {
    /// The seat that it is, or is a guest of.
    pub fn seat(self) -> Option<Seat> {
        match self {
            Racer::Seat(seat) | Racer::Guest(seat, _) => Some(seat),
            Racer::Bot(_) => None,
        }
    }

    /// The seat that it is. The seats of an [order](crate::Game::order) are its ranking.
    pub fn as_seat(self) -> Option<Seat> {
        if let Racer::Seat(seat) = self { Some(seat) } else { None }
    }

    fn exists(self) -> bool {
        match self {
            Racer::Seat(_) => true,
            Racer::Guest(_, number) => (1..=MAX_GUESTS).contains(&number),
            Racer::Bot(number) => usize::from(number) < MAX_RACERS,
        }
    }

    /// Finds the first mistake in the `order` of a race with this `ranking`, which began with so many guests and bots. An empty one has none.
    #[doc(hidden)]
    pub fn check(order: &[Racer], ranking: &[Seat], extras: u8) -> Result<(), BadRanking> {
        if order.len() > MAX_RACERS {
            return Err(BadRanking::TooManyRacers(order.len()));
        }
        for (at, &racer) in order.iter().enumerate() {
            if !racer.exists() || racer.seat().is_some_and(|it| !ranking.contains(&it)) {
                return Err(BadRanking::NoSuchRacer(racer));
            } else if order[..at].contains(&racer) {
                return Err(BadRanking::RepeatedRacer(racer));
            }
        }
        let seats = order.iter().filter_map(|it| it.as_seat());
        if !order.is_empty() && !seats.eq(ranking.iter().copied()) {
            Err(BadRanking::OrderAgainstRanking)
        } else if order.len() > ranking.len() + usize::from(extras) {
            Err(BadRanking::NewRacers)
        } else {
            Ok(())
        }
    }
}

/// One that can't exist becomes a number that none has.
impl From<Racer> for u8 {
    fn from(racer: Racer) -> u8 {
        match racer {
            _ if !racer.exists() => u8::MAX,
            Racer::Seat(seat) => seat.into(),
            Racer::Guest(seat, number) => u8::from(seat) + GUEST_STEP * number,
            Racer::Bot(number) => FIRST_BOT + number,
        }
    }
}

impl TryFrom<u8> for Racer {
    type Error = String;

    fn try_from(code: u8) -> Result<Racer, String> {
        let seat = Seat::new((code % GUEST_STEP).into());
        let racer = match code / GUEST_STEP {
            _ if code >= FIRST_BOT => Some(Racer::Bot(code - FIRST_BOT)),
            0 => seat.map(Racer::Seat),
            number => seat.map(|seat| Racer::Guest(seat, number)),
        };
        racer.filter(|it| it.exists()).ok_or_else(|| format!("{code} is no seat, guest or bot"))
    }
}

impl fmt::Display for Racer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Racer::Seat(seat) => write!(f, "seat {seat}"),
            Racer::Guest(seat, number) => write!(f, "guest {number} of seat {seat}"),
            Racer::Bot(number) => write!(f, "bot {number}"),
        }
    }
}
