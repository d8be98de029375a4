//! First lives. The library keeps those that it drew, so that a game has no way to use one twice.

use std::collections::BTreeSet;
use std::process;
use std::sync::{Mutex, MutexGuard, PoisonError};

use skidline_sync::{Life, PublicKey, Roster};

use crate::fresh_life;

/// Each with the process that drew it, since every `fork` makes a copy of this.
fn unused() -> MutexGuard<'static, BTreeSet<(u32, Life)>> {
    static UNUSED: Mutex<BTreeSet<(u32, Life)>> = Mutex::new(BTreeSet::new());
    UNUSED.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Draws a life for the next race, to announce with the public key to whoever makes the [`Roster`].
///
/// This process's first [`join`](crate::Player::join) of that race uses it, and may start the race.
/// Any other join can only rejoin, since the life is known for this process's own only in its memory.
/// So can a child that it forks.
pub fn draw_first_life() -> Life {
    let life = fresh_life();
    unused().insert((process::id(), life));
    life
}

/// Calls `join` with the life that `roster` names for `key`, if [`draw_first_life`] drew it in this
/// process and it is unused, or else with a fresh one. If `join` fails, it must have sent nothing.
pub fn with_own_life<T, E>(
    roster: &Roster,
    key: &PublicKey,
    join: impl FnOnce(Life) -> Result<T, E>,
) -> Result<T, E> {
    let named = roster.seat_of(key).and_then(|seat| roster.first_life(seat));
    let first = named.and_then(|life| unused().take(&(process::id(), life)));
    join(first.map_or_else(fresh_life, |it| it.1)).inspect_err(|_| unused().extend(first))
}

/// For a life that the game has put in a `Setup` itself.
pub(crate) fn spend(life: Life) {
    unused().remove(&(process::id(), life));
}

#[cfg(test)]
mod tests;
