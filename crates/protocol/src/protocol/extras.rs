//! How many guests and bots a race may have. The start says, where the last few can't write it.
//!
//! It is in six bits of the start's `setup` that no checkpoint interval needs, so a race with none signs nothing more.

use crate::{Hash, MAX_RACERS, Racer};

const BYTE: usize = 3;
const SHIFT: u32 = 2;

/// Those of an order.
pub fn count(order: &[Racer]) -> u8 {
    order.iter().filter(|it| it.as_seat().is_none()).count().min(MAX_RACERS) as u8
}

pub fn allowed_by(setup: Hash) -> u8 {
    setup.0[BYTE] >> SHIFT
}

/// The same `setup`, allowing so many.
pub fn allowing(mut setup: Hash, extras: u8) -> Hash {
    setup.0[BYTE] = setup.0[BYTE] % (1 << SHIFT) + (extras << SHIFT);
    setup
}
