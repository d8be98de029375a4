//! Tells when a connection's path has died while another lives. In an outage all are silent, and none is given up.

use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

/// The first byte of its datagrams, by RFC 7983. They go by the path in use, and checks by every path.
const DTLS: RangeInclusive<u8> = 20..=63;
/// Whatever comes by another path this soon may have been on its way as an outage began.
const SILENCE: Duration = Duration::from_secs(1);
/// The path in use has this long to follow another out of an outage. Each end checks it once a second.
const GRACE: Duration = Duration::from_millis(1500);
/// How long ICE may take to choose another.
const CHOOSING: Duration = Duration::from_millis(500);
const MOST_SOURCES: usize = 8;

/// The other end's address, and this end's.
type Ends = [SocketAddr; 2];

#[derive(Default)]
pub struct Path {
    /// And when anything last came by it.
    in_use: Option<(Ends, Instant)>,
    /// When another was first heard in its silence.
    outlived: Option<Instant>,
    given_up: Option<Instant>,
    /// The addresses that the other end has been heard from since then, the latest first.
    sources: Vec<SocketAddr>,
}

impl Path {
    /// The path in use is the one that this end sends on. The other end may have left it already.
    pub fn handle_transmit(&mut self, now: Instant, ends: Ends, bytes: &[u8]) {
        if is_data(bytes) && self.in_use.is_none_or(|(its, _)| its != ends) {
            (self.in_use, self.outlived) = (Some((ends, now)), None);
        }
    }

    /// Whether a datagram between these `ends` shows that what this end sends can get through.
    pub fn is_open(&self, now: Instant, ends: Ends) -> bool {
        self.given_up.is_none_or(|at| now - at >= CHOOSING)
            && self.in_use.is_none_or(|(its, _)| its == ends)
    }

    /// Gives the addresses that this shows to be gone.
    pub fn handle_datagram(&mut self, now: Instant, ends: Ends) -> Vec<SocketAddr> {
        if !self.sources.contains(&ends[0]) {
            self.sources.insert(0, ends[0]);
            self.sources.truncate(MOST_SOURCES);
        }
        if self.in_use.is_some_and(|(its, _)| its == ends) {
            (self.in_use, self.outlived) = (Some((ends, now)), None);
        } else if let Some((old, heard)) = self.in_use
            && now - heard >= SILENCE
            && now - *self.outlived.get_or_insert(now) >= GRACE
        {
            // ICE would next try wherever else the other end has been.
            let others = self.sources.split_off(0).into_iter().filter(|it| *it != old[0]);
            *self = Path { given_up: Some(now), ..Path::default() };
            return old.into_iter().chain(others).filter(|it| !ends.contains(it)).collect();
        }
        Vec::new()
    }
}

pub fn is_data(bytes: &[u8]) -> bool {
    bytes.first().is_some_and(|first| DTLS.contains(first))
}

#[cfg(test)]
mod tests;
