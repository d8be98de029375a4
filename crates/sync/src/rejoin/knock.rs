//! Knocks: how a process asks for a term of its own, and how soon the others grant it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::inputs::mark::Term;
use crate::signing::{Signable, Signed};
use crate::{Hash, Life, PerSeat, Seat, Time};

/// "This life is here, and would like this term."
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Knock {
    pub life: Life,
    /// The number of terms that the seat has had, so that an old knock is of no use later.
    pub term: Term,
    /// The hash of its settings and starting state.
    pub setup: Hash,
}

impl Signable for Knock {
    const KIND: u8 = 5;
    fn follows_start(&self) -> bool {
        false
    }
}

/// Each seat's knocks for its next term.
#[derive(Debug, Default)]
pub struct Door {
    /// Of its first few lives to knock, oldest first.
    knocks: PerSeat<Vec<Signed<Knock>>>,
    /// When it may next be admitted. Every admission is an entry that all must keep and check.
    opens: PerSeat<Time>,
}

impl Door {
    /// With this many lives, voters can't be expected to have seen the same ones.
    const FICKLE: usize = 3;
    /// A seat gets this many terms at once. Then it waits, twice as long each time, up to the longest.
    const FREE_TERMS: u8 = 5;
    const FIRST_WAIT: Duration = Duration::from_millis(500);
    const LONGEST_WAIT: Duration = Duration::from_secs(16);

    pub fn is_news(&self, seat: Seat, knock: &Knock) -> bool {
        !self.has_knocked(seat, knock.life) && !self.is_fickle(seat)
    }

    /// Takes in a checked knock for the seat's next term.
    pub fn handle_knock(&mut self, knock: Signed<Knock>) {
        self.knocks[knock.seat].push(knock);
    }

    /// The seat has been given `term`.
    pub fn handle_admission(&mut self, seat: Seat, term: Term, now: Time) {
        self.knocks[seat].clear();
        if let Some(over) = term.checked_sub(Self::FREE_TERMS) {
            self.opens[seat] =
                now + (Self::FIRST_WAIT * (1 << over.min(8))).min(Self::LONGEST_WAIT);
        }
    }

    pub fn latest(&self, seat: Seat) -> Option<&Signed<Knock>> {
        self.knocks[seat].last()
    }

    pub fn is_open(&self, seat: Seat, now: Time) -> bool {
        now >= self.opens[seat]
    }

    /// Whether any life will do for the seat at the start. A wrong one costs it one dropout.
    pub fn is_fickle(&self, seat: Seat) -> bool {
        self.knocks[seat].len() >= Self::FICKLE
    }

    pub fn has_knocked(&self, seat: Seat, life: Life) -> bool {
        self.knocks[seat].iter().any(|knock| knock.body.life == life)
    }
}
