//! Taking in datagrams.

use super::Node;
use crate::feed::Cue;
use crate::inputs::stream::Fit;
use crate::network::link::Arrival;
use crate::protocol::chain::ChainLink;
use crate::protocol::log::Entry;
use crate::protocol::mark::Term;
use crate::protocol::message::Message;
use crate::protocol::packet::{Part, Report, claimed_sender};
use crate::protocol::proof::Proof;
use crate::protocol::run::{Claim, MAX_RUN};
use crate::protocol::signing::Notary;
use crate::simulation::screen::TOLERANCE;
use crate::{FRAMES_PER_SECOND, Frame, Seat, Time};

/// Inputs further ahead of the settled frame are not stored.
const MOST_AHEAD: i32 = 60 * FRAMES_PER_SECOND;

/// More than an honest datagram holds. It bounds the hashing that one can ask for.
const MOST_PARTS: usize = 24;

impl Node {
    /// Takes in one datagram, of any content, which reached this machine at `arrived`.
    ///
    /// If it is the newest from some seat, gives that seat: where it came from is where to reply.
    pub fn receive(&mut self, now: Time, arrived: Time, datagram: &[u8]) -> Option<Seat> {
        self.set_time(now);
        let from = claimed_sender(datagram)?;
        let now = self.now.session;
        let (arrival, stamp, parts) = self.links.get_mut(from)?.open(datagram, arrived, now)?;
        self.readout.totals.received_bytes += datagram.len() as u64;
        if arrival == Arrival::NewLife {
            self.board.forget(from, now);
            self.downlink.handle_new_life(from);
        }
        let arrived = self.stopwatch.convert(arrived);
        self.downlink.handle_datagram(from, stamp, arrived, now);
        let mut first_of_beat = true;
        for part in parts.take(MOST_PARTS) {
            if let Some(frame) = part.input_of(from).filter(|_| std::mem::take(&mut first_of_beat))
            {
                self.note_margin(from, frame, arrived);
                self.readout.loss[from].arrived(frame);
            }
            match part {
                Part::Extra => first_of_beat = false,
                Part::Report(report) => self.take_report(from, stamp, report, arrived),
                Part::Inputs(claim) => self.take_claim(from, claim, arrived),
                Part::Same(seat, frame, link) => {
                    let stream = (seat, self.streams.followed_term(seat));
                    self.take_link(from, stream, frame, link, arrived)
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
        self.note_acknowledgement(from);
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

    fn take_claim(&mut self, from: Seat, claim: Claim, arrived: Time) {
        let (seat, term, last) = (claim.seat(), claim.term(), claim.last());
        let Some(stream) = self.streams.get(seat, term) else { return };
        let base = self.history.frame().max(self.streams.needed_from());
        if self.ending().is_some() || !claim.is_well_formed() || last - base > MOST_AHEAD {
            return;
        }
        if stream.newest().is_some_and(|newest| newest.run == claim.run) {
            // Its signature has been checked before.
            return match claim.same {
                Some((_, link)) => self.take_link(from, (seat, term), last, link, arrived),
                None => self.note_arrival(from, seat, last, arrived),
            };
        }
        // A mark that vouches for a term is early until the log has that term. So the roll never
        // waits for a stream that doesn't exist.
        let exists = |(seat, term)| self.log.lineup().term(seat, term).is_some();
        let known = claim.run.body.marks.iter().all(|span| span.value.ready.iter().all(exists));
        match stream.fit(&claim) {
            Fit::Extends if known && term == self.streams.followed_term(seat) => {
                if self.vet(from, |_, notary| claim.holds(notary)) {
                    self.streams.extend(claim);
                    self.note_growth(seat, arrived);
                }
            }
            Fit::Extends | Fit::Useless => {}
            Fit::Contradicts(earlier) => {
                let proof = Proof::Inputs(earlier.clone(), claim);
                if self.proofs[seat].is_none() && self.vet(from, |_, notary| proof.holds(notary)) {
                    self.publish(Message::Proof(proof));
                }
                return;
            }
        }
        self.note_arrival(from, seat, last, arrived);
    }

    fn take_link(
        &mut self,
        from: Seat,
        (seat, term): (Seat, Term),
        frame: Frame,
        link: ChainLink,
        arrived: Time,
    ) {
        let Some(stream) = self.streams.get_mut(seat, term) else { return };
        if frame > stream.held() {
            if stream.prolong(frame, link) {
                self.note_growth(seat, arrived);
            } else {
                self.routes.unanchored[from].insert(seat);
            }
        }
        self.note_arrival(from, seat, frame, arrived);
    }

    fn take_report(&mut self, from: Seat, stamp: u32, report: Report, arrived: Time) {
        if let Some(link) = self.links.get_mut(from) {
            link.take_report(stamp, report, self.now.session);
        }
        // What a peer reports holding is what this one would now hold, had it been passed on.
        for seat in self.racing().without(from).without(self.me) {
            self.routes.timed(seat, from, self.wait_for(report.held.of(seat), arrived));
        }
    }

    /// How many microseconds too late the inputs of `frame` are, if they come at `arrived`.
    fn wait_for(&self, frame: Frame, arrived: Time) -> i64 {
        arrived.0 as i64 - self.needed_at(frame).0 as i64
    }

    fn note_margin(&mut self, from: Seat, frame: Frame, arrived: Time) {
        self.routes.timed(from, from, self.wait_for(frame, arrived));
        let deadline = self.needed_at(frame) + TOLERANCE;
        if let Some(link) = self.links.get_mut(from).filter(|_| arrived <= deadline) {
            link.margin.arrived(deadline - arrived);
        }
    }

    /// The beat at which the screen needs the inputs of `frame`.
    fn needed_at(&self, frame: Frame) -> Time {
        self.clock.time_of(frame + i32::from(self.config.max_rollback))
    }

    fn note_growth(&mut self, seat: Seat, arrived: Time) {
        self.routes.progressed(seat, self.now.session);
        let (held, jurors) = (self.streams.held(), self.history.roll().jurors().without(self.me));
        if let Some(complete) = jurors.iter().map(|seat| held[seat]).min() {
            self.follower.cue(Cue::Complete(complete, self.wait_for(complete, arrived)));
        }
    }

    /// Learns about a seat's clock and link from an input of its own that is known to be signed.
    fn note_arrival(&mut self, from: Seat, seat: Seat, frame: Frame, arrived: Time) {
        let signed = self.streams.followed(seat).is_some_and(|it| it.cell(frame).is_some());
        // When a backlog arrives says nothing of its signer's clock.
        let report = self.links.get(from).and_then(|link| link.report());
        let live = report.is_none_or(|its| its.held.of(seat) - frame < MAX_RUN);
        if from == seat && signed && self.routes.came_direct(seat, frame, self.now.session) && live
        {
            self.clock.heard(seat, frame - self.input_delay(), arrived, self.now.session);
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
