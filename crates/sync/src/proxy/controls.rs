//! The player's controls, from when the game reads them until they are signed.

use std::collections::{BTreeMap, VecDeque};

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
    /// For each button, the presses that the queue had no room for. They are signed as taps, once it is at rest.
    owed: BTreeMap<u64, u32>,
}

impl Controls {
    pub fn new(buttons: u64) -> Controls {
        Controls {
            buttons,
            signed: Reading::default(),
            waiting: VecDeque::new(),
            taken: Time(0),
            room: 0,
            owed: BTreeMap::new(),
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
                let busy = self.busy();
                self.owe(flicked & busy);
                self.move_up(flicked & !busy, last.bits);
            }
        }
        self.waiting.push_back(reading);
    }

    /// Has these `buttons` end the queue as they are in `bits`. Each one's changes move up a frame, as far back as one in
    /// which it had none.
    fn move_up(&mut self, mut buttons: u64, mut bits: u64) {
        for at in (0..self.waiting.len()).rev() {
            let before = at.checked_sub(1).map_or(self.signed, |it| self.waiting[it]).bits;
            let displaced = self.waiting[at].bits;
            self.waiting[at].bits = displaced & !buttons | bits & buttons;
            (buttons, bits) = (buttons & (before ^ displaced), displaced);
        }
    }

    /// The buttons that change in every frame of the queue.
    fn busy(&self) -> u64 {
        let before = std::iter::once(&self.signed).chain(&self.waiting);
        before
            .zip(&self.waiting)
            .fold(self.buttons, |all, (one, next)| all & (one.bits ^ next.bits))
    }

    fn owe(&mut self, buttons: u64) {
        let each = (0..u64::BITS).map(|bit| buttons & 1 << bit).filter(|&it| it != 0);
        each.for_each(|button| *self.owed.entry(button).or_default() += 1);
    }

    /// Takes one press off what each of these `buttons` is owed, and gives those that were owed any.
    fn pay(&mut self, buttons: u64) -> u64 {
        let mut paid = 0;
        self.owed.retain(|&button, presses| {
            paid |= button & buttons;
            *presses -= u32::from(button & buttons != 0);
            *presses > 0
        });
        paid
    }

    /// The controls for the next frame.
    pub fn take(&mut self) -> Reading {
        let mut next = self.waiting.pop_front().unwrap_or(self.signed);
        // A tap needs the button up before and after, and must put off no newer change of it.
        let down = self.waiting.iter().fold(self.signed.bits | next.bits, |all, it| all | it.bits);
        let taps = self.pay(!down);
        if taps != 0 && self.waiting.is_empty() {
            self.waiting.push_back(next);
        }
        next.bits |= taps;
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
        self.owed.clear();
    }
}

#[cfg(test)]
mod tests;
