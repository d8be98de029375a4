//! What a peer that is behind, away or misled is sent: rulings, snapshots and old inputs.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use super::resend::Resend;
use super::scheduler::Class;
use super::{Network, Supply};
use crate::protocol::mark::Deadlines;
use crate::protocol::packet::{Need, Packet, Part, Report};
use crate::protocol::ruling::Height;
use crate::protocol::run::MIN_RUN;
use crate::protocol::snapshot::{PieceId, Snapshot};
use crate::protocol::stream::Stream;
use crate::tuning::{PIECES_IN_FLIGHT, SERVING};
use crate::{Bytes, Frame, Seat, Time};

/// What each byte of old inputs costs a peer, and how far it may run into debt. One that only
/// pretends to be behind gets 32 kbit/s.
const BACKLOG_BYTE: Duration = Duration::from_micros(250);
const BACKLOG_CREDIT: Duration = Duration::from_secs(4);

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
        let is_member = supply.log.lineup().members().contains(to);
        // A removed seat's report counts for nothing else, but it must be told.
        let link = self.links.get(to).filter(|link| link.in_touch(self.now.session));
        let Some(&report) = link.and_then(|link| link.report()) else {
            // Restarted peers that this one can't hear must still learn that the race has begun.
            if supply.situation.is_out_of_touch && is_member {
                self.write_rulings(supply, to, 0..supply.log.height().min(1), packet);
            }
            return;
        };
        if report.need == Need::Nothing {
            return;
        }
        self.write_rulings(supply, to, report.height..supply.log.height(), packet);
        if is_member {
            let is_racing = supply.situation.racing.contains(to);
            let class = if is_racing { Class::Bulk(to) } else { Class::Returning };
            // A fork must come to light first, or its victims would be removed as divergent.
            self.write_audit(supply, to, class, packet);
            self.write_backlog(supply, (to, &report), class, packet);
            self.write_snapshot(supply, (to, &report), class, packet);
        }
    }

    fn write_rulings(
        &mut self,
        supply: &Supply,
        to: Seat,
        lacked: Range<Height>,
        packet: &mut Packet,
    ) {
        let Some(link) = self.links.get_mut(to) else { return };
        let (now, answer_due) = (self.now.session, link.answer_due());
        let (next, resend) = &mut link.owed.ruling;
        if *next <= lacked.start {
            *resend = Resend::default();
        }
        let (class, is_due) = (Class::of_sending(resend.sends, to), resend.is_due(answer_due, now));
        // Nothing else is of use to a peer whose log is short. Liars can use up the share for gossip, and
        // a seat that doesn't know that it is out uses up its own, by asking for every relay.
        let is_away = (supply.log.lineup().members() - supply.situation.racing).contains(to);
        let is_pressing = is_away || class == Class::Gossip;
        for height in if is_due { lacked.start } else { *next }..lacked.end {
            let entry = Box::new(supply.log.entries()[height as usize].clone());
            let class = if is_pressing && !self.scheduler.allows(class, packet) {
                Class::Returning
            } else {
                class
            };
            if !self.scheduler.push(class, packet, &Part::Ruled(entry)) {
                return;
            }
            resend.sends += u32::from(height == lacked.start);
            (*next, resend.since) = (height + 1, now);
        }
    }

    /// The claims that the cursors have yet to pass, but for the newest. That one goes with every beat.
    fn write_backlog(
        &mut self,
        supply: &Supply,
        (to, its): (Seat, &Report),
        class: Class,
        packet: &mut Packet,
    ) {
        let (now, Some(link)) = (self.now.session, self.links.get_mut(to)) else { return };
        // A peer that is about to load a snapshot has no use for what came before it.
        let floor = supply.situation.horizon - (MIN_RUN + 2);
        let is_of_use = |seat| its.need != Need::Snapshot || its.held.of(seat) >= floor;
        for seat in its.relays.needed.with(self.me).filter(is_of_use) {
            let Some(stream) = supply.streams.get(seat, its.term(seat)) else { continue };
            let cursor = &mut link.owed.cursors[seat];
            while let Some(claim) = cursor.older(stream)
                && link.backlog.left(now) < BACKLOG_CREDIT
                && let before = packet.len()
                && self.scheduler.push(class, packet, &Part::of(claim, true))
            {
                cursor.handle_older(claim, now);
                link.backlog.charge(BACKLOG_BYTE * (packet.len() - before) as u32, now);
            }
        }
    }

    /// An offer of the newest snapshot, and the pieces that were asked for.
    fn write_snapshot(
        &mut self,
        supply: &Supply,
        (to, its): (Seat, &Report),
        class: Class,
        packet: &mut Packet,
    ) {
        let (now, Some(link)) = (self.now.session, self.links.get_mut(to)) else { return };
        let (answer_due, owed) = (link.answer_due(), &mut link.owed);
        // An offer is as long as a piece, and must not take the turns of pieces on a full line.
        let wait = if owed.pieces.is_empty() { answer_due } else { 2 * answer_due };
        if its.need != Need::Snapshot {
            owed.offer = Resend::default();
        } else if supply.situation.has_state
            && owed.offer.is_due(wait, now)
            && self.scheduler.push(
                class,
                packet,
                &Part::Offer(supply.certificate.cloned().map(Box::new)),
            )
        {
            owed.offer.handle_send(now);
        }
        if owed.snapshot.take_if(|(_, busy)| now - *busy > SERVING).is_some() {
            owed.pieces.clear();
        }
        while let Some((snapshot, busy)) = &mut owed.snapshot
            && let Some(&id) = owed.pieces.front()
        {
            let piece = |bytes: &[u8]| Part::Piece(snapshot.checkpoint.frame, id, bytes.to_vec());
            if snapshot.piece(id).is_some_and(|it| !self.scheduler.push(class, packet, &piece(it)))
            {
                break;
            }
            owed.pieces.pop_front();
            *busy = now;
        }
    }

    /// If `to` has settled other inputs, or is stuck, sends it the signed originals. Two of them will make a proof.
    fn write_audit(&mut self, supply: &Supply, to: Seat, class: Class, packet: &mut Packet) {
        let Some(link) = self.links.get_mut(to) else { return };
        let (owed, decided) = (&mut link.owed, supply.history.frame());
        if let Some((frame, theirs)) = owed.digest.take_if(|(frame, _)| *frame <= decided) {
            match supply.history.at(frame).map(|own| own.digest().prefix() == theirs) {
                // A forked verdict can keep a peer from ever deciding a frame that differs.
                Some(true) if owed.agreed == Some(frame) => {
                    owed.is_stuck = true;
                    owed.audit = owed.audit.or(Seat::new(0).map(|seat| (seat, 0, Stream::NOTHING)));
                }
                Some(true) => (owed.agreed, owed.audit, owed.is_stuck) = (Some(frame), None, false),
                Some(false) if owed.audit.is_none() => {
                    owed.is_stuck = false;
                    owed.audit = Seat::new(0).map(|seat| (seat, 0, Stream::NOTHING))
                }
                _ => {}
            }
        }
        let Some((first_seat, first_term, resume)) = owed.audit.take() else { return };
        let until = owed.agreed.filter(|_| owed.is_stuck).map_or(decided, |stuck| stuck + 1);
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
                stream.claims_from(from).take_while(|it| it.first() <= until + Deadlines::LONGEST)
            {
                if !self.scheduler.push(class, packet, &Part::of(claim, true)) {
                    return owed.audit = Some((seat, term, next));
                }
                next = claim.last() + 1;
            }
        }
    }
}
