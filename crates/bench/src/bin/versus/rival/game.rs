//! The kart game, doing what GGRS requests.

use ggrs::{GgrsRequest, InputStatus, PredictRepeatLast};
use skidline_kart::{Controls, Race, Skidline};
use skidline_lab::plan::Plan;
use skidline_sync::{FRAMES_PER_SECOND, Frame, Game, Seat};

use super::Setup;

/// The frames that GGRS runs before the race, unseen, to get its clocks in step.
pub const COUNTDOWN: i32 = 4 * FRAMES_PER_SECOND;

pub struct Types;

impl ggrs::Config for Types {
    type Input = bool;
    type InputPredictor = PredictRepeatLast;
    type State = Race;
    type Address = Seat;
}

/// Frames here count from the start of the countdown.
pub struct Karts {
    rules: Skidline,
    race: Race,
    setup: Setup,
    /// The next tick.
    tick: i32,
    /// The newest frame simulated.
    pub head: i32,
    /// The last frame of the race.
    pub last: i32,
    /// The state a second before that, when no rollback can reach it any more.
    pub witness: Option<Race>,
    /// The most frames that were simulated again in one go, since this was last taken.
    pub rollback: u32,
}

impl Karts {
    pub fn new(plan: &Plan, setup: Setup) -> Karts {
        let mut rules = Skidline::new(plan.rules());
        let last = COUNTDOWN + (plan.scenario.seconds * f64::from(FRAMES_PER_SECOND)) as i32;
        let race = rules.start();
        Karts { rules, race, setup, tick: 0, head: -1, last, witness: None, rollback: 0 }
    }

    pub fn obey(&mut self, requests: Vec<GgrsRequest<Types>>) {
        for request in requests {
            match request {
                GgrsRequest::SaveGameState { cell, frame } => {
                    cell.save(frame, Some(self.race.clone()), None);
                }
                GgrsRequest::LoadGameState { cell, frame: tick } => {
                    (self.race, self.tick) = (cell.load().expect("a saved state"), tick);
                    let rewound = self.head + 1 - tick / self.setup.ticks();
                    self.rollback = self.rollback.max(rewound as u32);
                }
                GgrsRequest::AdvanceFrame { inputs } => self.advance(&inputs),
            }
        }
    }

    fn advance(&mut self, inputs: &[(bool, InputStatus)]) {
        let frame = self.tick / self.setup.ticks();
        let steps = self.tick == self.setup.stepping_tick(frame);
        self.tick += 1;
        if !steps {
            return;
        }
        self.head = self.head.max(frame);
        if frame >= COUNTDOWN {
            let counted = |&(down, status)| {
                (status != InputStatus::Disconnected).then_some(Controls::from(down))
            };
            let inputs: Vec<_> = inputs.iter().map(counted).collect();
            self.rules.step(&mut self.race, Frame(frame - COUNTDOWN), &inputs);
        }
        if frame == self.last - FRAMES_PER_SECOND {
            self.witness = Some(self.race.clone());
        }
    }
}
