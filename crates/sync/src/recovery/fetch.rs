//! Fetching a certified snapshot from several peers at once, believing none of them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use crate::protocol::checkpoint::Checkpoint;
use crate::protocol::snapshot::{PIECE, PieceId, Snapshot};
use crate::tuning::{BIG_SNAPSHOT, FETCH_PATIENCE, LONGEST_ROUND_TRIP, PIECES_IN_FLIGHT};
use crate::{Hash, PerSeat, Seat, Seats, Time};

/// By this long into a fetch, an honest peer that has the snapshot has served some of it.
const WIDELY_SERVED: Duration = Duration::from_secs(6);

/// A window grows beyond this only while pieces come with no wait at their server.
const USUAL_WINDOW: usize = 40;

/// A big snapshot often loses one of its last pieces, which no later one gives away. Those are asked for again this much sooner.
const HASTE: Duration = Duration::from_millis(60);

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
    checkpoint: Checkpoint,
    levels: Vec<Vec<u8>>,
    /// Pieces whose hashes are known, and are still to come.
    missing: BTreeMap<PieceId, Option<Request>>,
    /// The missing pieces that nobody is being asked for.
    unasked: VecDeque<PieceId>,
    /// How many pieces each peer may be asked for. It grows as it delivers; zero is for liars.
    windows: PerSeat<usize>,
    delivered_at: PerSeat<Option<Time>>,
    /// When the newest of the pieces that each peer has delivered was asked for.
    answered: PerSeat<Time>,
    /// How often each peer has sat on pieces since it last delivered one.
    failures: PerSeat<u32>,
    began: Time,
    similar: Option<Arc<Snapshot>>,
}

impl Fetch {
    pub fn new(checkpoint: Checkpoint, now: Time) -> Fetch {
        let mut levels = vec![vec![0; checkpoint.outline.bytes as usize]];
        while let Some(level) = levels.last().filter(|level| level.len() > PIECE) {
            levels.push(vec![0; level.len().div_ceil(PIECE) * size_of::<Hash>()]);
        }
        let top = PieceId { level: (levels.len() - 1) as u8, index: 0 };
        // Growing a window takes round trips. A server that sits on a small share holds up little.
        let share = if checkpoint.outline.bytes >= BIG_SNAPSHOT { 25 } else { 100 };
        let window = (levels[0].len() / PIECE / share).clamp(2, USUAL_WINDOW / 2);
        Fetch {
            checkpoint,
            levels,
            missing: [(top, None)].into(),
            unasked: [top].into(),
            windows: PerSeat([window; _]),
            delivered_at: PerSeat::default(),
            answered: PerSeat::default(),
            failures: PerSeat::default(),
            began: now,
            similar: None,
        }
    }

    /// Has it ask for no piece that a `similar` snapshot has too. A glitch leaves most of a big state as it should be.
    pub fn beside(self, similar: Option<Arc<Snapshot>>) -> Fetch {
        Fetch { similar, ..self }
    }

    pub fn checkpoint(&self) -> &Checkpoint {
        &self.checkpoint
    }

    pub fn shuns(&self, seat: Seat) -> bool {
        self.windows[seat] == 0
    }

    /// Whether too much has come, and is still coming, to start again on a newer snapshot.
    ///
    /// It must come from most of the peers `in_touch`. Liars alone could serve one that nobody else
    /// still has, a piece at a time, for ever.
    pub fn is_worth_finishing(&self, now: Time, in_touch: Seats) -> bool {
        let progressed = self.delivered_at.0.into_iter().flatten().max();
        let idle = in_touch - self.delivered_at.present();
        progressed.is_some_and(|at| now - at < FETCH_PATIENCE)
            && (now - self.began < WIDELY_SERVED || 2 * idle.len() <= in_touch.len())
    }

    /// Which pieces to ask of whom now, among `servers`. Those that deliver best get the
    /// first pick. None has more than `most` on their way.
    pub fn asks(
        &mut self,
        servers: Seats,
        most: impl Fn(Seat) -> usize,
        round_trip: impl Fn(Seat) -> Duration,
        now: Time,
    ) -> Vec<(Seat, Vec<PieceId>)> {
        let servers = servers.filter(|seat| !self.shuns(seat));
        let waiting = self.take_back(servers, now);
        let mut order: Vec<_> = servers.iter().collect();
        order.sort_by_key(|&seat| (self.failures[seat], round_trip(seat)));
        self.unasked.retain(|id| self.missing.contains_key(id));
        let mut asks = Vec::new();
        for &seat in &order {
            let room = self.windows[seat].min(most(seat)).saturating_sub(waiting[seat]);
            let room = room.min(self.unasked.len());
            let pieces: Vec<_> = self.unasked.drain(..room).collect();
            let patience =
                round_trip(seat).min(LONGEST_ROUND_TRIP) * 3 / 2 + Duration::from_millis(100);
            let request = Request { of: seat, at: now, patience };
            self.missing.extend(pieces.iter().map(|&id| (id, Some(request))));
            asks.extend((room > 0).then_some((seat, pieces)));
        }
        // For a few pieces, a second copy costs less than the wait for one that is lost.
        let idle = order.iter().filter(|&&seat| most(seat) > 0).find(|&&seat| {
            (waiting[seat], self.failures[seat]) == (0, 0) && asks.iter().all(|it| it.0 != seat)
        });
        let is_small = self.levels[0].len() <= 4 * PIECE;
        // Pieces come in order, so those few can follow their hashes at once, and save a round trip.
        for (seat, pieces) in asks.iter_mut().filter(|it| is_small && it.1[0].level == 1) {
            let count = self.levels[0].len().div_ceil(PIECE).min(most(*seat) - 1);
            pieces.extend((0..count as u32).map(|index| PieceId { level: 0, index }));
        }
        if let Some(&seat) = idle.filter(|_| is_small && !asks.is_empty()) {
            let pieces =
                asks.iter().flat_map(|(_, pieces)| pieces).copied().take(most(seat)).collect();
            asks.push((seat, pieces));
        }
        asks
    }

    /// Takes back the pieces that a peer has sat on, or can't serve any more. Counts the rest.
    ///
    /// This comes before anyone is asked, so that they go to the best server and not to the next.
    fn take_back(&mut self, servers: Seats, now: Time) -> PerSeat<usize> {
        let (mut waiting, mut failed) = (PerSeat::<usize>::default(), Seats::NONE);
        // A busy server is slow, not silent: its queue is given time while it delivers. Less, if
        // the others have nothing else to do.
        let queued = if self.unasked.is_empty() { 2 } else { 8 };
        let is_ending = self.unasked.is_empty() && self.checkpoint.outline.bytes >= BIG_SNAPSHOT;
        let haste = if is_ending { HASTE } else { Duration::ZERO };
        for (&id, asked) in &mut self.missing {
            let Some(Request { of, at, patience }) = *asked else { continue };
            let active = self.delivered_at[of].map_or(at, |delivered| delivered.max(at));
            let sat_on = now - active > patience - haste || now - at > queued * patience;
            // Pieces come in order, so one that has been well overtaken was lost, by no fault of its server.
            let is_lost = self.answered[of] - at > patience / 4;
            if sat_on || is_lost || !servers.contains(of) {
                *asked = None;
                self.unasked.push_front(id);
                failed = if is_lost { failed } else { failed.with(of) };
            } else {
                waiting[of] += 1;
            }
        }
        for seat in failed {
            self.windows[seat] = self.windows[seat].min(1);
            self.failures[seat] += 1;
        }
        waiting
    }

    pub fn receive(&mut self, from: Seat, id: PieceId, bytes: &[u8], now: Time) {
        if !self.missing.contains_key(&id) {
            return;
        }
        if !self.place(id, bytes) {
            return self.windows[from] = 0;
        }
        let mut widest = self.windows[from].saturating_sub(1).max(USUAL_WINDOW);
        if let Some(request) = self.missing.remove(&id).flatten().filter(|it| it.of == from) {
            self.answered[from] = self.answered[from].max(request.at);
            if now - request.at < request.patience * 2 / 3 {
                widest = PIECES_IN_FLIGHT;
            }
        }
        if self.windows[from] > 0 {
            self.windows[from] = (self.windows[from] + 1).min(widest);
        }
        (self.delivered_at[from], self.failures[from]) = (Some(now), 0);
    }

    /// Keeps a piece if it is genuine, and notes those that it has the hashes of.
    fn place(&mut self, id: PieceId, bytes: &[u8]) -> bool {
        let (level, index) = (usize::from(id.level), id.index as usize);
        let above = self.levels.get(level + 1);
        let top = &self.checkpoint.outline.top.0[..];
        let expected =
            above.map_or(top, |hashes| &hashes[index * size_of::<Hash>()..][..size_of::<Hash>()]);
        let genuine = Hash::of(bytes).0 == expected;
        match self.levels[level].chunks_mut(PIECE).nth(index) {
            Some(place) if genuine && place.len() == bytes.len() => place.copy_from_slice(bytes),
            _ => return false,
        }
        let similar = self.similar.clone();
        if let Some(level) = id.level.checked_sub(1) {
            let first = index * PIECE / size_of::<Hash>();
            for index in first..first + bytes.len() / size_of::<Hash>() {
                let id = PieceId { level, index: index as u32 };
                let own = similar.as_ref().and_then(|it| it.piece(id));
                if !own.is_some_and(|own| self.place(id, own)) {
                    self.missing.insert(id, None);
                    self.unasked.push_back(id);
                }
            }
        }
        true
    }

    pub fn is_complete(&self) -> bool {
        self.missing.is_empty()
    }

    pub fn into_snapshot(self) -> Snapshot {
        Snapshot::from_levels(self.checkpoint, self.levels)
    }
}
