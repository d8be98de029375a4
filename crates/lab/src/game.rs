//! The game that a race is of: the karts, or any other that is [`Playable`].

mod erased;
mod karts;

use std::time::Duration;

use rand::RngExt;
use skidline_sync::{FRAMES_PER_SECOND, Game, Input, Seat, Time};

use crate::plan::Plan;
pub use erased::Maker;
pub(crate) use erased::{AnyBot, AnyGame, AnyState};

/// A player. It is given the time since its process began and the state on its screen.
pub type Bot<G> = Box<dyn FnMut(Time, &<G as Game>::State) -> <G as Game>::Input + Send>;

/// What the lab needs of a game, besides what a session does.
///
/// The lab never calls [`Game::settled`] or [`Game::notice`].
pub trait Playable: Game<State: Send> + Send + Sized + 'static {
    /// The game for a race. It must have the plan's [`seats`](Plan::seats), and end by itself after
    /// about its [`frames`](Plan::frames), since faults are timed by those. It may use the plan's seed.
    fn for_plan(plan: &Plan) -> Self;

    /// The game whose [`Game::rules`] these are, for a replay.
    fn from_rules(rules: &str) -> Option<Self>;

    /// Who plays `seat`. By default it holds random bits, and changes them twice for each of the
    /// scenario's `presses_per_s`, or in every frame if the scenario has `stick_bits`.
    fn bot(plan: &Plan, seat: Seat) -> Bot<Self> {
        let mut dice = plan.seed.dice("bot", seat.index());
        let game = &plan.scenario.game;
        let mean_hold = if game.stick_bits > 0 { 0.0 } else { 0.5 / game.presses_per_s.max(1e-6) };
        let (mut bits, mut until) = (0, Time(0));
        Box::new(move |now, _| {
            if now >= until {
                let hold = Duration::from_secs_f64(mean_hold * dice.random_range(0.0..2.0));
                bits = dice.random();
                until = now + hold.max(Duration::from_secs(1) / FRAMES_PER_SECOND as u32);
            }
            Self::Input::from_bits(bits)
        })
    }

    /// The one bit that a trace keeps of an input. By default its parity, which any one wrong bit changes.
    fn traced(input: Self::Input) -> bool {
        input.to_bits().count_ones() % 2 == 1
    }

    /// Makes a state wrong, and says whether it has. By default the lab adds wrong bytes to the
    /// saved state instead, which tests the repair just as well.
    fn spoil(_state: &mut Self::State, _how: Spoilage) -> bool {
        false
    }
}

/// What a fault does to a state.
#[derive(Clone, Copy, Debug)]
pub enum Spoilage {
    /// A `glitch` flips one bit, chosen by this number.
    Flip(u64),
    /// A `diverge` makes every step a little wrong.
    Drift,
}

#[cfg(test)]
mod tests;
