//! The game of every race that names no other.

use skidline_kart::{Controls, Race, Skidline};
use skidline_sync::Seat;

use super::{Bot, Playable, Spoilage};
use crate::plan::Plan;

impl Playable for Skidline {
    fn for_plan(plan: &Plan) -> Skidline {
        Skidline::new(plan.rules())
    }

    fn from_rules(rules: &str) -> Option<Skidline> {
        Skidline::from_text(rules)
    }

    fn bot(plan: &Plan, seat: Seat) -> Bot<Skidline> {
        let mut bot =
            skidline_kart::Bot::new(plan.bot_seed(seat), plan.scenario.game.presses_per_s);
        let stick_bits = plan.scenario.game.stick_bits;
        Box::new(move |now, _| bot.controls(now, stick_bits))
    }

    fn traced(controls: Controls) -> bool {
        controls.button
    }

    fn spoil(race: &mut Race, how: Spoilage) -> bool {
        match how {
            Spoilage::Flip(bit) => race.flip_bit(bit),
            Spoilage::Drift => race.nudge(),
        }
        true
    }
}
