//! What a peer that is behind, away or misled is sent: rulings, snapshots and old inputs.

use std::sync::Arc;
use std::time::Duration;

use super::{Network, Supply};
use crate::protocol::mark::Deadlines;
use crate::protocol::packet::{MAX_DATAGRAM, Need, Packet, Part};
use crate::protocol::run::MIN_RUN;
use crate::protocol::snapshot::{PIECE, PieceId, Snapshot};
use crate::protocol::stream::Stream;
use crate::tuning::{PIECES_IN_FLIGHT, SERVING};
use crate::{Bytes, Frame, Seat, Time};

/// What each byte of old inputs costs a peer, and how far it may run into debt. One that only
/// pretends to be behind gets 32 kbit/s.
const BACKLOG_BYTE: Duration = Duration::from_micros(250);
const BACKLOG_CREDIT: Duration = Duration::from_secs(4);
/// With less room than this, a piece would keep the next beat's inputs waiting on the line.
const LEAST_BULK: usize = PIECE / 4;

impl Network {
    /// Takes a request for pieces of the snapshot of `frame`, which this peer may have `kept`.
    pub fn handle_ask(
        &mut self,
        from: Seat,
        frame: Frame,
        pieces: Vec<PieceId>,
        kept: Option<&Arc<Snapshot>>,
    ) {
        let now = self.now.session;
        let Some(link) = self.links.get_mut(from) else { return };
        // A peer that has waited this long for a piece has asked others for all that it was owed.
        let given_up = |busy: Time| now - busy > link.answer_due();
        if link.owed.snapshot.as_ref().is_some_and(|&(_, busy)| given_up(busy)) {
            link.owed.pieces.clear();
        }
        let serving = link.owed.snapshot.as_ref().map(|(snapshot, _)| snapshot);
        let Some(snapshot) = serving.filter(|it| it.checkpoint.frame == frame).or(kept) else {
            return;
        };
        if serving.is_none_or(|serving| !Arc::ptr_eq(serving, snapshot)) {
            link.owed.pieces.clear();
        }
        link.owed.snapshot = Some((snapshot.clone(), now));
        for id in pieces {
            if link.owed.pieces.len() < PIECES_IN_FLIGHT && !link.owed.pieces.contains(&id) {
                link.owed.pieces.push_back(id);
            }
        }
    }

    /// Takes a peer's digest of the inputs up to `frame`, to compare once this one has decided that far.
    pub fn handle_digest(&mut self, from: Seat, frame: Frame, digest: Bytes<8>) {
        if let Some(link) = self.links.get_mut(from) {
            link.owed.digest = Some((frame, digest));
        }
    }

    /// What a peer that is behind, away or misled needs, as far as the uplink has room.
    pub(super) fn write_bulk(&mut self, supply: &Supply, to: Seat, packet: &mut Packet) {
        let now = self.now.session;
        let returning = !supply.situation.racing.contains(to);
        let Some(link) = self.links.get_mut(to).filter(|link| link.in_touch(now)) else { return };
        let Some(&report) = link.report().filter(|its| its.need != Need::Nothing) else { return };
        let (lineup, answer_due) = (supply.log.lineup(), link.answer_due());
        let (owed, paid) = (&mut link.owed, &mut link.backlog_paid);
        if report.height < supply.log.height() && self.uplink.for_urgent() > 0 {
            let (next, sent) = &mut owed.ruling;
            if *next <= report.height || now - *sent >= answer_due {
                *next = report.height;
            }
            for entry in supply.log.entries().iter().skip(*next as usize) {
                if !packet.push(&Part::Ruled(Box::new(entry.clone()))) {
                    break;
                }
                (*next, *sent) = (*next + 1, now);
            }
        }
        let room = if returning { self.uplink.for_returning() } else { self.uplink.for_bulk() };
        if !lineup.members().contains(to) {
            return;
        }
        if room < LEAST_BULK {
            return self.write_audit_on_credit(supply, to, packet);
        }
        let rulings_end = packet.len();
        // An offer is as long as a piece, and must not take the turns of pieces on a full line.
        let (offers, offered) = &mut owed.offered;
        if report.need != Need::Snapshot {
            *offers = 0;
        } else if now - *offered >= answer_due * (*offers * *offers).max(1) {
            let newest = supply.certificate.cloned().map(Box::new);
            if supply.situation.has_state && packet.push(&Part::Offer(newest)) {
                (*offers, *offered) = ((*offers + 1).min(3), now);
            }
        }
        if now - owed.backlog_sent >= answer_due / 2 && *paid - now < BACKLOG_CREDIT {
            let before = packet.len();
            // A peer that is about to load a snapshot has no use for what came before it.
            let floor = if report.need == Need::Snapshot {
                supply.situation.horizon - (MIN_RUN + 1)
            } else {
                Frame(i32::MIN)
            };
            for seat in
                report.relays.needed.with(self.me).filter(|seat| report.held.of(seat) >= floor - 1)
            {
                if let Some(stream) = supply.streams.get(seat, report.term(seat)) {
                    write_backlog(stream, report.held.of(seat) + 1, packet);
                }
            }
            if packet.len() > before {
                owed.backlog_sent = now;
                *paid = now.max(*paid) + BACKLOG_BYTE * (packet.len() - before) as u32;
            }
        }
        if owed.snapshot.take_if(|(_, busy)| now - *busy > SERVING).is_some() {
            owed.pieces.clear();
        }
        while let Some((snapshot, busy)) = &mut owed.snapshot
            && let Some(&id) = owed.pieces.front()
            && packet.len() + LEAST_BULK / 2 < room
        {
            let piece = snapshot
                .piece(id)
                .map(|bytes| Part::Piece(snapshot.checkpoint.frame, id, bytes.to_vec()));
            if piece.is_some_and(|piece| !packet.push(&piece)) {
                break;
            }
            owed.pieces.pop_front();
            *busy = now;
        }
        self.write_audit(supply, to, packet);
        if packet.len() > rulings_end {
            self.uplink.served_bulk();
        }
        if returning {
            self.uplink.served_returning(packet.len() - rulings_end);
        }
    }

    /// A fork must come to light on a full line too, or its victims would be removed as divergent.
    fn write_audit_on_credit(&mut self, supply: &Supply, to: Seat, packet: &mut Packet) {
        let (now, before) = (self.now.session, packet.len());
        if self.links.get(to).is_some_and(|link| link.backlog_paid <= now) {
            self.write_audit(supply, to, packet);
        }
        if let Some(link) = self.links.get_mut(to).filter(|_| packet.len() > before) {
            link.backlog_paid = now + BACKLOG_BYTE * (packet.len() - before) as u32;
        }
    }

    /// If `to` has settled other inputs, sends it the signed originals. Two of them will make a proof.
    fn write_audit(&mut self, supply: &Supply, to: Seat, packet: &mut Packet) {
        let Some(link) = self.links.get_mut(to) else { return };
        let (owed, decided) = (&mut link.owed, supply.history.frame());
        if let Some((frame, theirs)) = owed.digest.take_if(|(frame, _)| *frame <= decided) {
            match supply.history.at(frame).map(|own| own.digest().prefix() == theirs) {
                Some(true) => (owed.agreed, owed.audit) = (Some(frame), None),
                Some(false) if owed.audit.is_none() => {
                    owed.audit = Seat::new(0).map(|seat| (seat, 0, Stream::NOTHING))
                }
                _ => {}
            }
        }
        let Some((first_seat, first_term, resume)) = owed.audit.take() else { return };
        let streams = supply
            .streams
            .iter()
            .skip_while(|&(seat, term, _)| (seat, term) < (first_seat, first_term));
        for (seat, term, stream) in streams {
            let agreed = owed.agreed.unwrap_or(Stream::NOTHING);
            let from =
                if (seat, term) == (first_seat, first_term) { resume.max(agreed) } else { agreed };
            let mut next = from;
            for claim in
                stream.claims_from(from).take_while(|it| it.first() <= decided + Deadlines::LONGEST)
            {
                if packet.len() >= MAX_DATAGRAM / 2 || !packet.push(&Part::Inputs(claim.clone())) {
                    return owed.audit = Some((seat, term, next));
                }
                next = claim.last() + 1;
            }
        }
    }
}

/// The claims from `frame` up to where the newest begins. That one goes with every beat.
fn write_backlog(stream: &Stream, frame: Frame, packet: &mut Packet) {
    for claim in stream.claims_from(frame).take_while(|&claim| Some(claim) != stream.newest()) {
        if !packet.push(&Part::Inputs(claim.clone())) {
            return;
        }
    }
}
