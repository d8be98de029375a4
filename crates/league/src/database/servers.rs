//! Whether PostgreSQL may have gone back under this copy. That takes another server, a start of this one, or tables that are made anew.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

use serde_json::Value;

/// What the newest connection has reached, and when that last changed.
#[derive(Clone, Default)]
pub struct Servers(Arc<Mutex<(Vec<Value>, Option<Instant>)>>);

impl Servers {
    /// Before anything else is read from that server.
    pub fn meet(&self, server: Vec<Value>) {
        let (last, changed) = &mut *self.lock();
        if !last.is_empty() && *last != server {
            *changed = Some(Instant::now());
        }
        *last = server;
    }

    pub fn last_changed(&self) -> Option<Instant> {
        self.lock().1
    }

    fn lock(&self) -> MutexGuard<'_, (Vec<Value>, Option<Instant>)> {
        self.0.lock().expect("nothing panics while it is held")
    }
}
