//! The player's controls, from when the game reads them until they are signed.

use std::collections::VecDeque;

use crate::Time;
use crate::base::time::FRAME;
use crate::feed::Reading;

/// The most readings that wait while frames are being signed, and through a stall. Each takes a frame.
const ROOM: (usize, usize) = (4, 32);

/// A queue of readings in which every press and release of a button gets a frame of its own.
///
/// A reading replaces the one before unless that would hide a press, so it nearly always holds one.
#[derive(Debug)]
pub struct Controls {
    /// The bits that are buttons. The others only ever need their newest value.
    buttons: u64,
    signed: Reading,
    waiting: VecDeque<Reading>,
    /// When the newest reading was made, as a frame was last signed.
    taken: Time,
    room: usize,
}

impl Controls {
    pub fn new(buttons: u64) -> Controls {
        Controls {
            buttons,
            signed: Reading::default(),
            waiting: VecDeque::new(),
            taken: Time(0),
            room: 0,
        }
    }

    pub fn read(&mut self, reading: Reading) {
        // Buttons that never stop changing faster than the frames must not fall ever further behind.
        let unsigned = ((reading.at - self.taken).as_micros() / FRAME.as_micros()) as usize;
        self.room = self.room.max(ROOM.0 + unsigned).min(ROOM.1);
        if let Some(last) = self.waiting.pop_back() {
            let before = self.waiting.back().unwrap_or(&self.signed);
            let flicked = (before.bits ^ last.bits) & (last.bits ^ reading.bits) & self.buttons;
            if flicked != 0 && self.waiting.len() + 1 < self.room {
                self.waiting.push_back(last);
            } else {
                self.move_up(flicked, last.bits);
            }
        }
        self.waiting.push_back(reading);
    }

    /// Has these `buttons` end the queue as they are in `bits`. Each one's changes move up a frame, as far back as one in
    /// which it had none. So a button loses a press only if it fills the whole queue by itself.
    fn move_up(&mut self, mut buttons: u64, mut bits: u64) {
        for at in (0..self.waiting.len()).rev() {
            let before = at.checked_sub(1).map_or(self.signed, |it| self.waiting[it]).bits;
            let displaced = self.waiting[at].bits;
            self.waiting[at].bits = displaced & !buttons | bits & buttons;
            (buttons, bits) = (buttons & (before ^ displaced), displaced);
        }
    }

    /// The controls for the next frame.
    pub fn take(&mut self) -> Reading {
        let next = self.waiting.pop_front().unwrap_or(self.signed);
        let newest = self.waiting.back().unwrap_or(&next);
        self.signed =
            Reading { bits: next.bits & self.buttons | newest.bits & !self.buttons, ..next };
        self.taken = newest.at;
        if self.waiting.is_empty() {
            self.room = 0;
        }
        self.signed
    }

    /// Nothing pressed, as of the newest reading.
    pub fn idle(&self) -> Reading {
        Reading { bits: 0, ..*self.waiting.back().unwrap_or(&self.signed) }
    }

    /// Keeps only the newest reading, while the controls don't count.
    pub fn forget_presses(&mut self) {
        self.waiting.drain(..self.waiting.len().saturating_sub(1));
    }
}

#[cfg(test)]
mod tests;
