//! What karts do to each other: bumps and slipstreams.

use crate::dice::Dice;
use crate::{Kart, METRE};

/// How far behind a kart its slipstream reaches.
const SLIPSTREAM: i64 = 14 * METRE;

/// Bumps the karts that overlap, and updates every kart's draft.
pub(crate) fn resolve(karts: &mut [Kart], dice: &mut Dice) {
    let mut drafting = [false; skidline_sync::MAX_SEATS];
    for a in 0..karts.len() {
        for b in 0..a {
            let (front, back) = if karts[a].distance > karts[b].distance { (a, b) } else { (b, a) };
            let gap = karts[front].distance - karts[back].distance;
            if gap >= SLIPSTREAM || (karts[a].offset - karts[b].offset).abs() >= Kart::WIDTH {
                continue;
            }
            drafting[back] = true;
            if gap < Kart::LENGTH {
                (karts[front], karts[back]) = bump(karts[front], karts[back], dice);
            }
        }
    }
    for (kart, drafting) in karts.iter_mut().zip(drafting) {
        let draft =
            if drafting { kart.draft.saturating_add(1) } else { kart.draft.saturating_sub(2) };
        kart.draft = draft.min(Kart::FULL_DRAFT);
    }
}

/// The faster kart behind shoves the one in front, and both glance off sideways.
fn bump(mut front: Kart, mut back: Kart, dice: &mut Dice) -> (Kart, Kart) {
    let shove = (back.speed - front.speed).max(0) / 4;
    front.speed += shove;
    back.speed -= shove;

    let side = if front.offset >= back.offset { 1 } else { -1 };
    let overlap = Kart::WIDTH - (front.offset - back.offset).abs();
    let closing = ((back.slide - front.slide) * side).max(0);
    let knock = closing * 3 / 4 + overlap / 32 + dice.between(0, METRE / 50);
    front.slide += side * knock;
    back.slide -= side * knock;
    (front, back)
}
