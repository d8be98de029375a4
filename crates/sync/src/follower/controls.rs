//! The player's controls, from when the game reads them until they are signed.

use std::collections::VecDeque;

use crate::feed::Reading;

/// The most readings that wait. Each takes a frame, so this is also the most that a press is delayed.
const LONGEST: usize = 32;

/// A queue of readings in which every press and release of a button gets a frame of its own.
///
/// A reading replaces the one before unless that would hide a press, so it nearly always holds one.
#[derive(Debug)]
pub struct Controls {
    /// The bits that are buttons. The others only ever need their newest value.
    buttons: u64,
    signed: Reading,
    waiting: VecDeque<Reading>,
}

impl Controls {
    pub fn new(buttons: u64) -> Controls {
        Controls { buttons, signed: Reading::default(), waiting: VecDeque::new() }
    }

    pub fn read(&mut self, reading: Reading) {
        if let Some(last) = self.waiting.pop_back() {
            let before = self.waiting.back().unwrap_or(&self.signed);
            let flicked = (before.bits ^ last.bits) & (last.bits ^ reading.bits) & self.buttons;
            self.waiting.extend((flicked != 0 && self.waiting.len() + 1 < LONGEST).then_some(last));
        }
        self.waiting.push_back(reading);
    }

    /// The controls for the next frame.
    pub fn take(&mut self) -> Reading {
        let next = self.waiting.pop_front().unwrap_or(self.signed);
        let newest = self.waiting.back().unwrap_or(&next);
        self.signed =
            Reading { bits: next.bits & self.buttons | newest.bits & !self.buttons, ..next };
        self.signed
    }

    /// Keeps only the newest reading, while the controls don't count.
    pub fn forget_presses(&mut self) {
        self.waiting.drain(..self.waiting.len().saturating_sub(1));
    }
}

#[cfg(test)]
mod tests;
