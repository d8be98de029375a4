//! `half_snapshot` and `slow_snapshot`: serving only true pieces, and never the last.

use std::collections::VecDeque;
use std::time::Duration;

use skidline_sync::wire::{CheckpointCertificate, Message, Part, PieceId, Snapshot};
use skidline_sync::{Frame, PerSeat, Seat, Time, Wake};

use super::position::{LONGEST_TRIP, claim_round_trip};
use super::snapshot::is_customer;
use super::{Cheat, Letter, Timer, Turn};

/// Serves the first half of each request. It claims to be far away, so as to be waited for.
pub(super) struct HalfSnapshot;

impl Cheat for HalfSnapshot {
    fn hear(&mut self, turn: &mut Turn, _: Seat, parts: &mut Vec<Part>) {
        for part in parts {
            if let Part::Ask(_, pieces) = part {
                pieces.truncate(pieces.len() / 2);
                turn.attempt();
            }
        }
    }

    fn rewrite(&mut self, turn: &mut Turn, letter: &mut Letter) {
        let theirs = turn.forger.reports[letter.to].filter(|_| is_customer(turn, letter.to));
        for part in &mut letter.parts {
            if let (Part::Report(report), Some(theirs)) = (part, &theirs) {
                claim_round_trip(report, theirs, LONGEST_TRIP as u16);
                turn.attempt();
            }
        }
    }
}

/// Is the first to offer a snapshot, one that nobody else still has, and serves it just fast enough
/// to seem worth finishing.
#[derive(Default)]
pub(super) struct SlowSnapshot {
    stock: Option<Snapshot>,
    unserved: PerSeat<VecDeque<PieceId>>,
    drip: Timer,
}

impl SlowSnapshot {
    const DRIP: Duration = Duration::from_millis(700);

    fn piece(&self, id: PieceId) -> Option<Part> {
        let stock = self.stock.as_ref()?;
        Some(Part::Piece(stock.checkpoint.frame, id, stock.piece(id)?.to_vec()))
    }

    /// From the top down, as a fetch takes them.
    fn pieces(&self) -> VecDeque<PieceId> {
        let exists = |id: &PieceId| self.piece(*id).is_some();
        let level = |level| (0..).map(move |index| PieceId { level, index }).take_while(exists);
        (0..4).rev().flat_map(level).collect()
    }

    fn offer(turn: &Turn) -> Option<Box<CheckpointCertificate>> {
        turn.forger.oldest_certificate.clone().map(Box::new)
    }
}

impl Cheat for SlowSnapshot {
    fn remember(&mut self, frame: Frame, saved: &[u8], history: &[u8]) {
        self.stock.get_or_insert_with(|| Snapshot::of_bytes(frame, saved.to_vec(), history));
    }

    fn hear(&mut self, turn: &mut Turn, from: Seat, parts: &mut Vec<Part>) {
        parts.retain(|part| !matches!(part, Part::Ask(..)));
        if is_customer(turn, from) {
            let mut pieces = self.pieces();
            let top = pieces.pop_front().and_then(|id| self.piece(id));
            turn.send(from, [Part::Offer(Self::offer(turn))].into_iter().chain(top).collect());
            if self.unserved[from].is_empty() {
                self.unserved[from] = pieces;
            }
        }
    }

    fn act(&mut self, turn: &mut Turn) {
        if self.drip.fires(turn.now, Self::DRIP) {
            for to in turn.outsiders().filter(|seat| is_customer(turn, seat)) {
                let piece = self.unserved[to].pop_front().and_then(|id| self.piece(id));
                turn.send(to, piece.iter().chain(&piece).cloned().collect());
            }
        }
    }

    /// Votes would add up to a newer certificate.
    fn rewrite(&mut self, turn: &mut Turn, letter: &mut Letter) {
        let racing = turn.forger.log.lineup().recorded_active().contains(letter.to);
        letter.parts.retain_mut(|part| match part {
            Part::Offer(offer) => {
                *offer = Self::offer(turn);
                true
            }
            Part::Gossip(message) => racing || !matches!(**message, Message::Checkpoint(_)),
            _ => true,
        });
    }

    fn wake(&self, _: Time) -> Option<Wake> {
        Some(super::ON_DATAGRAM)
    }
}
