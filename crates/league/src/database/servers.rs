//! Whether the database may have gone back under this copy. Another server shows that, or a start of this one, tables that are made anew,
//! or a note of uptime that has gone. And when it last failed a player.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

use serde_json::Value;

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

    /// Work that players had asked for has failed.
    pub fn handle_failure(&self) {
        self.lock().failed = Some(Instant::now());
    }

    /// The last time at which a paper may have been refused or lost.
    pub fn last_trouble(&self) -> Option<Instant> {
        let seen = self.lock();
        seen.changed.max(seen.failed)
    }

    fn lock(&self) -> MutexGuard<'_, Seen> {
        self.0.lock().expect("nothing panics while it is held")
    }
}
