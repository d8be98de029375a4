//! First lives. The library keeps those that it drew, so that a game has no way to use one twice.

use std::collections::BTreeSet;
use std::ffi::c_char;
use std::sync::{Mutex, MutexGuard, PoisonError};

use skidline_net::fresh_life;
use skidline_sync as sync;

use crate::boundary::{Code, c_string, fill};

/// A life as a roster has it: 16 hex digits, and a zero.
#[repr(C)]
pub struct Life {
    pub hex: [c_char; 17],
}

fn unused() -> MutexGuard<'static, BTreeSet<sync::Life>> {
    static UNUSED: Mutex<BTreeSet<sync::Life>> = Mutex::new(BTreeSet::new());
    UNUSED.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Draws a life for the next race, to announce with the public key before the roster is made.
///
/// A roster with "first_lives": ["HEX", ...] can be started only once, and only by the processes
/// that drew them. This process's first join uses the life. Any other join can only rejoin.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn skidline_draw_life(out: *mut Life) -> Code {
    let draw = || {
        let life = fresh_life();
        unused().insert(life);
        Ok(Life { hex: c_string(life) })
    };
    unsafe { fill(out, draw) }
}

/// Joins with the life that the roster names, if it is this process's and unused, or else a new one.
pub fn with_life<T, E>(
    named: Option<sync::Life>,
    join: impl FnOnce(sync::Life) -> Result<T, E>,
) -> Result<T, E> {
    let first = named.and_then(|life| unused().take(&life));
    // A join that fails has sent nothing.
    join(first.unwrap_or_else(fresh_life)).inspect_err(|_| unused().extend(first))
}

#[cfg(test)]
mod tests;
