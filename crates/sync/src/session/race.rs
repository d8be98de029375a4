//! Racing: the beat, signing the controls, simulating, and what goes on the screen.

use super::Session;
use crate::checkpoints::CheckpointVote;
use crate::inputs::run::{MAX_RUN, MIN_RUN};
use crate::inputs::signer::Place;
use crate::inputs::{FIRST_FRAME, frontier};
use crate::link::Link;
use crate::link::gossip::Message;
use crate::pacing::FRAME;
use crate::rejoin::snapshot::Snapshot;
use crate::rulings::lineup::Lineup;
use crate::timeline::{Limits, Progress};
use crate::{Event, FRAMES_PER_SECOND, Frame, Game, Input, Seat, Seats};

/// How far the race clock, and the button with it, runs on through a stall before it marks time.
const LEAD: i32 = 40;
/// Further ahead than a ruling may name. A farewell in this seat's name could name any frame.
const MOST_OWED: i32 = 15 * FRAMES_PER_SECOND;
/// The same, past the settled frame, when the stall is not for want of inputs.
const BLIND: i32 = 54;
/// Settled inputs are kept this long for peers that fall behind.
const BACKLOG: i32 = 15 * FRAMES_PER_SECOND;

impl<G: Game> Session<G> {
    pub(super) fn input_delay(&self) -> i32 {
        self.config.input_delay.into()
    }

    /// How much of a stream is held that the race has come to. What a seat signs far ahead must
    /// not make it seem further on, or be more than others can fetch in time.
    pub(super) fn held_so_far(&self, seat: Seat) -> Frame {
        let due = self.clock.frame() + self.input_delay();
        self.streams.0[seat].held().min(due.max(self.timeline.settled()))
    }

    /// Moves the race clock, and does what is done once a beat. Says whether a beat has come.
    pub(super) fn beat(&mut self) -> bool {
        let now = self.now.session;
        let (floor, ceiling) = self.clock_bounds();
        let beat = self.clock.beat(now, floor, ceiling);
        self.measure_lateness();
        if !beat {
            return false;
        }
        self.beats = self.beats.wrapping_add(1);
        self.screen.beat(self.clock.time_of(self.clock.frame()), self.clock.frame());
        let seconded =
            if self.lateness.complaints().is_empty() { Seats::NONE } else { self.seconded() };
        self.lateness.beat(self.log.lineup(), self.in_touch().len() >= self.log.quorum(), seconded);
        let (active, flowing) = (self.log.lineup().active(), self.routes.flowing(now));
        // A link is judged only while there is something to send over it.
        let judged = active & flowing & self.links.seats(|link| link.silence(now) < 4 * FRAME);
        self.links
            .iter_mut()
            .filter(|link| judged.contains(link.seat))
            .for_each(|link| link.margin.beat());
        self.steer();
        self.keep_time();
        self.knock();
        true
    }

    fn clock_bounds(&self) -> (Frame, Frame) {
        let (lineup, held, delay) = (self.racing_lineup(), self.streams.held(), self.input_delay());
        if !self.log.started() {
            return (FIRST_FRAME - (delay + 1), FIRST_FRAME - (delay + 1));
        }
        // Every one of these seats has signed this far, and some of them are honest.
        let begun = |&seat: &Seat| lineup.counts(seat, held[seat]);
        let slowest =
            lineup.active().without(self.me).iter().filter(begun).map(|seat| held[seat]).min();
        let floor = slowest.map_or(self.clock.frame(), |frame| frame - (delay + 2));
        let lead =
            frontier(&held, Seats::ALL, lineup) + (LEAD + i32::from(self.config.max_rollback));
        // A seat that keeps a promise is waiting for the ruling, and not late. All clocks wait for
        // it at the same frame, unless it has been asking for rulings in vain, or none is called for.
        let promise = |seat| self.hearing.court.promise_of(seat);
        let excused = lineup.active().filter(|seat| {
            held[seat] + 1 == promise(seat)
                && self.petitions.is_free(seat, self.now.session)
                && self.calls_for_a_promise()
        });
        // A suspended peer signs nothing anyway, and its offer to return must be able to lapse.
        let signing = lineup.streaming().contains(self.me);
        let own = if signing { self.signing_limit() } else { Frame::NEVER };
        let promised = excused.iter().map(promise).fold(own, Frame::min);
        // Inputs can keep coming while a seal or slow physics holds the screen. Signing on without
        // bound would pass a divergent seat's third checkpoint before its second is judged.
        let steering = signing && !self.timeline.is_over();
        let unsettled = if steering { self.timeline.furthest() + BLIND } else { Frame::NEVER };
        (floor, lead.min(unsettled).min(promised - 1 + i32::from(self.config.max_rollback)))
    }

    /// Whose inputs count, as far as this peer knows for certain.
    pub(super) fn racing_lineup(&self) -> &Lineup {
        self.foregone.as_ref().unwrap_or(self.log.lineup())
    }

    pub(super) fn measure_lateness(&mut self) {
        let lineup = self.log.lineup();
        let suspended = !lineup.streaming().contains(self.me);
        let idle = self.timeline.is_over() || (self.recovery.is_rejoining() && suspended);
        let needed = self.clock.frame() - i32::from(self.config.max_rollback);
        let needed = if idle { FIRST_FRAME - 1 } else { needed };
        self.lateness.measure(needed, &self.streams.held(), lineup);
    }

    fn steer(&mut self) {
        let lineup = self.log.lineup();
        let racing = lineup.active().without(self.me);
        let abstaining = if self.is_active() { (lineup.members() - racing).len() } else { 0 };
        let round_trip = |seat| self.links.get(seat).and_then(Link::round_trip);
        self.clock.steer(self.now.session, racing, abstaining, round_trip);
    }

    /// Signs the controls for every frame that is due. Says whether there was one.
    pub(super) fn sign_inputs(&mut self) -> bool {
        let (me, lineup) = (self.me, self.log.lineup());
        let Some(&term) = lineup.latest(me).filter(|term| term.life == self.life && !term.cut)
        else {
            return false;
        };
        // A peer that has settled what a ruling undid goes silent, so as to be suspended and rejoin.
        if self.recovery.is_rejoining() || self.has_failed_closed() || self.log.outcome().is_some()
        {
            return false;
        }
        // One that is on its way out signs all it owes at once, so that nobody waits for it.
        let out = self.farewells[me].map_or(term.until, |farewell| farewell.frame.min(term.until));
        let due =
            if out == Frame::NEVER { self.clock.frame() + self.input_delay() } else { out - 1 };
        let due = due.min(self.signing_limit() - 1).min(self.clock.frame() + MOST_OWED);
        let acknowledged = self.links.iter().filter(|link| link.in_touch(self.now.session));
        let acknowledged = acknowledged.filter_map(|link| Some(link.report()?.held.of(me)));
        // A peer that is far behind is sent a backlog, and must not lengthen the runs of everyone.
        let acknowledged = acknowledged.filter(|&frame| self.signed - frame < MAX_RUN / 2).min();
        let mut signed = false;
        loop {
            let stream = &mut self.streams.0[me];
            let next = stream.held() + 1;
            if next > due || next < term.from {
                return signed;
            }
            let frames = next.0..=due.min(next + (MAX_RUN - 1)).0;
            let values: Vec<u64> = frames.clone().map(|_| self.controls.take()).collect();
            let place = Place {
                index: (lineup.terms(me).len() - 1) as u16,
                news: lineup.news_by(Frame(*frames.end())),
                term,
                unacknowledged: acknowledged.map_or(next, |frame| frame + 1),
            };
            self.signer.add(stream, &values, place, &self.notary, &self.key);
            for (frame, bits) in frames.map(Frame).zip(values).filter(|(frame, _)| frame.0 >= 0) {
                self.game.notice(Event::Signed { frame, input: G::Input::from_bits(bits) });
            }
            (signed, self.signed) = (true, stream.held());
            self.windows.heard_input(me);
        }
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
        let sealed = court
            .own_seal()
            .filter(|_| self.foregone.is_none())
            .map_or(Frame::NEVER, |seal| frontier(&seal.holds, Seats::ALL, lineup));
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
