//! Fetching a certified snapshot from several peers at once, believing none of them.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::snapshot::{PIECE, PieceId, Snapshot};
use crate::checkpoints::Checkpoint;
use crate::{Hash, PerSeat, Seat, Seats, Time};

/// The most pieces asked of one peer and not yet received.
pub const WINDOW: usize = 24;
const HASH: usize = 32;
/// A peer can claim any round trip, and is waited for by no more than this one.
const LONGEST_ROUND_TRIP: Duration = Duration::from_millis(400);
/// By this long into a fetch, an honest peer that has the snapshot has served some of it.
const WIDELY_SERVED: Duration = Duration::from_secs(6);

/// A piece that one peer has been asked for.
#[derive(Clone, Copy, Debug)]
struct Request {
    of: Seat,
    at: Time,
    /// Fixed at the asking, or a peer could be near in order to be asked, and then far to be waited for.
    patience: Duration,
}

#[derive(Debug)]
pub struct Fetch {
    pub checkpoint: Checkpoint,
    /// The hash of the top piece.
    top: Hash,
    levels: Vec<Vec<u8>>,
    /// Pieces whose hashes are known, and are still to come.
    missing: BTreeMap<PieceId, Option<Request>>,
    /// The missing pieces that nobody is being asked for.
    unasked: VecDeque<PieceId>,
    /// How many pieces each peer may be asked for. It grows as it delivers; zero is for liars.
    windows: PerSeat<usize>,
    delivered_at: PerSeat<Option<Time>>,
    began: Time,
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
            began: now,
        }
    }

    /// Whether too much has come, and is still coming, to start again on a newer snapshot.
    ///
    /// It must come from most of the peers `in_touch`. Liars alone could serve one that nobody else
    /// still has, a piece at a time, for ever.
    pub fn is_worth_finishing(&self, now: Time, in_touch: Seats) -> bool {
        let progressed = self.delivered_at.0.into_iter().flatten().max();
        let idle = in_touch - self.delivered_at.present();
        progressed.is_some_and(|at| now - at < Duration::from_millis(1500))
            && (now - self.began < WIDELY_SERVED || 2 * idle.len() <= in_touch.len())
    }

    /// The pieces to ask `seat` for now.
    pub fn ask(&mut self, seat: Seat, now: Time, round_trip: Duration) -> Vec<PieceId> {
        let waiting = self.missing.values().flatten().filter(|request| request.of == seat).count();
        let room = self.windows[seat].saturating_sub(waiting).min(self.unasked.len());
        let mut pieces: Vec<_> = self.unasked.drain(..room).collect();
        pieces.retain(|id| self.missing.contains_key(id));
        let patience = round_trip.min(LONGEST_ROUND_TRIP) * 3 / 2 + Duration::from_millis(100);
        let request = Request { of: seat, at: now, patience };
        self.missing.extend(pieces.iter().map(|&id| (id, Some(request))));
        pieces
    }

    /// The peers that haven't been caught serving a bad piece, those that deliver best first.
    pub fn servers(&self, among: Seats, round_trip: impl Fn(Seat) -> Duration) -> Vec<Seat> {
        let mut servers: Vec<_> = among.iter().filter(|&seat| self.windows[seat] > 0).collect();
        servers.sort_by_key(|&seat| (self.windows[seat] == 1, round_trip(seat)));
        servers
    }

    /// Takes back the pieces that a peer has sat on, or won't serve: it has lied, or isn't `in_touch`.
    ///
    /// This comes before anyone is asked, so that they go to the best server and not to the next.
    pub fn take_back(&mut self, in_touch: Seats, now: Time) {
        for (&id, asked) in &mut self.missing {
            let Some(Request { of, at, patience }) = *asked else { continue };
            // A busy server is slow, not silent: its queue is given time while it delivers.
            let active = self.delivered_at[of].map_or(at, |delivered| delivered.max(at));
            let sat_on = now - active > patience || now - at > 8 * patience;
            if sat_on {
                self.windows[of] = self.windows[of].min(1);
            }
            if sat_on || self.windows[of] == 0 || !in_touch.contains(of) {
                *asked = None;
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
        self.delivered_at[from] = Some(now);
    }

    pub fn is_complete(&self) -> bool {
        self.missing.is_empty()
    }

    pub fn into_snapshot(self) -> Snapshot {
        Snapshot::from_levels(self.checkpoint, self.levels)
    }
}
