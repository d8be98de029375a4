//! Reading a request's body. A thin uplink gets the time that it needs, but only a few at once do, since each holds memory.

use std::future::poll_fn;
use std::net::IpAddr;
use std::pin::Pin;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use axum::body::{Body, HttpBody};
use skidline_league_client::time_to_send;
use tokio::time::{Instant, timeout_at};

use crate::refusal::Refusal;

/// Any body may take this long.
const PATIENCE: Duration = Duration::from_secs(10);
/// How many may take longer at once, from one address and from all.
const MOST_SLOW_FROM_ONE: usize = 4;
const MOST_SLOW: usize = 128;

/// A body on its way in.
pub struct Arriving {
    body: Body,
    bytes: Vec<u8>,
    longest: usize,
    due: Instant,
}

impl Arriving {
    pub fn new(body: Body, longest: usize) -> Result<Arriving, Refusal> {
        if body.size_hint().lower() > longest as u64 {
            return Err(Refusal::TooLarge(longest));
        }
        Ok(Arriving { body, bytes: Vec::new(), longest, due: Instant::now() + PATIENCE })
    }

    /// Gives all of it, or else `Slow` after the time that any body has.
    pub async fn promptly(&mut self) -> Result<Vec<u8>, Refusal> {
        self.read(|_| Duration::ZERO).await
    }

    /// Reads on, for as long as it keeps up with the thinnest uplink. Only bytes that have come buy time.
    pub async fn slowly(&mut self, _place: Place<'_>) -> Result<Vec<u8>, Refusal> {
        self.read(time_to_send).await
    }

    async fn read(&mut self, extra_time: fn(usize) -> Duration) -> Result<Vec<u8>, Refusal> {
        loop {
            let due = self.due + extra_time(self.bytes.len());
            let next = poll_fn(|context| Pin::new(&mut self.body).poll_frame(context));
            let Some(frame) = timeout_at(due, next).await.or(Err(Refusal::Slow))? else {
                return Ok(std::mem::take(&mut self.bytes));
            };
            let data = frame.map_err(Refusal::malformed)?.into_data().unwrap_or_default();
            if self.bytes.len() + data.len() > self.longest {
                return Err(Refusal::TooLarge(self.longest));
            }
            self.bytes.extend_from_slice(&data);
        }
    }
}

/// The address of each body that is being read slowly.
#[derive(Default)]
pub struct SlowLane(Mutex<Vec<IpAddr>>);

/// One body's place there, until it is dropped.
pub struct Place<'a>(&'a SlowLane, IpAddr);

impl SlowLane {
    pub fn enter(&self, from: IpAddr) -> Option<Place<'_>> {
        let mut taken = self.taken();
        let its = taken.iter().filter(|&&it| it == from).count();
        (its < MOST_SLOW_FROM_ONE && taken.len() < MOST_SLOW).then(|| {
            taken.push(from);
            Place(self, from)
        })
    }

    fn taken(&self) -> MutexGuard<'_, Vec<IpAddr>> {
        self.0.lock().expect("nothing panics while it is held")
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let mut taken = self.0.taken();
        if let Some(at) = taken.iter().position(|&it| it == self.1) {
            taken.swap_remove(at);
        }
    }
}

#[cfg(test)]
mod tests;
