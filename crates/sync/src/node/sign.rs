//! Signing the controls, and a mark, for each frame that is due.

use super::Node;
use crate::Frame;
use crate::inputs::signer::Place;
use crate::protocol::mark::{Cell, Term};
use crate::protocol::run::{MAX_RUN, MIN_RUN};

impl Node {
    /// Signs every frame that is due. Says whether there was one.
    pub(super) fn sign_inputs(&mut self) -> bool {
        let Some(term) = self.signing_term() else { return false };
        let (me, due) = (self.me, self.due().min(self.signing_limit() - 1));
        let mut signed = false;
        while let Some(held) = self.streams.get(me, term).map(|it| it.held()).filter(|&it| it < due)
        {
            let frames = (held + 1).0..=due.min(held + MIN_RUN).0;
            let cells: Vec<_> = frames.map(|frame| self.cell_for(Frame(frame), term)).collect();
            let place = Place { term, unacknowledged: self.unacknowledged(term, held) };
            let Some(stream) = self.streams.get_mut(me, term) else { break };
            self.signer.add(stream, &cells, place, &self.notary, &self.key);
            signed = true;
        }
        signed
    }

    /// The term to sign in, if this is a time to sign.
    ///
    /// A suspended seat shows that it is ready by delivering, so it signs only while it keeps up. One
    /// that has settled what did not stand goes silent, so as to be suspended and rejoin.
    fn signing_term(&self) -> Option<Term> {
        let term = self.own?.term;
        let playable = self.history.frame().min(self.clock.frame());
        let keeps_up = self.follower.is_over() || playable - self.follower.settled() <= MIN_RUN;
        let ready = self.is_active() || keeps_up && !self.recovery.is_needed() && self.is_level();
        let stopped =
            self.recovery.is_rejoining() || self.has_failed_closed() || self.ending().is_some();
        let counts = self.streams.followed_term(self.me) == term && self.is_open(self.me, term);
        (ready && counts && !stopped).then_some(term)
    }

    /// The first frame whose mark must stand for a checkpoint that this peer has yet to come to.
    pub(super) fn signing_limit(&self) -> Frame {
        let (rules, voted) = (self.history.rules(), self.voted.max(Frame(0)));
        let limit = rules.next_state_due(voted - voted.0 % rules.interval);
        if self.follower.is_over() { Frame::NEVER } else { limit }
    }

    fn cell_for(&mut self, frame: Frame, term: Term) -> Cell {
        // What the player pressed for a frame stands, even if the stream that it was in has been cut.
        let mine =
            |&it: &Term| self.log.lineup().term(self.me, it).is_some_and(|it| it.life == self.life);
        let earlier = (0..term).filter(mine).find_map(|it| self.streams.cell(self.me, it, frame));
        let value = match earlier {
            Some(cell) => cell.value,
            None if frame <= self.history.frame() => 0,
            None => self.follower.poll_controls(frame),
        };
        let pressed =
            self.streams.cell(self.me, term, frame - 1).is_none_or(|it| it.value != value);
        let fresh = pressed || self.history.rules().is_state_due(frame);
        let view = self.view(self.history.roll());
        let mark = self.witness.poll_mark(frame, fresh, &view);
        Cell { value, mark }
    }

    /// The oldest frame of this peer's stream that another lacks.
    fn unacknowledged(&self, term: Term, held: Frame) -> Frame {
        let reports = self.links.iter().filter_map(|link| self.fresh_report(link.seat));
        let acknowledged = reports.filter_map(|its| its.holds(self.me, term));
        // A peer that is far behind is sent a backlog, and must not lengthen the runs of everyone.
        acknowledged.filter(|&frame| held - frame < MAX_RUN / 2).fold(held, Frame::min) + 1
    }
}
