//! Extra state that stands for a bigger game's: it can't be compressed or sent as a small change.

use skidline_sync::Frame;

use crate::dice::Dice;

/// Every byte is rewritten once in this many frames.
const SWEEP_FRAMES: usize = 120;

pub(crate) fn new(bytes: usize, dice: Dice) -> Vec<u8> {
    let mut ballast = vec![0; bytes];
    scramble(&mut ballast, dice);
    ballast
}

/// Rewrites this frame's share.
pub(crate) fn churn(ballast: &mut [u8], frame: Frame, dice: Dice) {
    let share = frame.0 as usize % SWEEP_FRAMES;
    let edge = |share| ballast.len() * share / SWEEP_FRAMES;
    let range = edge(share)..edge(share + 1);
    scramble(&mut ballast[range], dice);
}

fn scramble(bytes: &mut [u8], mut dice: Dice) {
    let (words, rest) = bytes.as_chunks_mut();
    for word in words {
        *word = (u64::from_le_bytes(*word) ^ dice.roll()).to_le_bytes();
    }
    for byte in rest {
        *byte ^= dice.roll() as u8;
    }
}
