//! A cursor: how far one stream has been sent over one link.
//!
//! It moves on as claims are sent, without waiting for an answer, and goes back to what the far end
//! holds when its reports stop moving. So nothing is sent again merely because it is still on its way.

use std::time::Duration;

use super::resend::Resend;
use crate::base::time::FRAME;
use crate::protocol::mark::Term;
use crate::protocol::packet::Part;
use crate::protocol::run::{Claim, MIN_RUN};
use crate::protocol::stream::Stream;
use crate::{Frame, Time};

#[derive(Clone, Copy, Debug, Default)]
pub struct Cursor {
    /// What the far end last said that it holds, and since when it has.
    held: Option<(Term, Frame)>,
    moved: Time,
    /// The first frame that it is not taken to have, or soon to get.
    next: Frame,
    /// Of the claim that it is stuck at.
    resend: Resend,
    /// The last frame of the newest run, and the datagrams since that was first sent.
    run: (Frame, u32),
}

impl Cursor {
    pub fn handle_report(&mut self, (term, held): (Term, Frame), answer_due: Duration, now: Time) {
        let before = self.held.replace((term, held));
        let went_on = before.is_some_and(|it| it.0 == term && it.1 <= held);
        if before != self.held {
            (self.moved, self.resend) = (now, Resend::default());
        }
        let stuck = now - self.moved >= 3 * FRAME && self.resend.is_due(answer_due / 2, now);
        self.next = if stuck || !went_on { held + 1 } else { self.next.max(held + 1) };
    }

    /// The claim that must go next, if the newest would leave a gap.
    pub fn older<'a>(&self, stream: &'a Stream) -> Option<&'a Claim> {
        stream.claim_for(self.next).filter(|&claim| Some(claim) != stream.newest())
    }

    pub fn handle_older(&mut self, claim: &Claim, now: Time) {
        if self.held.is_some_and(|(_, held)| held + 1 == self.next) {
            self.resend.handle_send(now);
        }
        // A run that went before the gap was closed was of no use.
        (self.next, self.run) = (claim.last() + 1, (Frame(i32::MIN), 0));
    }

    /// Whether a second path should carry `claim` now, if it has so many frames to `spare`.
    ///
    /// Each link or run stands for those before it, so one in a few will do. A moving stick's runs are six
    /// times as long as links, and even a path with nothing to spare then takes one in three.
    pub fn is_standby_due(&self, claim: &Claim, spare: i32) -> bool {
        let every = if claim.has_chain() { 1 + spare } else { (5 + spare).max(3) };
        let is_new_run = claim.has_chain() && self.run.0 != claim.run.body.last;
        is_new_run || every <= 1 || claim.last() + 1 - self.next >= every.min(MIN_RUN / 2)
    }

    /// The least that takes the far end to the end of the newest `claim`, in a beat's first datagram.
    ///
    /// A run is most of a datagram, and has nearly always arrived long before its acknowledgement. So
    /// it goes twice, three times on a jittery link or where its loss is costly, or once over a `standby`, and then only now and then.
    pub fn poll_newest(
        &mut self,
        claim: &Claim,
        (standby, unanchored): (bool, bool),
        (is_jittery, is_costly): (bool, bool),
        now: Time,
    ) -> Part {
        let signed = claim.run.body.last;
        let sent = if self.run.0 == signed { self.run.1 } else { 0 };
        self.run = (signed, sent + 1);
        if claim.first() <= self.next {
            self.next = claim.last() + 1;
        }
        // Where datagrams overtake each other, a link is of no use ahead of its run, and reports come in bunches.
        let (times, patience) = if is_jittery { (3, 10) } else { (2, 6) };
        // In an outage none of them may have come, and asking for another takes a round trip.
        let is_stuck = now - self.moved >= patience * FRAME;
        let is_copy = sent < times || is_costly && sent == 3 || is_stuck;
        let repeats = sent.is_multiple_of(24) || !standby && is_copy;
        let lacks = self.held.is_none_or(|(_, held)| held < signed);
        Part::of(claim, unanchored || lacks && repeats)
    }
}
