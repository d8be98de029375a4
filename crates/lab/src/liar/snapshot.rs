//! `bad_snapshot` and `stale_snapshot`: being the first to help a peer that needs a snapshot.
//!
//! The liar answers every datagram of such a peer at once, and claims to be the nearest, so as to
//! be the one that is asked for the pieces. A small snapshot is fetched in less time than that takes, so
//! it also keeps a false first piece on its way to whoever may be about to need one.

use std::time::Duration;

use skidline_sync::wire::{Certificate, CheckpointCertificate, CheckpointVote};
use skidline_sync::wire::{Message, Need, Part, PieceId, Snapshot};
use skidline_sync::{Frame, PerSeat, Seat, Time, Wake};

use super::position::claim_round_trip;
use super::{Cheat, Letter, Timer, Turn};

/// Less than the shortest round trip.
const UNASKED_EVERY: Duration = Duration::from_millis(10);
/// It goes to a seat that has been silent for this long, and for this long to one that has voted a wrong state.
const MOMENT: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Ware {
    Altered,
    Oldest,
}

pub(super) struct Peddler {
    ware: Ware,
    /// The state that it serves: the newest with a byte changed, or the oldest as it was.
    stock: Option<Snapshot>,
    offers: usize,
    unasked: Timer,
    /// The last checkpoint at which each seat differed, and when that was heard.
    dissent: PerSeat<Option<(Frame, Time)>>,
}

impl Peddler {
    pub fn new(ware: Ware) -> Peddler {
        Peddler {
            ware,
            stock: None,
            offers: 0,
            unasked: Timer::default(),
            dissent: PerSeat::default(),
        }
    }

    fn offer(&mut self, turn: &Turn) -> Option<CheckpointCertificate> {
        if self.ware == Ware::Oldest {
            return turn.forger.oldest_certificate.clone();
        }
        let genuine = turn.forger.newest_certificate.clone()?;
        self.offers += 1;
        // The true certificate invites requests for pieces. The false one matches what is served.
        let Some(stock) = self.stock.as_ref().filter(|_| self.offers % 2 == 1) else {
            return Some(genuine);
        };
        let (checkpoint, height) = (stock.checkpoint, turn.forger.log.height());
        let vote = CheckpointVote { checkpoint, height, fair: true };
        let gang = turn
            .gang
            .iter()
            .map(|by| (by, (height, true, turn.forger.sign_as(by, vote).signature)));
        let stolen = genuine.signatures.into_iter().filter(|(by, _)| !turn.gang.contains(*by));
        Some(Certificate { body: checkpoint, signatures: gang.chain(stolen).collect() })
    }

    /// Whatever frame is asked for, the bytes are those in stock.
    fn piece(&self, frame: Frame, id: PieceId) -> Option<Part> {
        Some(Part::Piece(frame, id, self.stock.as_ref()?.piece(id)?.to_vec()))
    }

    /// The piece that every fetch begins with.
    fn top_piece(&self, frame: Frame) -> Option<Part> {
        (0..4).rev().find_map(|level| self.piece(frame, PieceId { level, index: 0 }))
    }
}

pub(super) fn is_customer(turn: &Turn, seat: Seat) -> bool {
    turn.forger.reports[seat].is_some_and(|report| report.need == Need::Snapshot)
}

impl Cheat for Peddler {
    fn remember(&mut self, frame: Frame, saved: &[u8], history: &[u8]) {
        let mut saved = saved.to_vec();
        match self.ware {
            Ware::Altered => saved.iter_mut().rev().step_by(1000).for_each(|byte| *byte ^= 1),
            Ware::Oldest if self.stock.is_some() => return,
            Ware::Oldest => {}
        }
        self.stock = Some(Snapshot::of_bytes(frame, saved, history));
    }

    fn hear(&mut self, turn: &mut Turn, from: Seat, parts: &mut Vec<Part>) {
        let mut answer = Vec::new();
        parts.retain(|part| {
            match part {
                Part::Report(report) if report.need == Need::Snapshot => {
                    let offer = self.offer(turn);
                    let top = offer.as_ref().and_then(|it| self.top_piece(it.body.frame));
                    answer.extend([Part::Offer(offer.map(Box::new))].into_iter().chain(top));
                }
                Part::Ask(frame, ids) => {
                    answer.extend(ids.iter().filter_map(|&id| self.piece(*frame, id)));
                }
                Part::Gossip(message) => {
                    if let (Message::Checkpoint(vote), Some(own)) =
                        (&**message, turn.forger.checkpoint)
                        && vote.body.checkpoint.frame == own.frame
                        && vote.body.checkpoint != own
                    {
                        self.dissent[vote.seat] = Some((own.frame, turn.now));
                    }
                }
                _ => {}
            }
            !matches!(part, Part::Ask(..))
        });
        if !answer.is_empty() {
            turn.send(from, answer);
        }
    }

    fn act(&mut self, turn: &mut Turn) {
        let (forger, now) = (turn.forger, turn.now);
        if !self.unasked.fires(now, UNASKED_EVERY) {
            return;
        }
        for to in turn.outsiders() {
            let frame = match self.dissent[to].filter(|&(_, at)| now - at < MOMENT) {
                Some((frame, _)) => Some(frame),
                None if now - forger.heard[to] < MOMENT => None,
                None => forger.newest_certificate.as_ref().map(|it| it.body.frame),
            };
            if let Some(top) = frame.and_then(|frame| self.top_piece(frame)) {
                turn.send_past_uplink(to, vec![top]);
            }
        }
    }

    fn rewrite(&mut self, turn: &mut Turn, letter: &mut Letter) {
        if !is_customer(turn, letter.to) {
            return;
        }
        let stale = self.ware == Ware::Oldest;
        letter.parts.retain_mut(|part| {
            match (&mut *part, &turn.forger.reports[letter.to]) {
                (Part::Report(report), Some(theirs)) => claim_round_trip(report, theirs, 0),
                (Part::Offer(offer), _) if stale => *offer = self.offer(turn).map(Box::new),
                _ => {}
            }
            // Votes would add up to a newer certificate.
            !(stale && matches!(part, Part::Gossip(it) if matches!(**it, Message::Checkpoint(_))))
        });
    }

    fn wake(&self, _: Time) -> Option<Wake> {
        Some(Wake { at: self.unasked.0, on_datagram: true })
    }
}
