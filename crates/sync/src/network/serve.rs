//! What a peer that is behind or away is sent: rulings, snapshots and old inputs.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use super::cursor::Cursor;
use super::link::Link;
use super::resend::Resend;
use super::scheduler::Class;
use super::{Network, Supply};
use crate::protocol::packet::{Need, Packet, Part, Report};
use crate::protocol::ruling::Height;
use crate::protocol::run::MIN_RUN;
use crate::protocol::snapshot::{PieceId, Snapshot};
use crate::tuning::{FETCH_PATIENCE, PIECES_IN_FLIGHT};
use crate::{Frame, PerSeat, Seat, Time};

/// What each byte of old inputs costs a peer, and how far it may run into debt. One that only
/// pretends to be behind gets 32 kbit/s.
const BACKLOG_BYTE: Duration = Duration::from_micros(250);
const BACKLOG_CREDIT: Duration = Duration::from_secs(8);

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

    /// The frames of the snapshots that are being fetched from here. The inputs since will be needed next.
    pub fn served(&self) -> impl Iterator<Item = Frame> {
        self.links.iter().filter_map(Link::served)
    }

    /// What a peer that is behind or away needs, as far as the uplink has room.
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
            let class = |otherwise| if is_racing { Class::Bulk(to) } else { otherwise };
            self.write_backlog(supply, (to, &report), class(Class::Backlog), packet);
            self.write_snapshot(supply, (to, &report), class(Class::Returning), packet);
        }
    }

    /// The next ruling for a peer that has been sent it many times. That goes before a beat's inputs, since a line
    /// with a short queue drops whatever comes behind them, every time.
    pub(super) fn write_overdue_ruling(&mut self, supply: &Supply, to: Seat, packet: &mut Packet) {
        let is_overdue = self.links.get(to).is_some_and(|link| link.owed.ruling.1.sends % 4 == 3);
        if let Some(its) = self.fresh_report(to).filter(|_| is_overdue) {
            let next = its.height..supply.log.height().min(its.height.saturating_add(1));
            self.write_rulings(supply, to, next, packet);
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
        // Nothing else is of use to a peer whose log is short. So it may draw on a second share.
        let is_away = (supply.log.lineup().members() - supply.situation.racing).contains(to);
        let is_pressing = is_away || class == Class::Urgent(to);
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
    /// The oldest frames go first, whoever signed them, since a peer is stuck at the first that it lacks (*Fair*).
    fn write_backlog(
        &mut self,
        supply: &Supply,
        (to, its): (Seat, &Report),
        class: Class,
        packet: &mut Packet,
    ) {
        let (now, Some(link)) = (self.now.session, self.links.get_mut(to)) else { return };
        // One that hears nothing from here would have its credit spent before it could use it.
        if its.transit == [0; 2] && link.round_trip().is_some() {
            return;
        }
        // A peer that is about to load a snapshot has no use for what came before it.
        let floor =
            link.served().into_iter().fold(supply.situation.horizon, Frame::min) - (MIN_RUN + 2);
        let is_of_use = |seat| its.need != Need::Snapshot || its.held.of(seat) >= floor;
        let seats = its.relays.needed.with(self.me).filter(is_of_use);
        let older = |cursors: &PerSeat<Cursor>, seat| {
            cursors[seat].older(supply.streams.get(seat, its.term(seat))?)
        };
        while link.debts.backlog.left(now) < BACKLOG_CREDIT
            && let lacked = seats.iter().filter_map(|seat| older(&link.owed.cursors, seat))
            && let Some(claim) = lacked.min_by_key(|claim| claim.first())
            && let before = packet.len()
            && self.scheduler.push(class, packet, &Part::of(claim, true))
        {
            link.owed.cursors[claim.seat()].handle_older(claim, now);
            link.debts.backlog.charge(BACKLOG_BYTE * (packet.len() - before) as u32, now);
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
        // The fetcher must give up first.
        if owed.snapshot.take_if(|(_, busy)| now - *busy > 2 * FETCH_PATIENCE).is_some() {
            owed.pieces.clear();
        }
        while let Some((snapshot, busy)) = &mut owed.snapshot
            && let Some(&id) = owed.pieces.front()
            && self.quota.allows_a_piece(to, now)
        {
            let piece = |bytes: &[u8]| Part::Piece(snapshot.checkpoint.frame, id, bytes.to_vec());
            if snapshot.piece(id).is_some_and(|it| !self.scheduler.push(class, packet, &piece(it)))
            {
                break;
            }
            owed.pieces.pop_front();
            self.quota.handle_piece(to, now);
            *busy = now;
        }
    }
}
