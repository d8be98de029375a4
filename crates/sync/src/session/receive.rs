//! Taking in datagrams.

use super::Session;
use crate::inputs::proof::Proof;
use crate::inputs::run::Claim;
use crate::inputs::stream::Fit;
use crate::link::Arrival;
use crate::link::gossip::Message;
use crate::link::packet::{Part, claimed_sender};
use crate::rulings::log::Entry;
use crate::signing::Notary;
use crate::{FRAMES_PER_SECOND, Game, Seat, Time};

/// Inputs further ahead of the settled frame are not stored.
const MOST_AHEAD: i32 = 60 * FRAMES_PER_SECOND;

impl<G: Game> Session<G> {
    /// Takes in one datagram, of any content, which reached this machine at `arrived`.
    ///
    /// If it is the newest from some seat, gives that seat: where it came from is where to reply.
    pub fn receive(&mut self, now: Time, arrived: Time, datagram: &[u8]) -> Option<Seat> {
        self.set_time(now);
        let from = claimed_sender(datagram)?;
        let now = self.now.session;
        let (arrival, stamp, parts) = self.links.get_mut(from)?.open(datagram, arrived, now)?;
        if arrival == Arrival::NewLife {
            self.board.forget(from, now);
        }
        for part in parts {
            match part {
                Part::Report(report) => self.links.get_mut(from)?.take_report(stamp, report, now),
                Part::Inputs(claim) => {
                    self.take_inputs(from, claim, self.stopwatch.convert(arrived))
                }
                Part::Digest(frame, digest) => {
                    self.links.get_mut(from)?.owed.digest = Some((frame, digest))
                }
                Part::Gossip(message) => self.take_gossip(from, *message),
                Part::Have(receipts) => {
                    receipts.into_iter().for_each(|receipt| self.board.take_receipt(from, receipt))
                }
                Part::Ruled(entry) => self.take_entry(from, *entry),
                Part::Offer(certificate) => self.take_offer(from, certificate.map(|boxed| *boxed)),
                Part::Ask(frame, pieces) => self.take_ask(from, frame, pieces),
                Part::Piece(frame, id, bytes) => {
                    self.recovery.take_piece(from, frame, id, &bytes, now)
                }
            }
        }
        (arrival != Arrival::Overtaken).then_some(from)
    }

    /// Runs a signature check on something that `from` sent, unless it has just failed one.
    pub(super) fn vet(&mut self, from: Seat, check: impl FnOnce(&Self, &Notary) -> bool) -> bool {
        let now = self.now.session;
        if !self.links.get(from).is_some_and(|link| link.trusted(now)) {
            return false;
        }
        let good = check(self, &self.notary);
        if let Some(link) = self.links.get_mut(from).filter(|_| !good) {
            link.distrust(now);
        }
        good
    }

    fn take_inputs(&mut self, from: Seat, claim: Claim, arrived: Time) {
        let (seat, run) = (claim.seat, &claim.body);
        let Some(&term) = self.log.lineup().terms(seat).get(usize::from(run.term)) else { return };
        let base = self.timeline.settled().max(self.streams.0[seat].oldest());
        if !run.is_well_formed() || run.news > self.log.height() || run.last - base > MOST_AHEAD {
            return;
        }
        let last = run.last;
        match self.streams.0[seat].fit(&claim, &term) {
            Fit::Useless => {}
            Fit::Extends => {
                if self.vet(from, |_, notary| notary.check(&claim)) {
                    self.streams.0[seat].extend(claim, &term);
                    self.streams.0[seat].skip_absence(seat, self.log.lineup());
                    self.routes.progressed(seat, self.now.session);
                    self.windows.heard_input(seat);
                }
            }
            Fit::Contradicts(earlier) => {
                let proof = Proof::Inputs(earlier.clone(), claim);
                if self.proofs[seat].is_none() && self.vet(from, |_, notary| proof.holds(notary)) {
                    self.publish(Message::Proof(proof));
                }
                return;
            }
        }
        let signed = last <= self.streams.0[seat].held();
        if from == seat && signed && self.routes.came_direct(seat, last, self.now.session) {
            self.clock.heard(seat, last - self.input_delay(), arrived, self.now.session);
        }
    }

    fn take_entry(&mut self, from: Seat, entry: Entry) {
        if entry.body.height == self.log.height()
            && self.vet(from, |session, notary| session.log.is_next(&entry, notary))
        {
            self.enact(entry);
        }
    }
}
