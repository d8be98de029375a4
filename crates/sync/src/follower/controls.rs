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
mod tests {
    use super::*;

    /// What is signed when each group of readings comes before one frame. The low digit has the buttons.
    fn signed<const N: usize>(groups: [&[u64]; N]) -> [u64; N] {
        let mut controls = Controls::new(0xf);
        groups.map(|group| {
            group.iter().for_each(|&bits| controls.read(Reading { bits, ..Reading::default() }));
            controls.take().bits
        })
    }

    #[test]
    fn a_tap_between_two_frames_gets_one_while_the_stick_goes_on_moving() {
        assert_eq!(signed([&[0x10, 0x21, 0x30], &[0x40, 0x50], &[]]), [0x31, 0x50, 0x50]);
    }

    #[test]
    fn every_tap_in_a_stall_gets_a_frame_and_so_does_every_gap() {
        assert_eq!(signed([&[1, 0, 1, 1, 0, 2, 0], &[], &[], &[], &[]]), [1, 0, 1, 2, 0]);
    }

    #[test]
    fn a_release_or_a_second_button_is_not_held_over() {
        assert_eq!(signed([&[1], &[1, 0], &[1, 3]]), [1, 0, 3]);
    }

    #[test]
    fn the_queue_is_bounded_and_ends_with_the_newest_reading() {
        let mut controls = Controls::new(1);
        (0..1000).for_each(|n| controls.read(Reading { bits: n % 2, ..Reading::default() }));
        assert_eq!((controls.waiting.len(), controls.waiting[LONGEST - 1].bits), (LONGEST, 1));
        controls.forget_presses();
        assert_eq!([controls.take().bits, controls.take().bits], [1, 1]);
    }
}
