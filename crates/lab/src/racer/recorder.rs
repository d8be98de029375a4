//! The game with a witness: it writes the trace from what the session really asks of it.
//!
//! It is also where physics is made slow or wrong.

use std::time::Duration;

use rand::RngExt;
use skidline_sync::{Event, Frame, Game, Hash, MAX_SEATS, Seat, Seats, Time};

use super::Machine;
use crate::game::{AnyGame, AnyState, Spoilage};
use crate::plan::Plan;
use crate::seed::Dice;
use crate::trace::{Entry, Line, button};

pub(super) struct Recorder<M> {
    pub machine: M,
    pub lines: Vec<Line>,
    /// The last frame is settled.
    pub finished: bool,
    /// Whether to keep the newest `checkpoint`'s saved state, for a liar to peddle.
    pub keeps_checkpoints: bool,
    pub checkpoint: Option<(Frame, Vec<u8>)>,
    game: Box<dyn AnyGame>,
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

    pub fn glitch(&mut self) {
        self.glitches.push(Glitch { bit: self.glitch_dice.random(), frame: None });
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

    fn buttons(&self) -> u64 {
        self.game.buttons()
    }

    fn start(&mut self) -> AnyState {
        self.game.start()
    }

    fn step(&mut self, state: &mut AnyState, frame: Frame, inputs: &[Option<u64>]) {
        self.game.step(state, frame, inputs);
        self.spoil(state, frame);
        if !self.step_cost.is_zero() {
            self.machine.burn(self.step_cost);
        }
        let rewind = u32::try_from(self.newest + 1 - frame).unwrap_or(0);
        self.deepest_rewind = self.deepest_rewind.max(rewind);
        self.newest = self.newest.max(frame);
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
            *counted = input.map(|bits| button(self.game.as_read(bits)));
        }
        dropped.iter().for_each(|seat| counted[seat.index()] = None);
        self.record(Entry::settle(frame, &counted, Hash::of(&self.saved)));
        if self.keeps_checkpoints && frame.0 > 0 && frame.0 % self.checkpoint_interval == 0 {
            self.checkpoint = Some((frame, self.saved.clone()));
        }
        self.glitches.retain(|glitch| glitch.frame != Some(frame));
        self.finished |= self.game.ranking(state).is_some();
    }

    fn notice(&mut self, event: Event<u64>) {
        if let Event::Loaded { snapshot, why } = event {
            self.record(Entry::Load { snapshot, why });
            self.newest = snapshot.frame;
            self.glitches.iter_mut().for_each(|glitch| glitch.frame = None);
        }
        if let Event::Dropped { frame, seats } = event {
            self.dropped = seats;
            seats.iter().for_each(|seat| self.record(Entry::Drop { seat, frame, frames: 1 }));
        }
    }
}

#[cfg(test)]
mod tests {
    use skidline_sync::{Certified, LoadReason};

    use super::*;
    use crate::scenario::Scenario;
    use crate::seed::Seed;
    use crate::sim::VirtualMachine;

    const INPUTS: [Option<u64>; 8] = [Some(0); 8];

    fn recorder() -> Recorder<VirtualMachine> {
        let plan = Plan::new(Scenario::built_in(), Seed(1));
        Recorder::new(&plan, Seat::new(0).unwrap(), VirtualMachine::default())
    }

    fn stepped(
        recorder: &mut Recorder<VirtualMachine>,
        state: &AnyState,
        frames: &[i32],
    ) -> AnyState {
        let mut state = state.clone();
        frames.iter().for_each(|&frame| recorder.step(&mut state, Frame(frame), &INPUTS));
        state
    }

    #[test]
    fn rollback_is_the_deepest_rewind_since_the_last_show_and_a_load_is_none() {
        let mut recorder = recorder();
        let state = recorder.start();
        let depth = |recorder: &mut Recorder<_>, frames: &[i32]| {
            stepped(recorder, &state, frames);
            recorder.show(Time(0), Frame(0), Duration::ZERO);
            let Entry::Show { rollback, .. } = recorder.lines.pop().unwrap().entry else {
                panic!()
            };
            rollback
        };
        assert_eq!(depth(&mut recorder, &[0, 1, 2, 3]), 0);
        assert_eq!(depth(&mut recorder, &[1, 2, 3, 3, 4]), 3);
        assert_eq!(depth(&mut recorder, &[4, 5]), 1);
        let snapshot = Certified { frame: Frame(1), hash: Hash::default(), signers: Seats::ALL };
        recorder.notice(Event::Loaded { snapshot, why: LoadReason::Repair });
        assert_eq!(depth(&mut recorder, &[2, 3, 4, 5, 6]), 0);
    }

    #[test]
    fn a_glitch_survives_a_rollback_and_is_over_once_settled() {
        let mut recorder = recorder();
        let start = recorder.start();
        let game = self::recorder();
        let bytes = |state: &AnyState| {
            let mut saved = Vec::new();
            game.save(state, &mut saved);
            saved
        };
        let sound = bytes(&stepped(&mut self::recorder(), &start, &[0, 1]));
        stepped(&mut recorder, &start, &[0]);
        recorder.glitch();
        let spoiled = stepped(&mut recorder, &start, &[0, 1]);
        assert_ne!(bytes(&spoiled), sound);
        assert_eq!(bytes(&stepped(&mut recorder, &start, &[0, 1])), bytes(&spoiled));
        recorder.settled(Frame(1), &INPUTS, &spoiled);
        assert_eq!(bytes(&stepped(&mut recorder, &start, &[0, 1])), sound);
    }
}
