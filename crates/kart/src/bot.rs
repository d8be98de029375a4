//! A seeded thumb on the button.
//!
//! Time is cut into bars of a few presses, each drawn from the seed and the bar's number alone. So
//! the button is a function of time, whatever the clock's origin and however often it is read.

use std::ops::Range;

use skidline_sync::{FRAMES_PER_SECOND, Time};

use crate::Controls;
use crate::dice::Dice;

const PRESSES_PER_BAR: usize = 8;
/// A press and the gap after it take at least a frame each.
const SHORTEST_BAR: i64 = 2 * PRESSES_PER_BAR as i64;
const MICROS_PER_SECOND: u128 = 1_000_000;

/// Presses the button at a given mean rate: three taps of 1 to 6 frames to each hold.
#[derive(Clone, Debug)]
pub struct Bot {
    seed: u64,
    /// `None` for a bot that never presses.
    bar_frames: Option<i64>,
    /// The bar last asked about, and the frames of it in which the button is down.
    bar: Option<(i64, [Range<i64>; PRESSES_PER_BAR])>,
}

impl Bot {
    /// Presses get shorter as the rate rises, until at 30 a second the button changes every frame.
    pub fn new(seed: u64, presses_per_s: f64) -> Bot {
        let frames = PRESSES_PER_BAR as f64 * f64::from(FRAMES_PER_SECOND) / presses_per_s;
        let frames = (frames.round() as i64).clamp(SHORTEST_BAR, i32::MAX.into());
        Bot { seed, bar_frames: (presses_per_s > 0.0).then_some(frames), bar: None }
    }

    /// Whether the button is down at `now`.
    pub fn button(&mut self, now: Time) -> bool {
        let Some(bar_frames) = self.bar_frames else { return false };
        let frame = self.frame(now);
        let number = frame / bar_frames;
        self.bar.take_if(|(cached, _)| *cached != number);
        let (_, presses) = self.bar.get_or_insert_with(|| {
            let mut dice = Dice(self.seed);
            dice.stir(number as u64);
            (number, draw_bar(dice, bar_frames))
        });
        presses.iter().any(|press| press.contains(&(frame % bar_frames)))
    }

    /// The button, and a stick of `stick_bits` that is somewhere else in every frame.
    pub fn controls(&mut self, now: Time, stick_bits: u32) -> Controls {
        // The lowest bit flips once a frame. The rest are noise, which no encoding can shorten.
        let noise = Dice(self.seed ^ now.0).roll() as u32;
        let stick = noise << 1 | self.frame(now) as u32 & 1;
        let controls = Controls { button: self.button(now), stick };
        Controls { stick: controls.stick_within(stick_bits), ..controls }
    }

    /// Each bot has its own phase, or all would change their buttons at the same instants.
    fn frame(&self, now: Time) -> i64 {
        let micros = u128::from(now.0) + u128::from(Dice(self.seed).roll() as u32);
        (micros * FRAMES_PER_SECOND as u128 / MICROS_PER_SECOND) as i64
    }
}

fn draw_bar(mut dice: Dice, frames: i64) -> [Range<i64>; PRESSES_PER_BAR] {
    // Each press's wish for frames beyond its first, and its gap's share of what is left over.
    let wishes = [(); PRESSES_PER_BAR].map(|()| {
        let hold = dice.between(0, 3) == 0;
        (if hold { dice.between(14, 49) } else { dice.between(0, 5) }, dice.between(1, 16))
    });
    let wished: i64 = wishes.iter().map(|(extra, _)| extra).sum();
    let shares: i64 = wishes.iter().map(|(_, share)| share).sum();
    let spare = frames - SHORTEST_BAR;
    let granted = wished.min(spare * 2 / 3);
    let mut next = 0;
    wishes.map(|(extra, share)| {
        let press = next..next + 1 + extra * granted / wished.max(1);
        next = press.end + 1 + (spare - granted) * share / shares;
        press
    })
}

#[cfg(test)]
mod tests;
