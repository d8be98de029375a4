//! A pool of connections that comes back from any hang.
//!
//! As a connection is given back, sqlx pings it with no limit. If the database hangs just then and later forgets the
//! connection, its place in the pool is gone for good. So a pool that has long had none to give is replaced.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use sqlx::AnyPool;
use sqlx::any::AnyConnectOptions;

/// Longer than any work may keep a connection.
const STUCK: Duration = Duration::from_secs(15);

/// With the time since which it has given no connection.
#[derive(Clone)]
pub struct Pool(Arc<Mutex<(AnyPool, Option<Instant>)>>);

impl Pool {
    pub fn new(pool: AnyPool) -> Pool {
        Pool(Arc::new(Mutex::new((pool, None))))
    }

    /// `take` takes a connection.
    pub async fn lend<T, F: Future<Output = sqlx::Result<T>>>(
        &self,
        take: impl FnOnce(AnyPool) -> F,
    ) -> sqlx::Result<T> {
        let current = self.lock().0.clone();
        let taken = take(current).await;
        let (pool, dry_since) = &mut *self.lock();
        if !matches!(taken, Err(sqlx::Error::PoolTimedOut)) {
            *dry_since = None;
        } else if dry_since.get_or_insert_with(Instant::now).elapsed() > STUCK {
            let fresh = pool.options().clone().connect_lazy_with((*pool.connect_options()).clone());
            (*pool, *dry_since) = (fresh, None);
        }
        taken
    }

    /// It keeps no connection to the last server, which may have gone silent.
    pub fn move_to(&self, server: &AnyConnectOptions) {
        let (pool, dry_since) = &mut *self.lock();
        (*pool, *dry_since) = (pool.options().clone().connect_lazy_with(server.clone()), None);
    }

    fn lock(&self) -> MutexGuard<'_, (AnyPool, Option<Instant>)> {
        self.0.lock().expect("nothing panics while it is held")
    }
}

#[cfg(test)]
mod tests;
