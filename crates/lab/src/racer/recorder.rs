//! The game with a witness: it writes the trace from what the session really asks of it.
//!
//! It is also where physics is made slow or wrong.

use std::time::Duration;

use rand::RngExt;
use skidline_sync::{Details, Event, Frame, Game, Hash, MAX_SEATS, Racer, Seat, Seats, Time};

use super::Machine;
use crate::game::{AnyGame, AnyState, Spoilage};
use crate::plan::Plan;
use crate::seed::Dice;
use crate::trace::{Entry, Line};

pub(super) struct Recorder<M> {
    pub machine: M,
    pub lines: Vec<Line>,
    /// The last frame is settled.
    pub finished: bool,
    /// Whether to keep the newest `checkpoint`'s saved state, for a liar to peddle.
    pub keeps_checkpoints: bool,
    pub checkpoint: Option<(Frame, Vec<u8>)>,
    game: Box<dyn AnyGame>,
    traced: fn(u64) -> bool,
    checkpoint_interval: i32,
    step_cost: Duration,
    /// The newest frame simulated since the last load.
    newest: Frame,
    deepest_rewind: u32,
    glitches: Vec<Glitch>,
    glitch_dice: Dice,
    /// How many `diverge` faults are on.
    divergences: u32,
    saved: Vec<u8>,
    /// Whose inputs don't count in the frame that is about to be settled.
    dropped: Seats,
}

/// A flipped bit on its way to the settled state.
///
/// It strikes the next new frame, and again whenever that is simulated, or a rollback would heal it.
struct Glitch {
    bit: u64,
    frame: Option<Frame>,
    /// It stays with its frame once that is settled.
    repeats: bool,
}

impl<M: Machine> Recorder<M> {
    pub fn new(plan: &Plan, seat: Seat, machine: M) -> Recorder<M> {
        Recorder {
            machine,
            lines: Vec::new(),
            finished: false,
            keeps_checkpoints: false,
            checkpoint: None,
            game: (plan.game.game)(plan),
            traced: plan.game.traced,
            checkpoint_interval: plan.config.checkpoint_interval.into(),
            step_cost: plan.scenario.step_cost(seat),
            newest: Frame::START,
            deepest_rewind: 0,
            glitches: Vec::new(),
            glitch_dice: plan.seed.dice("glitch", seat.index()),
            divergences: 0,
            saved: Vec::new(),
            dropped: Seats::NONE,
        }
    }

    pub fn glitch(&mut self, repeats: bool) {
        self.glitches.push(Glitch { bit: self.glitch_dice.random(), frame: None, repeats });
    }

    pub fn diverge(&mut self, on: bool) {
        self.divergences = self.divergences.saturating_add_signed(if on { 1 } else { -1 });
    }

    pub fn show(&mut self, at: Time, frame: Frame, work: Duration) {
        let rollback = std::mem::take(&mut self.deepest_rewind);
        let entry = Entry::Show { frame, rollback, work_us: work.as_micros() as u64 };
        self.lines.push(Line { t: at.0, entry });
    }

    pub fn record(&mut self, entry: Entry) {
        self.lines.push(Line { t: self.machine.now().0, entry });
    }

    fn spoil(&mut self, state: &mut AnyState, frame: Frame) {
        for glitch in &mut self.glitches {
            if *glitch.frame.get_or_insert(self.newest + 1) == frame {
                self.game.spoil(state, Spoilage::Flip(glitch.bit));
            }
        }
        if self.divergences > 0 {
            self.game.spoil(state, Spoilage::Drift);
        }
    }
}

impl<M: Machine> Game for Recorder<M> {
    type State = AnyState;
    type Input = u64;

    fn rules(&self) -> String {
        self.game.rules()
    }

    fn build(&self) -> String {
        self.game.build()
    }

    fn buttons(&self) -> u64 {
        self.game.buttons()
    }

    fn start(&mut self) -> AnyState {
        self.game.start()
    }

    fn step(&mut self, state: &mut AnyState, frame: Frame, inputs: &[Option<u64>]) {
        self.step_aside(state, frame, inputs);
        let rewind = u32::try_from(self.newest + 1 - frame).unwrap_or(0);
        self.deepest_rewind = self.deepest_rewind.max(rewind);
        self.newest = self.newest.max(frame);
    }

    fn step_aside(&mut self, state: &mut AnyState, frame: Frame, inputs: &[Option<u64>]) {
        self.game.step(state, frame, inputs);
        self.spoil(state, frame);
        if !self.step_cost.is_zero() {
            self.machine.burn(self.step_cost);
        }
    }

    fn save(&self, state: &AnyState, out: &mut Vec<u8>) {
        self.game.save(state, out);
    }

    fn load(&self, bytes: &[u8]) -> Option<AnyState> {
        self.game.load(bytes)
    }

    fn ranking(&self, state: &AnyState) -> Option<Vec<Seat>> {
        self.game.ranking(state)
    }

    fn details(&self, state: &AnyState) -> Details {
        self.game.details(state)
    }

    fn order(&self, state: &AnyState) -> Vec<Racer> {
        self.game.order(state)
    }

    fn standings(&self, state: &AnyState) -> Vec<Seat> {
        self.game.standings(state)
    }

    fn finished_at(&self, state: &AnyState, seat: Seat) -> Option<Frame> {
        self.game.finished_at(state, seat)
    }

    fn settled(&mut self, frame: Frame, inputs: &[Option<u64>], state: &AnyState) {
        self.saved.clear();
        self.game.save(state, &mut self.saved);
        let (mut counted, dropped) = ([None; MAX_SEATS], std::mem::take(&mut self.dropped));
        for (counted, input) in counted.iter_mut().zip(inputs) {
            *counted = input.map(self.traced);
        }
        dropped.iter().for_each(|seat| counted[seat.index()] = None);
        self.record(Entry::settle(frame, &counted, Hash::of(&self.saved)));
        if self.keeps_checkpoints && frame.0 > 0 && frame.0 % self.checkpoint_interval == 0 {
            self.checkpoint = Some((frame, self.saved.clone()));
        }
        self.glitches.retain(|glitch| glitch.repeats || glitch.frame != Some(frame));
        self.finished |= self.game.ranking(state).is_some();
    }

    fn notice(&mut self, event: Event<u64>) {
        if let Event::Loaded { snapshot, why } = event {
            self.record(Entry::Load { snapshot, why });
            self.newest = snapshot.frame;
            self.glitches
                .iter_mut()
                .filter(|it| !it.repeats)
                .for_each(|glitch| glitch.frame = None);
        }
        if let Event::Dropped { frame, seats } = event {
            self.dropped = seats;
            seats.iter().for_each(|seat| self.record(Entry::Drop { seat, frame, frames: 1 }));
        }
    }
}

#[cfg(test)]
mod tests;
