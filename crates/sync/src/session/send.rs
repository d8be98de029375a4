//! What goes out, and in which order: inputs, then gossip, then whatever is bulky and can wait.

use std::cmp::Reverse;
use std::time::Duration;

use super::Session;
use crate::inputs::Streams;
use crate::link::Link;
use crate::link::packet::{Held, MAX_DATAGRAM, Need, Packet, Part, Report};
use crate::pacing::FRAME;
use crate::rulings::lineup::Lineup;
use crate::{Bytes, Frame, Game, Seat, Seats};

/// A peer that is silent and not racing gets a datagram in one beat of this many.
const IDLE_BEATS: u32 = 4;
/// Beats between two digests of the settled inputs.
const DIGEST_BEATS: u32 = 20;
/// A snapshot that nobody has asked for in this long is no longer being served.
const SERVING: Duration = Duration::from_secs(3);

fn short(digest: crate::timeline::Digest) -> Bytes<8> {
    Bytes(std::array::from_fn(|at| digest.0[at]))
}

impl<G: Game> Session<G> {
    pub(super) fn transmit(&mut self, inputs_due: bool, send: &mut impl FnMut(Seat, &[u8])) {
        let now = self.now.session;
        self.uplink.refill(now);
        // Each datagram waits on the line for those before it, so the farthest peers go first.
        let mut order: Vec<Seat> = self
            .links
            .iter()
            .filter(|link| self.is_worth_sending(link))
            .map(|link| link.seat)
            .collect();
        order.sort_by_key(|&seat| Reverse(self.links.get(seat).and_then(Link::round_trip)));
        let mut packet = Packet::default();
        if inputs_due {
            let (report, relay) = (self.report(), self.relay_requests());
            for &to in &order {
                self.write_inputs(to, Report { relay: relay[to], ..report }, &mut packet);
                self.flush(to, &mut packet, send);
            }
        }
        let members = self.log.lineup().members();
        if self.board.is_pending(members) {
            for &to in order.iter().filter(|&&to| members.contains(to)) {
                if let Some(link) = self.links.get(to) {
                    self.board.write(link, &mut packet, self.uplink.spare_borrowing(), now);
                }
                self.flush(to, &mut packet, send);
            }
        }
        self.ask_for_pieces(&mut packet, send);
        let turn = (self.beats as usize).checked_rem(order.len()).unwrap_or(0);
        order.rotate_left(turn);
        for to in order {
            self.write_bulk(to, &mut packet);
            self.flush(to, &mut packet, send);
        }
    }

    fn is_worth_sending(&self, link: &Link) -> bool {
        let lineup = self.log.lineup();
        link.in_touch(self.now.session)
            || lineup.active().contains(link.seat) && self.ending().is_none()
            || lineup.members().contains(link.seat) && self.beats.is_multiple_of(IDLE_BEATS)
    }

    fn flush(&mut self, to: Seat, packet: &mut Packet, send: &mut impl FnMut(Seat, &[u8])) {
        if let Some(link) = self.links.get_mut(to).filter(|_| !packet.is_empty()) {
            let datagram = link.seal(packet, self.now);
            self.uplink.spend(datagram.len());
            send(to, datagram);
        }
    }

    fn report(&self) -> Report {
        let need = match (self.ending(), self.recovery.is_needed()) {
            (Some(_), _) => Need::Nothing,
            (None, true) => Need::Snapshot,
            (None, false) => Need::Inputs,
        };
        let (height, held) = (self.log.height(), Held::new(&self.streams.held()));
        Report {
            transit: [0; 2],
            height,
            need,
            late: self.lateness.complaints(),
            relay: Seats::NONE,
            unanchored: self.routes.unanchored,
            held,
        }
    }

    fn relay_requests(&mut self) -> crate::PerSeat<Seats> {
        let (lineup, held) = (self.log.lineup(), self.streams.held());
        // A restarted peer needs what its earlier life signed, too.
        let signs = |seat, next| {
            seat == self.me
                && self.is_active()
                && lineup.latest(seat).is_some_and(|term| next >= term.from)
        };
        let horizon = self.clock.frame() + (self.input_delay() + 1);
        let lacks = |seat| {
            lineup
                .next_counted(seat, held[seat] + 1)
                .is_some_and(|next| next <= horizon && !signs(seat, next))
        };
        let sealed = self.hearing.court.seals.ahead_of(&held);
        let awaited =
            if self.ending().is_some() { Seats::NONE } else { Seats::ALL.filter(lacks) | sealed };
        let urgent = self.lateness.overdue_by(1) | sealed | (awaited - lineup.streaming());
        self.routes.requests(awaited, urgent, &self.links, self.now.session)
    }

    /// The report, and the newest inputs of every stream that `to` gets from here.
    fn write_inputs(&mut self, to: Seat, report: Report, packet: &mut Packet) {
        let Some(link) = self.links.get(to) else { return };
        let (now, lineup) = (self.now.session, self.log.lineup());
        packet.push(&Part::Report(Report { transit: link.transit(now), ..report }));
        if !lineup.members().contains(to) {
            return;
        }
        let theirs = link.report().filter(|_| link.in_touch(now));
        let relayed = theirs.map_or(Seats::NONE, |its| its.relay.without(self.me));
        for seat in [self.me].into_iter().chain(relayed) {
            let stream = &self.streams.0[seat];
            let lacks = theirs
                .is_none_or(|its| its.need != Need::Nothing && its.held.of(seat) < stream.held());
            let affordable = seat == self.me || packet.len() < self.uplink.spare_borrowing();
            if let Some(claim) =
                stream.claim_for(stream.held(), lineup).filter(|_| lacks && affordable)
            {
                let anchored = theirs.is_some_and(|its| {
                    its.held.of(seat) >= claim.run.body.last && !its.unanchored.contains(seat)
                });
                packet.push(&match claim.same.filter(|_| anchored) {
                    Some((_, link)) => Part::Same(seat, claim.last(), link),
                    None => Part::Inputs(claim.clone()),
                });
            }
        }
        if (self.beats + to.index() as u32).is_multiple_of(DIGEST_BEATS)
            && !self.recovery.is_rejoining()
        {
            packet.push(&Part::Digest(self.timeline.settled(), short(self.timeline.digest())));
        }
        self.board.write_receipts(to, packet);
    }

    fn ask_for_pieces(&mut self, packet: &mut Packet, send: &mut impl FnMut(Seat, &[u8])) {
        let now = self.now.session;
        let Some(fetch) = self.recovery.fetch() else { return };
        let round_trip =
            |seat| self.links.get(seat).map_or(Duration::ZERO, Link::round_trip_or_guess);
        let servers = fetch.servers(self.links.seats(|link| link.in_touch(now)), round_trip);
        fetch.reassign(&servers);
        let frame = fetch.checkpoint.frame;
        let asks: Vec<_> = servers
            .into_iter()
            .map(|seat| (seat, fetch.ask(seat, now, round_trip(seat))))
            .collect();
        for (to, pieces) in asks.into_iter().filter(|(_, pieces)| !pieces.is_empty()) {
            packet.push(&Part::Ask(frame, pieces));
            self.flush(to, packet, send);
        }
    }

    /// What a peer that is behind, away or misled needs, as far as the uplink has room.
    fn write_bulk(&mut self, to: Seat, packet: &mut Packet) {
        let now = self.now.session;
        let Some(link) = self.links.get_mut(to).filter(|link| link.in_touch(now)) else { return };
        let Some(&report) = link.report().filter(|its| its.need != Need::Nothing) else { return };
        let (lineup, answer_due) = (self.log.lineup(), link.round_trip_or_guess() + 3 * FRAME);
        let owed = &mut link.owed;
        if report.height < self.log.height() && self.uplink.spare_borrowing() > 0 {
            let (next, sent) = &mut owed.ruling;
            if *next <= report.height || now - *sent >= answer_due {
                *next = report.height;
            }
            for entry in self.log.entries().iter().skip(*next as usize) {
                if !packet.push(&Part::Ruled(Box::new(entry.clone()))) {
                    break;
                }
                (*next, *sent) = (*next + 1, now);
            }
        }
        if !lineup.members().contains(to) || self.uplink.spare() == 0 {
            return;
        }
        if report.need == Need::Snapshot && now - owed.offered >= answer_due {
            let newest = self.checkpoints.newest().cloned().map(Box::new);
            if !self.recovery.is_rejoining() && packet.push(&Part::Offer(newest)) {
                owed.offered = now;
            }
        }
        if now - owed.backlog_sent >= answer_due / 2 {
            let before = packet.len();
            // A peer that is about to load a snapshot has no use for what came before it.
            let floor = if report.need == Need::Snapshot {
                self.checkpoints.horizon()
            } else {
                Frame(i32::MIN)
            };
            for seat in report.relay.with(self.me).filter(|seat| report.held.of(seat) >= floor - 1)
            {
                write_backlog(&self.streams, seat, report.held.of(seat) + 1, lineup, packet);
            }
            if packet.len() > before {
                owed.backlog_sent = now;
            }
        }
        owed.snapshot.take_if(|(_, asked)| now - *asked > SERVING);
        if let Some((snapshot, _)) = &owed.snapshot
            && let Some(&id) = owed.pieces.front()
        {
            let piece = snapshot
                .piece(id)
                .map(|bytes| Part::Piece(snapshot.checkpoint.frame, id, bytes.to_vec()));
            if piece.is_none_or(|piece| packet.push(&piece)) {
                owed.pieces.pop_front();
            }
        }
        self.write_audit(to, packet);
    }

    /// If `to` has settled other inputs, sends it the signed originals. Two of them will make a proof.
    fn write_audit(&mut self, to: Seat, packet: &mut Packet) {
        let Some(link) = self.links.get_mut(to) else { return };
        let (owed, settled) = (&mut link.owed, self.timeline.settled());
        if let Some((frame, theirs)) = owed.digest.take_if(|(frame, _)| *frame <= settled) {
            match self.timeline.digest_at(frame).map(|own| short(own) == theirs) {
                Some(true) => (owed.agreed, owed.audit) = (frame, None),
                Some(false) if owed.audit.is_none() => {
                    owed.audit = Seat::new(0).map(|seat| (seat, owed.agreed))
                }
                _ => {}
            }
        }
        let lineup = self.log.lineup();
        while let Some((seat, frame)) = owed.audit.filter(|_| packet.len() < MAX_DATAGRAM / 2) {
            let stream = &self.streams.0[seat];
            let next = lineup
                .next_counted(seat, frame.max(stream.oldest()))
                .filter(|&next| next <= settled);
            owed.audit = match next.and_then(|next| stream.claim_for(next, lineup)) {
                Some(claim) if packet.push(&Part::Inputs(claim.clone())) => {
                    Some((seat, claim.last() + 1))
                }
                Some(_) => return,
                None => Seat::new(seat.index() + 1).map(|seat| (seat, owed.agreed)),
            };
        }
    }
}

/// The claims of `seat` from `frame` up to where its newest begins. That one goes with every beat.
fn write_backlog(
    streams: &Streams,
    seat: Seat,
    mut frame: Frame,
    lineup: &Lineup,
    packet: &mut Packet,
) {
    let stream = &streams.0[seat];
    let newest = stream.claim_for(stream.held(), lineup);
    let until = newest.map_or(stream.held() + 1, |claim| claim.first());
    while let Some(claim) = lineup
        .next_counted(seat, frame)
        .filter(|&next| next < until)
        .and_then(|next| stream.claim_for(next, lineup))
    {
        if !packet.push(&Part::Inputs(claim.clone())) {
            return;
        }
        let term = lineup.terms(seat).get(claim.term());
        frame = term.map_or(Frame::NEVER, |term| term.until).min(claim.last() + 1);
    }
}
