//! The scheduler: whether the uplink has room for one more part.
//!
//! It keeps track of how long the line will be busy with what has been sent. Each class of traffic
//! may add to that only up to its own depth, so the deeper comes first. Some classes also have a least
//! share of the line, which they get however busy it is. Inputs then make way, by skipping beats.

use std::time::Duration;

use crate::base::debt::Debt;
use crate::base::time::FRAME;
use crate::protocol::packet::{Packet, Part};
use crate::{MAX_SEATS, Seat, Time};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// A beat's first datagram, on a link that has skipped so many beats.
    Inputs { skipped: u32 },
    /// What can clear a seat: the search for forks, signed messages and rulings.
    Urgent(Seat),
    /// The same, for a peer that has not answered two sendings and may never, or while frames flow.
    Repeat(Seat),
    /// Inputs that this peer has no other way to get.
    Relay(Seat),
    /// A beat's second datagram.
    Double,
    /// What a seat needs in order to come back.
    Returning,
    /// The old inputs among that. All send them at once, and the race's own must not wait behind them.
    Backlog,
    /// Old inputs and snapshots for this peer, while it races.
    Bulk(Seat),
    /// Inputs that are only at risk on another link.
    Standby,
}

struct Rule {
    /// In beats: how busy the line may be, and how far ahead of its share the steady flow may be.
    depth: f64,
    steady_depth: f64,
    /// The account that pays for going deeper, and the share of the line that this earns.
    share: Option<(usize, f64)>,
}

impl Class {
    /// For a message or ruling that has gone to a peer this often. One that never answers pays for it.
    pub fn of_sending(sends: u32, to: Seat) -> Class {
        if sends <= 1 { Class::Urgent(to) } else { Class::Repeat(to) }
    }

    fn rule(self) -> Rule {
        // Each peer has two accounts of its own. So liars who ask for everything starve nobody, and
        // streams, however fat, take nothing from what would clear a seat (*Reserved*).
        let own = |seat: Seat| Some((seat.index(), 0.035));
        let urgent = |seat: Seat| Some((MAX_SEATS + seat.index(), 0.035));
        let returning = |share| Some((2 * MAX_SEATS, share));
        let (depth, steady_depth, share) = match self {
            Class::Inputs { skipped } => (2.0 + f64::from(skipped) / 2.0, f64::MAX, None),
            Class::Urgent(to) => (2.0, f64::MAX, urgent(to)),
            Class::Repeat(to) => (0.9, 3.2, urgent(to)),
            Class::Relay(to) => (1.5, f64::MAX, own(to)),
            Class::Double => (1.5, 2.7, None),
            Class::Returning => (1.1, f64::MAX, returning(0.15)),
            Class::Backlog => (0.7, f64::MAX, returning(0.2)),
            Class::Bulk(to) => (0.9, 3.2, own(to)),
            Class::Standby => (1.0, 1.3, None),
        };
        Rule { depth, steady_depth, share }
    }
}

#[derive(Debug, Default)]
pub struct Scheduler {
    now: Time,
    /// In bytes a second.
    pace: f64,
    line: Debt,
    /// The same for what goes in every beat, which leaves a quarter of the line to bursts.
    steady: Debt,
    accounts: [Debt; 2 * MAX_SEATS + 1],
    /// The bytes that may go just now on top of the pace.
    spare: usize,
}

impl Scheduler {
    pub fn handle_time(&mut self, now: Time, pace: f64) {
        (self.now, self.pace) = (now, pace);
        // What a real line has no room for is dropped, and not sent late.
        self.line.cap(8 * FRAME, now);
        self.steady.cap(4 * FRAME, now);
    }

    /// Pays for a datagram that is this long on the wire. A `burst` is no part of the steady flow.
    pub fn handle_datagram(&mut self, bytes: usize, burst: bool) {
        let free = self.spare.min(bytes);
        self.spare -= free;
        let bytes = bytes - free;
        self.line.charge(self.price(bytes, 1.0), self.now);
        if !burst {
            self.steady.charge(self.price(bytes, 0.75), self.now);
        }
    }

    pub fn handle_spare(&mut self, bytes: usize) {
        self.spare = bytes;
    }

    pub fn spare(&self) -> usize {
        self.spare
    }

    /// Whether a part of this class may be added to `packet`.
    pub fn allows(&self, class: Class, packet: &Packet) -> bool {
        let in_credit = |(account, _): (usize, f64)| self.accounts[account].left(self.now) < FRAME;
        self.fits(class, packet) || class.rule().share.is_some_and(in_credit)
    }

    /// Adds `part` if that is allowed and there is space.
    pub fn push(&mut self, class: Class, packet: &mut Packet, part: &Part) -> bool {
        self.allows(class, packet) && self.push_with(class, packet, |packet| packet.push(part))
    }

    pub fn push_encoded(&mut self, class: Class, packet: &mut Packet, part: &[u8]) -> bool {
        self.push_with(class, packet, |packet| packet.push_encoded(part))
    }

    /// Adds a part whether or not that is allowed, and charges for it if it goes too deep.
    pub fn push_with(
        &mut self,
        class: Class,
        packet: &mut Packet,
        push: impl FnOnce(&mut Packet) -> bool,
    ) -> bool {
        let payer = class.rule().share.filter(|_| !self.fits(class, packet));
        let (before, pushed) = (packet.len(), push(packet));
        if let Some((account, share)) = payer.filter(|_| pushed) {
            let price = self.price(packet.len() - before, share);
            self.accounts[account].charge(price, self.now);
            self.accounts[account].cap(Duration::from_millis(500), self.now);
        }
        pushed
    }

    /// The beats for which the line would be busy with this many bytes more.
    pub fn depth(&self, bytes: usize) -> f64 {
        (self.line.left(self.now) + self.price(bytes, 1.0)).div_duration_f64(FRAME)
    }

    /// Whether what a returning seat needs has just gone beyond what the line has room for.
    pub fn is_serving_a_return(&self) -> bool {
        !self.accounts[2 * MAX_SEATS].left(self.now).is_zero()
    }

    fn fits(&self, class: Class, packet: &Packet) -> bool {
        let Rule { depth, steady_depth, .. } = class.rule();
        self.depth(packet.len()) < depth
            && self.steady.left(self.now).div_duration_f64(FRAME) < steady_depth
    }

    fn price(&self, bytes: usize, share: f64) -> Duration {
        Duration::from_secs_f64(bytes as f64 / (self.pace * share).max(1.0))
    }
}

#[cfg(test)]
mod tests;
