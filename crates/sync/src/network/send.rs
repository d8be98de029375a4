//! What goes out, and in which order: inputs, then gossip, then whatever is bulky and can wait.

use std::cmp::Reverse;
use std::time::Duration;

use super::Network;
use super::link::{Link, Passed};
use super::routes::Wants;
use crate::base::time::Beat;
use crate::protocol::checkpoint::CheckpointCertificate;
use crate::protocol::log::Log;
use crate::protocol::mark::Terms;
use crate::protocol::packet::{Care, Held, Need, Packet, Part, Relays, Report};
use crate::protocol::roll::history::History;
use crate::protocol::seals::Seals;
use crate::protocol::streams::Streams;
use crate::{Frame, MAX_SEATS, PerSeat, Seat, Seats, Signature};

/// A peer that is silent and not racing gets a datagram in one beat of this many.
const IDLE_BEATS: u32 = 4;
/// A link with a shorter round trip has a beat to spare.
const NEAR: Duration = Duration::from_millis(150);
/// The streams that one peer can have relayed in a beat at the cost of everyone's redundancy.
const RELAY_SHARE: usize = 2;
/// Beats in which a frozen peer repeats its seal and votes: enough to outlast most outages.
const FROZEN_REPEATS: u32 = 5;
/// Beats between two digests of the settled inputs.
const DIGEST_BEATS: u32 = 20;

/// All that this peer has to give the others.
pub struct Supply<'a> {
    pub log: &'a Log,
    pub seals: &'a Seals<Signature>,
    pub streams: &'a Streams,
    pub history: &'a History,
    /// The newest certified checkpoint.
    pub certificate: Option<&'a CheckpointCertificate>,
    pub situation: Situation,
}

/// How things stand with this peer.
pub struct Situation {
    pub beat: Beat,
    pub need: Need,
    /// The seats whose inputs count.
    pub racing: Seats,
    /// Nobody will load a snapshot from before this frame.
    pub horizon: Frame,
    /// It is not rejoining, so its history and certificates are worth passing on.
    pub has_state: bool,
    /// Its screen has been stalled for a while.
    pub is_frozen: bool,
    pub is_out_of_touch: bool,
}

/// The streams that this peer wants of the others.
pub struct Demand {
    /// It needs more of these.
    pub awaited: Seats,
    /// They are stalling its screen, and have been doing so for a while.
    pub urgent: Seats,
    pub late: Seats,
}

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

impl Network {
    /// Sends what is due: the newest inputs and a report if there is a `demand`, and `asks` for pieces.
    pub fn transmit(
        &mut self,
        supply: &Supply,
        demand: Option<Demand>,
        asks: Vec<(Seat, Part)>,
        send: &mut impl FnMut(Seat, &[u8]),
    ) {
        let now = self.now.session;
        self.uplink.refill(now, self.bloat.queue(), self.downlink.queue());
        // Each datagram waits on the line for those before it, so the farthest peers go first.
        let worth_sending = self.links.iter().filter(|link| self.is_worth_sending(supply, link));
        let mut order: Vec<Seat> = worth_sending.map(|link| link.seat).collect();
        order.sort_by_key(|&seat| Reverse(self.links.get(seat).and_then(Link::round_trip)));
        let mut packet = Packet::default();
        if let Some(demand) = demand {
            self.send_beat(supply, &demand, &order, &mut packet, send);
        }
        let members = supply.log.lineup().members();
        if self.gossip.is_pending(members) {
            for &to in order.iter().filter(|&&to| members.contains(to)) {
                self.write_gossip(supply, to, &mut packet, self.uplink.for_urgent());
                self.flush(to, &mut packet, true, send);
            }
        }
        for (to, ask) in asks {
            packet.push(&ask);
            self.flush(to, &mut packet, true, send);
        }
        let turn = supply.situation.beat.turn(order.len(), 1);
        order.rotate_left(turn);
        for to in order {
            self.write_bulk(supply, to, &mut packet);
            self.flush(to, &mut packet, true, send);
        }
    }

    /// One datagram for each peer, and a second for those that ask, as far as the uplink has room.
    fn send_beat(
        &mut self,
        supply: &Supply,
        demand: &Demand,
        order: &[Seat],
        packet: &mut Packet,
        send: &mut impl FnMut(Seat, &[u8]),
    ) {
        let (report, relays) =
            (self.report(supply, demand.late), self.relay_requests(supply, demand));
        let cares = self.cares(&relays);
        self.meter.relayed = relays.0.iter().flat_map(|it| it.needed | it.standby).collect();
        let doubled = Seats::ALL.filter(|to| self.asked_care(to) == Care::Double);
        let split = order.iter().rposition(|&to| doubled.contains(to)).map_or(0, |last| last + 1);
        let (far, near) = order.split_at(split);
        let send_first = |network: &mut Self, to: Seat, packet: &mut Packet, send: &mut _| {
            if network.can_wait_a_beat(supply, to) {
                return;
            }
            network.write_first(
                supply,
                to,
                Report { relays: relays[to], care: cares[to], ..report },
                packet,
            );
            if !doubled.contains(to) {
                network.write_standby(supply, to, packet);
            }
            network.flush(to, packet, false, send);
        };
        far.iter().for_each(|&to| send_first(self, to, packet, send));
        for &to in far.iter().filter(|&&to| doubled.contains(to)) {
            if self.uplink.allows_doubling()
                && !self.can_wait_a_beat(supply, to)
                && let Some(part) = self.newest_input(supply, self.me, to, false)
            {
                packet.push(&Part::Extra);
                packet.push(&part);
                self.write_standby(supply, to, packet);
                self.flush(to, packet, false, send);
            }
        }
        near.iter().for_each(|&to| send_first(self, to, packet, send));
    }

    /// On a full line, a near peer gets every other beat, so that the far ones don't queue behind it.
    /// If that isn't enough they all do, which is still better than a standing queue.
    fn can_wait_a_beat(&self, supply: &Supply, to: Seat) -> bool {
        let beat = supply.situation.beat.staggered(to);
        // A peer that is being sent a snapshot has no screen to feed, and is better off with pieces.
        let link = self.links.get(to);
        let loading = link.is_some_and(|link| !link.owed.pieces.is_empty());
        if loading && !supply.situation.racing.contains(to) || self.uplink.is_drowning() {
            return !beat.is_every(IDLE_BEATS);
        }
        let near = link.and_then(Link::round_trip).is_some_and(|time| time < NEAR);
        let full = near && self.uplink.is_overdrawn() || self.uplink.is_swamped();
        (full || self.asked_care(to) == Care::Sparse) && !beat.is_every(2)
    }

    fn is_worth_sending(&self, supply: &Supply, link: &Link) -> bool {
        let lineup = supply.log.lineup();
        link.in_touch(self.now.session)
            || supply.situation.racing.contains(link.seat) && supply.situation.need != Need::Nothing
            || lineup.members().contains(link.seat) && supply.situation.beat.is_every(IDLE_BEATS)
    }

    fn asked_care(&self, seat: Seat) -> Care {
        self.fresh_report(seat).map_or(Care::Plain, |its| its.care)
    }

    fn flush(
        &mut self,
        to: Seat,
        packet: &mut Packet,
        burst: bool,
        send: &mut impl FnMut(Seat, &[u8]),
    ) {
        if let Some(link) = self.links.get_mut(to).filter(|_| !packet.is_empty()) {
            let datagram = link.seal(packet, self.now);
            self.uplink.spend(datagram.len(), burst);
            self.meter.sent_bytes += datagram.len() as u64;
            send(to, datagram);
        }
    }

    fn report(&self, supply: &Supply, late: Seats) -> Report {
        let (height, held) = (supply.log.height(), Held::new(&supply.streams.held()));
        let signed = supply.streams.signed();
        Report {
            transit: [0; 2],
            care: Care::Plain,
            height,
            need: supply.situation.need,
            late,
            relays: Relays::default(),
            unanchored: supply.situation.racing.filter(|seat| signed[seat] < held.of(seat)),
            heard: self.heard(supply.log),
            held,
            terms: Terms(PerSeat::from_fn(|it| {
                Some(supply.streams.followed_term(it)).filter(|&it| it > 0)
            })),
        }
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

    fn relay_requests(&mut self, supply: &Supply, demand: &Demand) -> PerSeat<Relays> {
        let held = supply.streams.held();
        let wants = Wants {
            awaited: demand.awaited,
            urgent: demand.urgent,
            held: PerSeat::from_fn(|seat| (supply.streams.followed_term(seat), held[seat])),
            extras: self.downlink.extras(),
        };
        self.routes.requests(&wants, &self.links, self.now.session)
    }

    /// A beat's first datagram: the newest inputs of each stream that `to` gets from here, and the report.
    fn write_first(&mut self, supply: &Supply, to: Seat, report: Report, packet: &mut Packet) {
        let Some(link) = self.links.get(to) else { return };
        let (now, asked) = (self.now.session, self.asked_care(to));
        let unanchored = report.unanchored | self.routes.unanchored[to];
        let report = Report { transit: link.transit(now), unanchored, ..report };
        let relayed = self.fresh_report(to).map_or(Seats::NONE, |its| its.relays.needed);
        let own = self.newest_input(supply, self.me, to, true);
        let late = report.late;
        let calm =
            asked == Care::Light && (late | report.relays.needed | report.unanchored).is_empty();
        let beat = supply.situation.beat.staggered(to);
        if own.is_none() || !calm || beat.is_every(2) {
            packet.push(&Part::Report(report));
        }
        if !supply.log.lineup().members().contains(to) {
            return;
        }
        own.map(|part| packet.push(&part));
        let relayed = relayed.without(self.me);
        // A full line sends in every other beat, and each stream must still get to go first.
        let first = beat.turn(relayed.len(), 2);
        let in_turn = relayed.iter().cycle().skip(first).take(relayed.len());
        let mut may_overdraw = true;
        for (count, seat) in in_turn.enumerate() {
            let affordable = count < RELAY_SHARE || self.uplink.allows_standby();
            // Without the inputs that this peer's seal names, the ruling would leave it out. But only
            // one stream at a time may overdraw the line: liars can accuse every seat.
            let sealed_on = self.fresh_report(to).is_some_and(|its| {
                supply.seals.seal(self.me, seat, its.term(seat)) > Some(its.held.of(seat))
            });
            let paid_for = affordable && packet.len() < self.uplink.for_relaying();
            if (paid_for || sealed_on && std::mem::take(&mut may_overdraw))
                && let Some(part) = self.newest_input(supply, seat, to, true)
            {
                packet.push(&part);
            }
        }
        if beat.is_every(DIGEST_BEATS) && supply.log.started() && supply.situation.has_state {
            packet.push(&Part::Digest(
                supply.history.frame(),
                supply.history.roll().digest().prefix(),
            ));
        }
        // Restarted peers that this one can't hear must still learn that the race has begun.
        if supply.situation.beat.turn(MAX_SEATS * IDLE_BEATS as usize / 2, 2)
            == IDLE_BEATS as usize / 2 * to.index()
            && supply.situation.is_out_of_touch
            && self.fresh_report(to).is_none()
            && let Some(start) = supply.log.entries().first()
        {
            packet.push(&Part::Ruled(Box::new(start.clone())));
        }
        self.gossip.write_receipts(to, packet);
        // Riding along saves a datagram, but holds up the inputs behind it on the line.
        if asked <= Care::Light || !late.is_empty() {
            self.write_gossip(supply, to, packet, self.uplink.for_riding_along());
        }
    }

    /// Adds the streams that `to` gets from here as a second path, if the uplink has room to spare.
    fn write_standby(&mut self, supply: &Supply, to: Seat, packet: &mut Packet) {
        for seat in
            self.fresh_report(to).map_or(Seats::NONE, |its| its.relays.standby - its.relays.needed)
        {
            if seat != self.me
                && self.uplink.allows_standby()
                && let Some(part) = self.newest_input(supply, seat, to, true)
            {
                packet.push(&part);
            }
        }
    }

    /// The least that takes `to` to the end of `seat`'s stream, if it isn't there.
    fn newest_input(&mut self, supply: &Supply, seat: Seat, to: Seat, first: bool) -> Option<Part> {
        let theirs = self.fresh_report(to).copied();
        let followed = supply.streams.followed_term(seat);
        let lacks = |its: &Report| {
            supply
                .streams
                .get(seat, its.term(seat))
                .is_some_and(|it| it.signed() > its.held.of(seat))
        };
        let (term, theirs) = match theirs {
            Some(its) if its.need == Need::Nothing => return None,
            Some(its) if lacks(&its) => (its.term(seat), theirs),
            // It will follow a seat's new term a moment before its reports say so.
            Some(its) if seat != self.me || its.term(seat) >= followed => return None,
            _ => (followed, None),
        };
        let racing = supply.situation.racing;
        let (link, stream) = (self.links.get_mut(to)?, supply.streams.get(seat, term)?);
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

    fn write_gossip(&mut self, supply: &Supply, to: Seat, packet: &mut Packet, limit: usize) {
        if let Some(link) = self.links.get(to) {
            let repeats = if supply.situation.is_frozen { FROZEN_REPEATS } else { 1 };
            self.gossip.write(link, packet, limit, repeats, self.now.session);
        }
    }
}
