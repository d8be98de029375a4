//! Simulating: settling and guessing frames, and what goes on the screen.

use super::Session;
use crate::checkpoints::CheckpointVote;
use crate::inputs::frontier;
use crate::inputs::run::MIN_RUN;
use crate::link::gossip::Message;
use crate::rejoin::snapshot::Snapshot;
use crate::rulings::lineup::Lineup;
use crate::timeline::{Limits, Progress};
use crate::{FRAMES_PER_SECOND, Frame, Game, Seat, Seats};

/// Settled inputs are kept this long for peers that fall behind.
const BACKLOG: i32 = 15 * FRAMES_PER_SECOND;

impl<G: Game> Session<G> {
    /// How much of a stream is held that the race has come to. What a seat signs far ahead must
    /// not make it seem further on, or be more than others can fetch in time.
    pub(super) fn held_so_far(&self, seat: Seat) -> Frame {
        let due = self.clock.frame() + self.input_delay();
        self.streams.0[seat].held().min(due.max(self.timeline.settled()))
    }

    /// Whose inputs count, as far as this peer knows for certain.
    pub(super) fn racing_lineup(&self) -> &Lineup {
        self.foregone.as_ref().unwrap_or(self.log.lineup())
    }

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
        self.behind = self.advance(Limits { target, frontier: self.settling_frontier() });
        self.screen.refresh(now, self.timeline.head(), self.timeline.is_over())
    }

    /// Says whether there is work left over.
    fn advance(&mut self, limits: Limits) -> bool {
        let mut budget = u32::from(self.config.max_rollback) + 1;
        let lineup = self.foregone.as_ref().unwrap_or(self.log.lineup());
        let undone = self.timeline.roll_back(|frame| self.streams.inputs(frame, lineup));
        self.readout.totals.rollbacks += u64::from(undone > 0);
        self.readout.totals.rolled_back_frames += undone as u64;
        loop {
            let lineup = self.foregone.as_ref().unwrap_or(self.log.lineup());
            let inputs = |frame| self.streams.inputs(frame, lineup);
            match self.timeline.advance(&mut self.game, limits, inputs, &mut budget) {
                Progress::Settled => self.settled(),
                Progress::Guessed => {}
                Progress::Idle => return false,
                Progress::Spent => return true,
            }
        }
    }

    /// The last frame that may be settled: one whose inputs are all here, short of any seal or promise.
    fn settling_frontier(&self) -> Frame {
        let (court, lineup) = (&self.hearing.court, self.racing_lineup());
        // A foregone ruling lifts the seal only so far: checkpoints wait for it, and few are kept.
        let beyond =
            if self.foregone.is_some() { self.config.checkpoint_interval.into() } else { 0 };
        let sealed = court.own_seal().map_or(Frame::NEVER, |seal| {
            frontier(&seal.holds, Seats::ALL, self.log.lineup()) + beyond
        });
        // Inputs that were forgotten for a snapshot are not there to be settled.
        let settled = self.timeline.settled();
        if Seats::ALL.iter().any(|seat| self.streams.0[seat].oldest() > settled + 1) {
            return settled;
        }
        frontier(&self.streams.held(), Seats::ALL, lineup).min(sealed).min(court.promise() - 1)
    }

    fn settled(&mut self) {
        let frame = self.timeline.settled();
        if !self.checkpoints.is_due(frame) && !self.timeline.is_over() {
            return;
        }
        let mut saved = Vec::new();
        self.game.save(self.timeline.settled_state(), &mut saved);
        self.shelf.add(Snapshot::new(frame, self.timeline.digest(), saved));
        self.vote_on_checkpoint();
        let keep_from = (frame - BACKLOG).min(self.checkpoints.horizon());
        if keep_from.0 > 0 {
            self.forget_inputs_before(keep_from);
        }
    }

    /// Signs this peer's new checkpoints. Those beyond a seal wait for the ruling, however foregone.
    pub(super) fn vote_on_checkpoint(&mut self) {
        let may_vote = self.is_admitted() && self.foregone.is_none() && !self.recovery.is_needed();
        while let Some(&checkpoint) = self.shelf.first_after(self.voted).filter(|_| may_vote) {
            self.voted = checkpoint.frame;
            let vote = CheckpointVote { checkpoint, height: self.log.height() };
            self.publish(Message::Checkpoint(self.notary.sign(&self.key, self.me, vote)));
        }
    }

    pub(super) fn forget_inputs_before(&mut self, frame: Frame) {
        for seat in Seats::ALL {
            // Its own next run has to repeat the last few frames.
            let signing = seat == self.me && self.is_active();
            let repeated = if signing { self.signed - MIN_RUN } else { Frame::NEVER };
            self.streams.0[seat].forget_before(frame.min(repeated));
            self.streams.0[seat].skip_absence(seat, self.log.lineup());
        }
    }
}
