//! Simulating: settling and guessing frames, and what goes on the screen.

use super::Session;
use super::attend::AtHand;
use crate::protocol::checkpoint::{Checkpoint, CheckpointVote};
use crate::protocol::message::Message;
use crate::protocol::roll::Roll;
use crate::protocol::signing::encode;
use crate::protocol::snapshot::Snapshot;
use crate::timeline::{Limits, Progress};
use crate::{Bytes, FRAMES_PER_SECOND, Frame, Game, Seats};

/// Settled inputs are kept this long for peers that fall behind.
const BACKLOG: i32 = 15 * FRAMES_PER_SECOND;
/// Settled frames keep their rolls this long, to compare digests and to see what a cut undoes.
const ROLLS_KEPT: i32 = 180;

impl<G: Game> Session<G> {
    /// Runs as much physics as is due and the budget allows. Gives any new frame for the screen.
    pub(super) fn simulate(&mut self) -> Option<Frame> {
        let halted =
            self.recovery.is_rejoining() || self.has_failed_closed() || self.ending().is_some();
        if halted {
            self.screen.blank();
            self.behind = false;
            return None;
        }
        let now = self.now.session;
        let catching_up = self.behind.then(|| self.clock.frame());
        let target = self.screen.target(now).or(catching_up)?;
        self.behind = self.advance(target);
        let stalls = self.screen.stalls();
        let show = self.screen.refresh(now, self.timeline.head(), self.timeline.is_over());
        if self.screen.stalls() != stalls {
            let (view, (_, seats)) = (self.view(self.history.roll()), self.waiting_for());
            self.witness.handle_stall(seats, &view);
        }
        show
    }

    /// Says whether there is work left over.
    fn advance(&mut self, target: Frame) -> bool {
        let mut budget = u32::from(self.config.max_rollback) + 1;
        let mut checked = false;
        loop {
            let at_hand =
                AtHand::new((self.me, &self.own), &self.streams, self.log.lineup(), &self.seals);
            let inputs = |frame| self.history.inputs(frame, &at_hand);
            if !std::mem::replace(&mut checked, true) {
                let undone = self.timeline.roll_back(inputs);
                self.readout.totals.rollbacks += u64::from(undone > 0);
                self.readout.totals.rolled_back_frames += undone as u64;
            }
            let next = self.history.at(self.timeline.settled() + 1);
            let dropped = next.map_or(Seats::NONE, Roll::dropped);
            let limits = Limits { target, frontier: self.history.frame(), dropped };
            match self.timeline.advance(&mut self.game, limits, inputs, &mut budget) {
                Progress::Settled => self.settled(),
                Progress::Guessed => {}
                Progress::Idle => return false,
                Progress::Spent => return true,
            }
        }
    }

    fn settled(&mut self) {
        let frame = self.timeline.settled();
        self.history.forget_before(frame - ROLLS_KEPT);
        if !self.checkpoints.is_due(frame) && !self.timeline.is_over() {
            return;
        }
        let (Some(roll), Some(history)) = (self.history.at(frame), self.history.save(frame)) else {
            unreachable!("a frame is settled only from its roll")
        };
        let (state, mut saved) = (self.timeline.settled_state(), Vec::new());
        self.game.save(state, &mut saved);
        self.shelf.add(Snapshot::new(roll, &self.game.standings(state), saved, &history));
        self.vote_on_checkpoint();
        let keep_from = (frame - BACKLOG).min(self.checkpoints.horizon());
        if keep_from.0 > 0 {
            self.streams.forget_before(keep_from);
        }
    }

    /// Signs this peer's new checkpoints.
    pub(super) fn vote_on_checkpoint(&mut self) {
        let may_vote = self.is_admitted() && !self.recovery.is_needed();
        while let Some(&checkpoint) = self.shelf.first_after(self.voted).filter(|_| may_vote) {
            self.come_to(&checkpoint);
            let vote = CheckpointVote { checkpoint, height: self.log.height() };
            self.publish(Message::Checkpoint(self.notary.sign(&self.key, self.me, vote)));
        }
    }

    /// Makes `checkpoint` the one that this peer's marks stand for.
    pub(super) fn come_to(&mut self, checkpoint: &Checkpoint) {
        self.voted = checkpoint.frame;
        if self.checkpoints.is_due(checkpoint.frame) {
            self.witness.handle_state(Bytes::of(&encode(checkpoint)));
        }
    }
}
