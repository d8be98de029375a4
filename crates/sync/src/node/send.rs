//! What goes out, and in which order: inputs, then gossip, then whatever is bulky and can wait.

use std::cmp::Reverse;
use std::time::Duration;

use super::Node;
use crate::network::link::{Link, Passed};
use crate::network::routes::Wants;
use crate::protocol::mark::{Deadlines, Terms};
use crate::protocol::packet::{Care, Held, Need, Packet, Part, Relays, Report};
use crate::protocol::roll::Roll;
use crate::{PerSeat, Seat, Seats};

/// A peer that is silent and not racing gets a datagram in one beat of this many.
const IDLE_BEATS: u32 = 4;
/// A link with a shorter round trip has a beat to spare.
const NEAR: Duration = Duration::from_millis(150);
/// The streams that one peer can have relayed in a beat at the cost of everyone's redundancy.
const RELAY_SHARE: usize = 2;
/// Beats in which a frozen peer repeats its seal and votes: enough to outlast most outages.
const FROZEN_REPEATS: u32 = 5;
/// Beats between two reminders of the start, from a peer that has lost touch.
const START_BEATS: u32 = IDLE_BEATS * 8;
/// Frames that a peer has been stalled for a stream when it says so.
const STALLED: i32 = 6;
/// Beats between two digests of the settled inputs.
const DIGEST_BEATS: u32 = 20;

/// Whether a run that has gone over a link `sent` times, with no acknowledgement yet, goes again.
///
/// It is most of a datagram, and has nearly always arrived: an acknowledgement takes many frames.
fn repeats_run(sent: u32, care: Care, line_is_full: bool) -> bool {
    match care {
        _ if line_is_full => sent < 2 || sent.is_multiple_of(4),
        Care::Sparse | Care::Light => sent < 2 || sent.is_multiple_of(3),
        Care::Plain | Care::Double => sent < 3 || sent.is_multiple_of(5),
    }
}

impl Node {
    pub(super) fn transmit(&mut self, inputs_due: bool, send: &mut impl FnMut(Seat, &[u8])) {
        let now = self.now.session;
        self.uplink.refill(now, self.links.queueing(now).saturating_sub(self.downlink.queue()));
        if self.uplink.acquit() {
            self.links.rebase();
        }
        // Each datagram waits on the line for those before it, so the farthest peers go first.
        let worth_sending = self.links.iter().filter(|link| self.is_worth_sending(link));
        let mut order: Vec<Seat> = worth_sending.map(|link| link.seat).collect();
        order.sort_by_key(|&seat| Reverse(self.links.get(seat).and_then(Link::round_trip)));
        let mut packet = Packet::default();
        if inputs_due {
            self.send_beat(&order, &mut packet, send);
        }
        let members = self.log.lineup().members();
        if self.board.is_pending(members) {
            for &to in order.iter().filter(|&&to| members.contains(to)) {
                self.write_gossip(to, &mut packet, self.uplink.for_urgent());
                self.flush(to, &mut packet, true, send);
            }
        }
        self.ask_for_pieces(&mut packet, send);
        let turn = (self.beats as usize).checked_rem(order.len()).unwrap_or(0);
        order.rotate_left(turn);
        for to in order {
            self.write_bulk(to, &mut packet);
            self.flush(to, &mut packet, true, send);
        }
    }

    /// One datagram for each peer, and a second for those that ask, as far as the uplink has room.
    fn send_beat(
        &mut self,
        order: &[Seat],
        packet: &mut Packet,
        send: &mut impl FnMut(Seat, &[u8]),
    ) {
        let (report, relays) = (self.report(), self.relay_requests());
        let cares = self.cares(&relays);
        self.readout.relayed = relays.0.iter().flat_map(|it| it.needed | it.standby).collect();
        let doubled = Seats::ALL.filter(|to| self.asked_care(to) == Care::Double);
        let split = order.iter().rposition(|&to| doubled.contains(to)).map_or(0, |last| last + 1);
        let (far, near) = order.split_at(split);
        let send_first = |session: &mut Self, to: Seat, packet: &mut Packet, send: &mut _| {
            if session.can_wait_a_beat(to) {
                return;
            }
            session.write_first(
                to,
                Report { relays: relays[to], care: cares[to], ..report },
                packet,
            );
            if !doubled.contains(to) {
                session.write_standby(to, packet);
            }
            session.flush(to, packet, false, send);
        };
        far.iter().for_each(|&to| send_first(self, to, packet, send));
        for &to in far.iter().filter(|&&to| doubled.contains(to)) {
            if self.uplink.allows_doubling()
                && !self.can_wait_a_beat(to)
                && let Some(part) = self.newest_input(self.me, to, false)
            {
                packet.push(&Part::Extra);
                packet.push(&part);
                self.write_standby(to, packet);
                self.flush(to, packet, false, send);
            }
        }
        near.iter().for_each(|&to| send_first(self, to, packet, send));
    }

    /// On a full line, a near peer gets every other beat, so that the far ones don't queue behind it.
    /// If that isn't enough they all do, which is still better than a standing queue.
    fn can_wait_a_beat(&self, to: Seat) -> bool {
        let turn = self.beats.wrapping_add(to.index() as u32);
        // A peer that is being sent a snapshot has no screen to feed, and is better off with pieces.
        let link = self.links.get(to);
        let loading = link.is_some_and(|link| !link.owed.pieces.is_empty());
        if loading && !self.racing().contains(to) || self.uplink.is_drowning() {
            return !turn.is_multiple_of(IDLE_BEATS);
        }
        let near = link.and_then(Link::round_trip).is_some_and(|time| time < NEAR);
        let full = near && self.uplink.is_overdrawn() || self.uplink.is_swamped();
        (full || self.asked_care(to) == Care::Sparse) && turn % 2 == 1
    }

    fn is_worth_sending(&self, link: &Link) -> bool {
        let lineup = self.log.lineup();
        link.in_touch(self.now.session)
            || self.racing().contains(link.seat) && self.ending().is_none()
            || lineup.members().contains(link.seat) && self.beats.is_multiple_of(IDLE_BEATS)
    }

    /// What `seat` last reported, unless that is too long ago to go by.
    pub(super) fn fresh_report(&self, seat: Seat) -> Option<Report> {
        self.links.get(seat).filter(|link| link.in_touch(self.now.session))?.report().copied()
    }

    fn asked_care(&self, seat: Seat) -> Care {
        self.fresh_report(seat).map_or(Care::Plain, |its| its.care)
    }

    pub(super) fn flush(
        &mut self,
        to: Seat,
        packet: &mut Packet,
        burst: bool,
        send: &mut impl FnMut(Seat, &[u8]),
    ) {
        if let Some(link) = self.links.get_mut(to).filter(|_| !packet.is_empty()) {
            let datagram = link.seal(packet, self.now);
            self.uplink.spend(datagram.len(), burst);
            self.readout.totals.sent_bytes += datagram.len() as u64;
            send(to, datagram);
        }
    }

    fn report(&self) -> Report {
        let need = match (self.ending(), self.recovery.is_needed() && !self.has_failed_closed()) {
            (Some(_), _) => Need::Nothing,
            _ if self.finale.is_leaving() => Need::Leave,
            (None, true) => Need::Snapshot,
            (None, false) => Need::Inputs,
        };
        let (height, held) = (self.log.height(), Held::new(&self.streams.held()));
        let signed = self.streams.signed();
        Report {
            transit: [0; 2],
            care: Care::Plain,
            height,
            need,
            late: self.overdue(STALLED),
            relays: Relays::default(),
            unanchored: self.racing().filter(|seat| signed[seat] < held.of(seat)),
            heard: self.heard(),
            held,
            terms: Terms(PerSeat::from_fn(|it| {
                Some(self.streams.followed_term(it)).filter(|&it| it > 0)
            })),
        }
    }

    /// The streams that have stalled the screen for this many frames, by no fault of this peer's line.
    fn overdue(&self, frames: i32) -> Seats {
        let excused = self.downlink.is_full() || self.recovery.is_rejoining();
        if excused { Seats::NONE } else { self.older_than(self.budget() + frames) }
    }

    /// What each sender is asked to spend: what its link needs, as far as the downlink has room.
    fn cares(&self, relays: &PerSeat<Relays>) -> PerSeat<Care> {
        let needed = relays.0.iter().map(|it| it.needed.len()).sum();
        let mut extras = self.downlink.extras().saturating_sub(needed);
        PerSeat::from_fn(|seat| match self.links.get(seat).map(|link| link.margin.care()) {
            _ if self.downlink.is_full() => Care::Sparse,
            Some(Care::Double) if extras == 0 => Care::Plain,
            care => {
                extras -= usize::from(care == Some(Care::Double));
                care.unwrap_or_default()
            }
        })
    }

    fn relay_requests(&mut self) -> PerSeat<Relays> {
        let (now, lineup, held) = (self.now.session, self.log.lineup(), self.streams.held());
        let term = |seat| self.streams.followed_term(seat);
        let unfinished = |seat| {
            let tenure = lineup.term(seat, term(seat));
            // A restarted peer needs what its earlier life signed, too.
            let own = seat == self.me && tenure.is_some_and(|it| it.life == self.life);
            !own && tenure.is_some_and(|it| it.cut.is_none_or(|last| held[seat] < last))
        };
        // A suspended seat that this peer can't hear must be able to show it that it is back.
        let reports = self.links.iter().filter_map(|link| self.fresh_report(link.seat));
        let heard_by_others: Seats = reports.flat_map(|its| its.heard).collect();
        let returning = heard_by_others - self.links.seats(|link| link.in_touch(now));
        let jurors = self.history.at(self.history.confirmed()).map_or(Seats::NONE, Roll::jurors);
        let racing =
            self.racing() | if self.recovery.is_rejoining() { Seats::NONE } else { jurors };
        let racing = racing.filter(|seat| held[seat] <= self.due() + Deadlines::LONGEST);
        let condemned: Seats = self.seals.condemned().map(|(seat, _)| seat).collect();
        let awaited = (racing | condemned | returning & lineup.members()).filter(unfinished);
        let wants = Wants {
            awaited: if self.ending().is_some() { Seats::NONE } else { awaited },
            urgent: self.overdue(1),
            held: PerSeat::from_fn(|seat| (term(seat), held[seat])),
            extras: self.downlink.extras(),
        };
        self.routes.requests(&wants, &self.links, now)
    }

    /// A beat's first datagram: the newest inputs of each stream that `to` gets from here, and the report.
    fn write_first(&mut self, to: Seat, report: Report, packet: &mut Packet) {
        let Some(link) = self.links.get(to) else { return };
        let (now, asked) = (self.now.session, self.asked_care(to));
        let unanchored = report.unanchored | self.routes.unanchored[to];
        let report = Report { transit: link.transit(now), unanchored, ..report };
        let relayed = self.fresh_report(to).map_or(Seats::NONE, |its| its.relays.needed);
        let own = self.newest_input(self.me, to, true);
        let late = report.late;
        let calm =
            asked == Care::Light && (late | report.relays.needed | report.unanchored).is_empty();
        let turn = self.beats.wrapping_add(to.index() as u32);
        if own.is_none() || !calm || turn.is_multiple_of(2) {
            packet.push(&Part::Report(report));
        }
        if !self.log.lineup().members().contains(to) {
            return;
        }
        own.map(|part| packet.push(&part));
        let relayed = relayed.without(self.me);
        // A full line sends in every other beat, and each stream must still get to go first.
        let first = turn as usize / 2 % relayed.len().max(1);
        let in_turn = relayed.iter().cycle().skip(first).take(relayed.len());
        let mut may_overdraw = true;
        for (count, seat) in in_turn.enumerate() {
            let affordable = count < RELAY_SHARE || self.uplink.allows_standby();
            // Without the inputs that this peer's seal names, the ruling would leave it out. But only
            // one stream at a time may overdraw the line: liars can accuse every seat.
            let sealed_on = self.fresh_report(to).is_some_and(|its| {
                self.seals.seal(self.me, seat, its.term(seat)) > Some(its.held.of(seat))
            });
            let paid_for = affordable && packet.len() < self.uplink.for_relaying();
            if (paid_for || sealed_on && std::mem::take(&mut may_overdraw))
                && let Some(part) = self.newest_input(seat, to, true)
            {
                packet.push(&part);
            }
        }
        if turn.is_multiple_of(DIGEST_BEATS) && self.log.started() && !self.recovery.is_rejoining()
        {
            packet.push(&Part::Digest(self.history.frame(), self.history.roll().digest().prefix()));
        }
        // Restarted peers that this one can't hear must still learn that the race has begun.
        if self.beats % START_BEATS / 2 == IDLE_BEATS / 2 * to.index() as u32
            && self.finale.is_out_of_touch()
            && self.fresh_report(to).is_none()
            && let Some(start) = self.log.entries().first()
        {
            packet.push(&Part::Ruled(Box::new(start.clone())));
        }
        self.board.write_receipts(to, packet);
        // Riding along saves a datagram, but holds up the inputs behind it on the line.
        if asked <= Care::Light || !late.is_empty() {
            self.write_gossip(to, packet, self.uplink.for_riding_along());
        }
    }

    /// Adds the streams that `to` gets from here as a second path, if the uplink has room to spare.
    fn write_standby(&mut self, to: Seat, packet: &mut Packet) {
        for seat in
            self.fresh_report(to).map_or(Seats::NONE, |its| its.relays.standby - its.relays.needed)
        {
            if seat != self.me
                && self.uplink.allows_standby()
                && let Some(part) = self.newest_input(seat, to, true)
            {
                packet.push(&part);
            }
        }
    }

    /// The least that takes `to` to the end of `seat`'s stream, if it isn't there.
    fn newest_input(&mut self, seat: Seat, to: Seat, first: bool) -> Option<Part> {
        let theirs = self.fresh_report(to);
        let followed = self.streams.followed_term(seat);
        let lacks = |its: &Report| {
            self.streams.get(seat, its.term(seat)).is_some_and(|it| it.signed() > its.held.of(seat))
        };
        let (term, theirs) = match theirs {
            Some(its) if its.need == Need::Nothing => return None,
            Some(its) if lacks(&its) => (its.term(seat), theirs),
            // It will follow a seat's new term a moment before its reports say so.
            Some(its) if seat != self.me || its.term(seat) >= followed => return None,
            _ => (followed, None),
        };
        let racing = self.racing();
        let (link, stream) = (self.links.get_mut(to)?, self.streams.get(seat, term)?);
        let claim = stream.newest()?;
        // To a peer that is stalled on a gap, the newest is no use, and its backlog may wait long on a
        // full line. So it gets the claims from there on in turn, at the same cost.
        let stalled_at = theirs
            .filter(|its| its.late.contains(seat) && racing.contains(to))
            .map(|its| its.held.of(seat) + 1);
        if let Some(gap) = stalled_at.filter(|&gap| gap < claim.first()) {
            let next = Some(link.refill[seat]).filter(|next| (gap..=stream.held()).contains(next));
            if let Some(older) = stream.claim_for(next.unwrap_or(gap)) {
                link.refill[seat] = older.last() + 1;
                return Some(Part::Inputs(older.clone()));
            }
        }
        let (signed, passed) = (claim.run.body.last, &mut link.passed[seat]);
        let sent = if passed.run == signed { passed.repeats } else { 0 };
        *passed = Passed { run: signed, repeats: sent + u32::from(first) };
        let whole = theirs.is_none_or(|its| {
            let lacks = its.held.of(seat) < signed
                && first
                && repeats_run(sent, its.care, self.uplink.is_overdrawn());
            lacks || its.unanchored.contains(seat)
        });
        Some(match claim.same.filter(|_| !whole) {
            Some((_, link)) => Part::Same(seat, claim.last(), link),
            None => Part::Inputs(claim.clone()),
        })
    }

    fn write_gossip(&mut self, to: Seat, packet: &mut Packet, limit: usize) {
        if let Some(link) = self.links.get(to) {
            let repeats = if self.history.frame() + self.budget() + STALLED < self.due() {
                FROZEN_REPEATS
            } else {
                1
            };
            self.board.write(link, packet, limit, repeats, self.now.session);
        }
    }
}
