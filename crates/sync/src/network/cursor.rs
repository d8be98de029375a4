//! A cursor: how far one stream has been sent over one link.
//!
//! It moves on as claims are sent, without waiting for an answer, and goes back to what the far end
//! holds when its reports stop moving. So nothing is sent again merely because it is still on its way.

use std::time::Duration;

use super::resend::Resend;
use crate::base::time::FRAME;
use crate::protocol::mark::Term;
use crate::protocol::packet::Part;
use crate::protocol::run::Claim;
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

    /// The least that takes the far end to the end of the newest `claim`, in a beat's first datagram.
    ///
    /// A run is most of a datagram, and has nearly always arrived long before its acknowledgement. So
    /// it goes three times while that could be in time, or once over a `standby`, and then only now and then.
    pub fn poll_newest(
        &mut self,
        claim: &Claim,
        standby: bool,
        unanchored: bool,
        now: Time,
    ) -> Part {
        let signed = claim.run.body.last;
        let sent = if self.run.0 == signed { self.run.1 } else { 0 };
        self.run = (signed, sent + 1);
        if claim.first() <= self.next {
            self.next = claim.last() + 1;
        }
        // In an outage none of the three may have come, and asking for another takes a round trip.
        let is_stuck = now - self.moved >= 6 * FRAME;
        let repeats = sent.is_multiple_of(12) || !standby && (matches!(sent, 1 | 3) || is_stuck);
        let lacks = self.held.is_none_or(|(_, held)| held < signed);
        Part::of(claim, unanchored || lacks && repeats)
    }
}
