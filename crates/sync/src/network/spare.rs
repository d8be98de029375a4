//! A big snapshot, sent with what a fast line has to spare beyond the race's own pace.
//!
//! Its pieces leave just behind a beat's inputs, and are gone before the next. A tiny datagram to each racer follows
//! them, so that the [spacing](super::spacing) shows how long the line took. No queue has to form to find its speed,
//! and the peer that asks has no say in it. See `journal/big-states.md`.

use super::link::Link;
use super::{Network, Supply};
use crate::base::sorted;
use crate::base::time::FRAME;
use crate::protocol::packet::{Packet, Part, SAFE_DATAGRAM};
use crate::{Seat, Seats};

impl Network {
    /// More pieces for those who are out, while they leave before the next beat. One packet holds only two.
    pub(super) fn fill_the_beat(
        &mut self,
        supply: &Supply,
        order: &[Seat],
        packet: &mut Packet,
        send: &mut impl FnMut(Seat, &[u8]),
    ) {
        if !self.uplink.is_to_be_filled() {
            return;
        }
        let returning = self.returning(supply);
        for &to in order.iter().filter(|&&to| returning.contains(to)) {
            while self.scheduler.depth(SAFE_DATAGRAM) < 1.0
                && self.write_piece(to, packet).is_some()
            {
                self.flush(to, packet, true, send);
            }
        }
    }

    /// The members that are being served a big snapshot. One that races could ask for ever.
    fn returning(&self, supply: &Supply) -> Seats {
        let fetching = self.links.seats(Link::is_served_a_big_snapshot);
        (fetching & supply.log.lineup().members()) - supply.situation.racing
    }

    /// Ends a beat's datagrams.
    pub(super) fn send_spare(
        &mut self,
        supply: &Supply,
        order: &[Seat],
        packet: &mut Packet,
        send: &mut impl FnMut(Seat, &[u8]),
    ) {
        let returning = self.returning(supply);
        if returning.is_empty() || !self.uplink.poll_spare_turn(supply.situation.beat) {
            return;
        }
        let witnesses = supply.situation.racing & self.connected();
        let links = || witnesses.iter().filter_map(|seat| self.links.get(seat));
        let speeds = sorted(links().map(|link| link.sure_speed() as u64));
        // The lower middle one, which liars can't raise.
        let Some(&speed) = speeds.get(speeds.len().saturating_sub(1) / 2) else { return };
        let spare = (self.uplink.spare(speed as f64) * FRAME.as_secs_f64()) as usize;
        let is_slow = spare == 0 && links().all(|link| link.speed().is_some());
        self.scheduler.handle_spare(spare);
        for &to in order.iter().filter(|&&to| returning.contains(to)) {
            while self.scheduler.spare() >= SAFE_DATAGRAM && self.write_piece(to, packet).is_some()
            {
                self.flush(to, packet, true, send);
            }
        }
        for to in witnesses.filter(|_| !is_slow) {
            packet.push(&Part::Extra);
            self.flush(to, packet, true, send);
        }
        self.scheduler.handle_spare(0);
    }

    fn write_piece(&mut self, to: Seat, packet: &mut Packet) -> Option<()> {
        let now = self.now.session;
        let owed = &mut self.links.get_mut(to).filter(|_| self.quota.allows_a_piece(to, now))?.owed;
        let ((snapshot, busy), id) = (owed.snapshot.as_mut()?, owed.pieces.pop_front()?);
        packet.push(&Part::Piece(snapshot.checkpoint.frame, id, snapshot.piece(id)?.to_vec()));
        self.quota.handle_piece(to, now);
        *busy = now;
        Some(())
    }
}
