//! Whether the database may have gone back under this copy. Another server shows that, or a start of this one, tables that are made anew,
//! or a note of uptime that has gone. And when it last failed a player.

use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

use serde_json::Value;

use crate::refusal::Refusal;

/// They are a second or more apart. So they outlast any other copy's round of hearings that began before the first.
const REVIEWS: u32 = 12;

#[derive(Clone, Default)]
pub struct Servers(Arc<Mutex<Seen>>);

#[derive(Default)]
struct Seen {
    /// What the newest connection has reached.
    server: Vec<Value>,
    /// The last note of uptime that was read or written.
    up_at: i64,
    changed: Option<Instant>,
    failed: Option<Instant>,
    failed_check: Option<Instant>,
    /// From the first of the latest run of failures that turned players away to its last.
    refused: Option<Range<Instant>>,
    /// How often the hearings that ended in that run are yet to be looked for. The run lasts until then.
    reviews: u32,
}

impl Servers {
    /// Before anything else is read from that server.
    pub fn meet(&self, server: Vec<Value>) {
        let Seen { server: last, changed, .. } = &mut *self.lock();
        if !last.is_empty() && *last != server {
            *changed = Some(Instant::now());
        }
        *last = server;
    }

    pub fn up_at(&self) -> i64 {
        self.lock().up_at
    }

    /// The database has the note `up_at`, and was known to have `before` when it was asked.
    pub fn handle_note(&self, before: i64, up_at: i64) {
        let mut seen = self.lock();
        if up_at < before {
            seen.changed = Some(Instant::now());
        }
        seen.up_at = up_at;
    }

    pub fn last_changed(&self) -> Option<Instant> {
        self.lock().changed
    }

    /// A batch has failed. If players had asked for it, it says when it `began`.
    pub fn handle_failure(&self, began: Option<Instant>) {
        let (mut seen, now) = (self.lock(), Instant::now());
        seen.failed = Some(now);
        if let Some(began) = began {
            let run = seen.refused.as_ref().filter(|_| seen.reviews > 0);
            let first = run.map_or(began, |it| it.start.min(began));
            (seen.refused, seen.reviews) = (Some(first..now), REVIEWS);
        }
    }

    /// The answer for a player whom this copy has no room for. It may have brought a paper, so that is an outage too.
    pub fn turn_away(&self) -> Refusal {
        self.handle_failure(Some(Instant::now()));
        Refusal::Unavailable
    }

    /// That batch was for `/health`.
    pub fn handle_failed_check(&self) {
        self.lock().failed_check = Some(Instant::now());
    }

    pub fn last_failed_check(&self) -> Option<Instant> {
        self.lock().failed_check
    }

    /// A time in which this copy turned players away, and other copies may not have known.
    pub fn to_review(&self) -> Option<Range<Instant>> {
        let seen = self.lock();
        seen.refused.clone().filter(|_| seen.reviews > 0)
    }

    /// It counts unless a batch has failed since it `began`, which may have been its own.
    pub fn handle_review(&self, failed: Range<Instant>, began: Instant) {
        let mut seen = self.lock();
        seen.reviews -= u32::from(seen.refused == Some(failed) && seen.failed < Some(began));
    }

    /// The last time at which a paper may have been refused or lost.
    pub fn last_outage(&self) -> Option<Instant> {
        let seen = self.lock();
        seen.changed.max(seen.refused.as_ref().map(|it| it.end))
    }

    /// That, or any later failure.
    pub fn last_trouble(&self) -> Option<Instant> {
        let seen = self.lock();
        seen.changed.max(seen.failed)
    }

    fn lock(&self) -> MutexGuard<'_, Seen> {
        self.0.lock().expect("nothing panics while it is held")
    }
}

#[cfg(test)]
mod tests;
