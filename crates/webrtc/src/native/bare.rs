//! A race's datagrams between native ends. The session has encrypted them, so they need only a byte in front.

use std::collections::VecDeque;
use std::net::SocketAddr;

use skidline_sync::{MAX_DATAGRAM, Time};

/// RFC 7983 leaves these free of STUN, DTLS and TURN. The second says that its sender hears nothing from its reader.
const MARKS: [u8; 2] = [0xfe, 0xfd];
const MOST_WAITING: usize = 1024;
/// When half that many wait, a source with more than this loses its own.
const SHARE: usize = 64;

/// Those that have come. Anyone may have sent them: the session's tag decides, as on plain UDP.
#[derive(Default)]
pub struct Inbox(VecDeque<Bare>);

pub struct Bare {
    source: SocketAddr,
    pub at: Time,
    marked: Vec<u8>,
}

pub fn mark(datagram: &[u8], is_deaf: bool) -> Vec<u8> {
    [&[MARKS[usize::from(is_deaf)]], datagram].concat()
}

pub fn is_bare(bytes: &[u8]) -> bool {
    bytes.first().is_some_and(|it| MARKS.contains(it)) && bytes.len() <= 1 + MAX_DATAGRAM
}

impl Inbox {
    pub(super) fn push(&mut self, source: SocketAddr, at: Time, marked: Vec<u8>) {
        if self.0.len() >= MOST_WAITING / 2 {
            let mut its = (0..self.0.len()).rev().filter(|&it| self.0[it].source == source);
            let loser = its.nth(SHARE).or((self.0.len() == MOST_WAITING).then_some(0));
            loser.and_then(|it| self.0.remove(it));
        }
        self.0.push_back(Bare { source, at, marked });
    }

    pub fn pop(&mut self) -> Option<Bare> {
        self.0.pop_front()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Bare {
    pub fn datagram(&self) -> &[u8] {
        &self.marked[1..]
    }

    pub fn is_from_the_deaf(&self) -> bool {
        self.marked[0] == MARKS[1]
    }
}

#[cfg(test)]
mod tests;
