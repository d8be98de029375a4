//! Messages that arrive once and in order, over datagrams that don't.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use skidline_sync::Time;

/// With its envelope, and another's for passing it on, it is within the 548 bytes that every path takes.
const PIECE: usize = 256;
/// How many pieces may be on their way. It is as many as a [`Receipt`] has bits.
const WINDOW: u64 = 32;
/// A longer message is cut short. This has room for a result of twelve with over a hundred rulings.
pub const LONGEST: usize = 128 * 1024;

#[derive(Clone, Serialize, Deserialize)]
pub struct Piece {
    number: u64,
    is_last: bool,
    bytes: Vec<u8>,
}

/// All pieces before `next` have come, and so have those from there on whose bits are set.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Receipt {
    next: u64,
    beyond: u32,
}

#[derive(Default)]
pub struct Outward {
    next: u64,
    /// Those with no receipt, and when each was last sent.
    pieces: VecDeque<(Piece, Option<Time>)>,
}

#[derive(Default)]
pub struct Inward {
    next: u64,
    early: BTreeMap<u64, Piece>,
    message: Vec<u8>,
}

impl Outward {
    pub fn push(&mut self, message: &[u8]) {
        let mut chunks = message.chunks(PIECE).peekable();
        while let Some(bytes) = chunks.next() {
            let is_last = chunks.peek().is_none();
            self.pieces
                .push_back((Piece { number: self.next, is_last, bytes: bytes.into() }, None));
            self.next += 1;
        }
    }

    /// How many pieces have no receipt yet.
    pub fn backlog(&self) -> usize {
        self.pieces.len()
    }

    /// Says whether it was news.
    pub fn handle_receipt(&mut self, Receipt { next, beyond }: Receipt) -> bool {
        let before = self.backlog();
        self.pieces.retain(|(piece, _)| {
            piece
                .number
                .checked_sub(next)
                .is_some_and(|bit| bit >= WINDOW || beyond >> bit & 1 == 0)
        });
        self.backlog() < before
    }

    /// A piece that has not been sent, or not within `patience`.
    pub fn poll(&mut self, now: Time, patience: Duration) -> Option<Piece> {
        let end = self.pieces.front()?.0.number + WINDOW;
        let mut window = self.pieces.iter_mut().take_while(|(piece, _)| piece.number < end);
        let (piece, sent) = window.find(|(_, sent)| sent.is_none_or(|it| now - it >= patience))?;
        *sent = Some(now);
        Some(piece.clone())
    }
}

impl Inward {
    pub fn handle_piece(&mut self, piece: Piece) {
        if (self.next..self.next + WINDOW).contains(&piece.number) {
            self.early.insert(piece.number, piece);
        }
    }

    pub fn receipt(&self) -> Receipt {
        let beyond = self.early.keys().fold(0, |bits, number| bits | 1 << (number - self.next));
        Receipt { next: self.next, beyond }
    }

    /// The next message. While this is not called, the sender is held back.
    pub fn poll(&mut self) -> Option<Vec<u8>> {
        while let Some(piece) = self.early.remove(&self.next) {
            self.next += 1;
            self.message.extend(piece.bytes);
            self.message.truncate(LONGEST);
            if piece.is_last {
                return Some(std::mem::take(&mut self.message));
            }
        }
        None
    }
}
