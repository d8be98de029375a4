//! Knocks and farewells: what a process that isn't racing says for itself.

use serde::{Deserialize, Serialize};

use crate::signing::Signable;
use crate::{Frame, Hash, Life, PerSeat, Seat};

/// "This life is here, and would like to race." Repeated before the start and while suspended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Knock {
    pub life: Life,
    /// Counts up within a life, so that an old knock can't be passed off as a new one.
    pub attempt: u32,
    /// The term it asks for: the number that the seat has had.
    pub term: u16,
    /// The hash of its settings and starting state.
    pub setup: Hash,
    /// Once it has caught up: the frame from which it offers inputs.
    pub from: Option<Frame>,
}

impl Signable for Knock {
    const KIND: u8 = 5;
    fn follows_start(&self) -> bool {
        false
    }
}

/// "I am leaving, and have signed every input before this frame."
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Farewell {
    pub frame: Frame,
}

impl Signable for Farewell {
    const KIND: u8 = 6;
}

/// The latest knock of each seat's last few lives. Lives have no order, so the last to knock leads.
#[derive(Debug, Default)]
pub struct Door {
    knocks: PerSeat<Vec<Knock>>,
}

impl Door {
    const LIVES_KEPT: usize = 6;
    const FICKLE: usize = 3;

    pub fn is_news(&self, seat: Seat, knock: &Knock) -> bool {
        self.knocks[seat].iter().all(|old| old.life != knock.life || old.attempt < knock.attempt)
    }

    pub fn record(&mut self, seat: Seat, knock: Knock) {
        let knocks = &mut self.knocks[seat];
        knocks.retain(|old| old.life != knock.life);
        if knocks.len() == Self::LIVES_KEPT {
            knocks.remove(0);
        }
        knocks.push(knock);
    }

    pub fn latest(&self, seat: Seat) -> Option<&Knock> {
        self.knocks[seat].last()
    }

    /// Whether the seat has asked for `term` with so many lives that voters can't be expected to
    /// have seen the same one last. Any life will do for it then: a wrong one costs it one dropout.
    pub fn is_fickle(&self, seat: Seat, term: usize) -> bool {
        let lives = self.knocks[seat].iter().filter(|knock| usize::from(knock.term) == term);
        lives.count() >= Self::FICKLE
    }

    pub fn has_knocked(&self, seat: Seat, life: Life) -> bool {
        self.knocks[seat].iter().any(|knock| knock.life == life)
    }
}
