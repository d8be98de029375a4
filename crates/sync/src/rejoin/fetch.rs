//! Fetching a certified snapshot from several peers at once, believing none of them.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::snapshot::{PIECE, PieceId, Snapshot};
use crate::checkpoints::Checkpoint;
use crate::{Hash, PerSeat, Seat, Seats, Time};

/// The most pieces asked of one peer and not yet received.
pub const WINDOW: usize = 24;
const HASH: usize = 32;

#[derive(Debug)]
pub struct Fetch {
    pub checkpoint: Checkpoint,
    /// The hash of the top piece.
    top: Hash,
    levels: Vec<Vec<u8>>,
    /// Pieces whose hashes are known, with whom they were last asked of and when.
    missing: BTreeMap<PieceId, Option<(Seat, Time)>>,
    /// The missing pieces that nobody is being asked for.
    unasked: VecDeque<PieceId>,
    /// How many pieces each peer may be asked for. It grows as it delivers; zero is for liars.
    windows: PerSeat<usize>,
    delivered_at: PerSeat<Time>,
    progressed_at: Time,
    received: usize,
}

impl Fetch {
    pub fn new(checkpoint: Checkpoint, now: Time) -> Fetch {
        let mut levels =
            vec![vec![0; checkpoint.outline.map_or(0, |outline| outline.bytes as usize)]];
        while let Some(level) = levels.last().filter(|level| level.len() > PIECE) {
            levels.push(vec![0; level.len().div_ceil(PIECE) * HASH]);
        }
        let top = PieceId { level: (levels.len() - 1) as u8, index: 0 };
        Fetch {
            checkpoint,
            top: checkpoint.outline.map_or(checkpoint.state, |outline| outline.top),
            levels,
            missing: [(top, None)].into(),
            unasked: [top].into(),
            windows: PerSeat([2; _]),
            delivered_at: PerSeat::default(),
            progressed_at: now,
            received: 0,
        }
    }

    /// Whether too much has come, and is still coming, to start again on a newer snapshot.
    pub fn is_worth_finishing(&self, now: Time) -> bool {
        self.received > 0 && now - self.progressed_at < Duration::from_millis(1500)
    }

    /// The pieces to ask `seat` for now. Pieces that it has sat on go back to the others.
    pub fn ask(&mut self, seat: Seat, now: Time, round_trip: Duration) -> Vec<PieceId> {
        let patience = round_trip * 3 / 2 + Duration::from_millis(100);
        let (mut waiting, mut timed_out) = (0, false);
        for (&id, asked) in &mut self.missing {
            let Some((_, at)) = asked.filter(|asked| asked.0 == seat) else { continue };
            // A busy server is slow, not silent: its queue is given time while it delivers.
            if now - at.max(self.delivered_at[seat]) > patience || now - at > 8 * patience {
                (*asked, timed_out) = (None, true);
                self.unasked.push_front(id);
            } else {
                waiting += 1;
            }
        }
        if timed_out {
            self.windows[seat] = self.windows[seat].min(1);
            return Vec::new();
        }
        let room = self.windows[seat].saturating_sub(waiting).min(self.unasked.len());
        let mut pieces: Vec<_> = self.unasked.drain(..room).collect();
        pieces.retain(|id| self.missing.contains_key(id));
        self.missing.extend(pieces.iter().map(|&id| (id, Some((seat, now)))));
        pieces
    }

    /// The peers that haven't been caught serving a bad piece, those that deliver best first.
    pub fn servers(&self, among: Seats, round_trip: impl Fn(Seat) -> Duration) -> Vec<Seat> {
        let mut servers: Vec<_> = among.iter().filter(|&seat| self.windows[seat] > 0).collect();
        servers.sort_by_key(|&seat| (self.windows[seat] == 1, round_trip(seat)));
        servers
    }

    /// Takes back what was asked of peers that are no longer among the `servers`.
    pub fn reassign(&mut self, servers: &[Seat]) {
        for (&id, asked) in &mut self.missing {
            if asked.take_if(|(seat, _)| !servers.contains(seat)).is_some() {
                self.unasked.push_front(id);
            }
        }
    }

    pub fn receive(&mut self, from: Seat, id: PieceId, bytes: &[u8], now: Time) {
        if !self.missing.contains_key(&id) {
            return;
        }
        let (level, index) = (usize::from(id.level), id.index as usize);
        let above = self.levels.get(level + 1);
        let expected = above.map_or(&self.top.0[..], |hashes| &hashes[index * HASH..][..HASH]);
        if Hash::of(bytes).0 != expected {
            self.windows[from] = 0;
            return;
        }
        match self.levels[level].chunks_mut(PIECE).nth(index) {
            Some(place) if place.len() == bytes.len() => place.copy_from_slice(bytes),
            // A state of one piece has no outline to give its size.
            _ => self.levels[level] = bytes.to_vec(),
        }
        self.missing.remove(&id);
        if let Some(level) = id.level.checked_sub(1) {
            let first = index * PIECE / HASH;
            for index in first..first + bytes.len() / HASH {
                let id = PieceId { level, index: index as u32 };
                self.missing.insert(id, None);
                self.unasked.push_back(id);
            }
        }
        if self.windows[from] > 0 {
            self.windows[from] = (self.windows[from] + 1).min(WINDOW);
        }
        (self.delivered_at[from], self.progressed_at) = (now, now);
        self.received += 1;
    }

    pub fn is_complete(&self) -> bool {
        self.missing.is_empty()
    }

    pub fn into_snapshot(self) -> Snapshot {
        Snapshot::from_levels(self.checkpoint, self.levels)
    }
}
