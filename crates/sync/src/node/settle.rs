//! Feeding the simulation, and acting on what it has settled.

use super::Node;
use crate::feed::{Decided, Feed, Feedback, News, Outlook};
use crate::protocol::checkpoint::{Checkpoint, CheckpointVote};
use crate::protocol::message::Message;
use crate::protocol::signing::encode;
use crate::protocol::snapshot::Snapshot;
use crate::{Bytes, FRAMES_PER_SECOND, Frame, Seat};

/// Settled inputs are kept this long for peers that fall behind.
const BACKLOG: i32 = 15 * FRAMES_PER_SECOND;
/// Settled frames keep their rolls this long, to compare digests and to see what a cut undoes.
const ROLLS_KEPT: i32 = 180;

impl Node {
    /// What the simulation must be told. Call it after each tick.
    pub fn poll_feed(&mut self) -> Feed {
        let useless = self.recovery.is_rejoining() || self.follower.is_loading();
        let halted = useless || self.has_failed_closed() || self.ending().is_some();
        let mut guesses = Vec::new();
        if !halted && !self.follower.is_over() {
            // What is released can't be taken back, so nothing is before the screen can want it.
            while self.follower.released() < self.clock.frame()
                && let Some(roll) = self.history.at(self.follower.released() + 1)
            {
                self.follower.release(Decided { inputs: roll.inputs(), dropped: roll.dropped() });
            }
            let (released, at_hand) = (self.follower.released(), self.at_hand());
            let ahead = 1..=i32::from(self.config.max_rollback);
            guesses.extend(ahead.map(|ahead| self.history.inputs(released + ahead, &at_hand)));
        }
        let (clock, status) = (self.clock.frame(), self.status());
        self.follower.poll_feed(Outlook { guesses, clock, halted, status })
    }

    /// Takes the simulation's news.
    pub fn handle_feedback(&mut self, Feedback { news, settled, shown, slack }: Feedback) {
        let mut stalled = false;
        for news in news {
            match news {
                News::Controls(reading) => self.follower.handle_controls(reading),
                News::Saved { frame, state, standings } => self.shelve(frame, state, &standings),
                News::Finished(finish) => self.follower.handle_finish(finish),
                News::Loaded(success) => self.finish_loading(success),
                News::Stalled => stalled = true,
            }
        }
        self.follower.handle_progress(self.now.session, settled, shown, slack);
        self.history.forget_before(settled - ROLLS_KEPT);
        if stalled {
            let (view, (_, seats)) = (self.view(self.history.roll()), self.waiting_for());
            self.witness.handle_stall(seats, &view);
        }
    }

    fn shelve(&mut self, frame: Frame, state: Vec<u8>, standings: &[Seat]) {
        // The frames that led to it may have been undone while it was on its way.
        let roll = self.history.at(frame).filter(|_| !self.recovery.is_rejoining());
        let Some((roll, history)) = roll.zip(self.history.save(frame)) else { return };
        self.shelf.add(Snapshot::new(roll, standings, state, &history));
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
