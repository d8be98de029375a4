//! The game's own bots. Each peer works out their buttons from the state, so they send nothing and need no seat.

use crate::dice::Dice;
use crate::{Kart, METRE, Track};

/// A bot makes up its mind anew for each such stretch of road.
const STRETCH: i64 = 40 * METRE;

/// It skids through two stretches in three, lets go sooner or later, and takes any slingshot.
pub(crate) fn button(kart: &Kart, track: &Track, mut dice: Dice) -> bool {
    dice.stir((kart.distance / STRETCH) as u64);
    let (is_keen, nerve) = (dice.between(0, 2) > 0, dice.between(20, Kart::FULL_CHARGE.into()));
    if track.bend(kart.distance) == 0 {
        return kart.draft >= Kart::FULL_DRAFT && kart.held == 0;
    }
    i64::from(kart.charge) < nerve && (kart.held > 0 || is_keen && kart.boost == 0)
}
