//! How many wait at this copy, for each kind of race. The matcher counts them, so that no request has to.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};

use skidline_league_client::ICE;

use super::Ticket;

const EVERY_MS: u64 = 500;

/// When it was taken, and the count of each kind.
#[derive(Default)]
pub struct Census(Mutex<(i64, HashMap<Kind<String>, u32>)>);

/// A mode, a build, and whether it races over ICE. No two players who differ in those can meet.
type Kind<T> = (T, T, bool);

fn kind(ticket: &Ticket) -> Kind<&str> {
    (&ticket.mode, &ticket.build.0, ticket.only_via.as_deref() == Some(ICE))
}

fn owned((mode, build, is_over_ice): Kind<&str>) -> Kind<String> {
    (mode.into(), build.into(), is_over_ice)
}

impl Census {
    /// Counts all who are `waiting`, unless that was done lately.
    pub fn take(&self, waiting: &[Arc<Ticket>], now: i64) {
        if self.lock().0.abs_diff(now) < EVERY_MS {
            return;
        }
        let mut counts = HashMap::new();
        waiting.iter().for_each(|it| *counts.entry(kind(it)).or_default() += 1);
        let counts = counts.into_iter().map(|(kind, count)| (owned(kind), count)).collect();
        *self.lock() = (now, counts);
    }

    /// Those of the ticket's kind, which are never fewer than itself.
    pub fn like(&self, ticket: &Ticket) -> u32 {
        let kind = owned(kind(ticket));
        self.lock().1.get(&kind).copied().unwrap_or(1)
    }

    fn lock(&self) -> MutexGuard<'_, (i64, HashMap<Kind<String>, u32>)> {
        self.0.lock().expect("nothing panics while it is held")
    }
}
