//! The state of a race.

use std::cmp::Reverse;

use skidline_sync::{Frame, Seat, Seats};

use crate::dice::Dice;
use crate::{Kart, METRE, Slot};

/// Everything that changes during a race.
#[derive(Debug, PartialEq, Eq)]
pub struct Race {
    pub(crate) frame: Frame,
    /// Stirred with every input and position, so no difference between two races ever heals.
    pub(crate) dice: Dice,
    pub(crate) karts: Vec<Kart>,
    pub(crate) ballast: Vec<u8>,
}

// The derived `clone_from` would allocate, and a session calls it every frame.
impl Clone for Race {
    fn clone(&self) -> Race {
        Race { karts: self.karts.clone(), ballast: self.ballast.clone(), ..*self }
    }

    fn clone_from(&mut self, source: &Race) {
        let Race { frame, dice, karts, ballast } = source;
        (self.frame, self.dice) = (*frame, *dice);
        self.karts.clone_from(karts);
        self.ballast.clone_from(ballast);
    }
}

impl Race {
    /// The last frame simulated.
    pub fn frame(&self) -> Frame {
        self.frame
    }

    /// The karts, by their [slots](Slot).
    pub fn karts(&self) -> &[Kart] {
        &self.karts
    }

    /// Every kart as things stand, leader first.
    pub fn standings(&self) -> Vec<Slot> {
        let mut seats: Vec<Seat> = Seats::first(self.karts.len()).iter().collect();
        seats.sort_by_key(|&seat| self.merit(seat));
        seats
    }

    /// The seats that nothing parts from the one before them in these `standings`.
    pub(crate) fn tied(&self, standings: &[Seat]) -> Seats {
        let level = standings.windows(2).filter(|pair| self.merit(pair[0]) == self.merit(pair[1]));
        level.map(|pair| pair[1]).collect()
    }

    fn merit(&self, seat: Seat) -> impl Ord + use<> {
        let kart = &self.karts[seat.index()];
        (kart.finished.unwrap_or(Frame::NEVER), Reverse(kart.distance))
    }

    /// Reads the payload of a result: for each slot, the frame in which it crossed the line, if it did.
    pub fn times(payload: &[u8]) -> Vec<Option<Frame>> {
        let frames = payload.as_chunks().0.iter().map(|&bytes| i32::from_le_bytes(bytes));
        frames.map(|frame| (frame >= 0).then_some(Frame(frame))).collect()
    }

    /// Where the kart in `slot` stands, from 1, if it is in this race.
    pub fn place(&self, slot: Slot) -> Option<usize> {
        self.standings().iter().position(|&other| other == slot).map(|index| index + 1)
    }

    /// Becomes a picture of the race between two frames, `share` 256ths of the way to `next`.
    pub fn blend(&mut self, previous: &Race, next: &Race, share: u16) {
        self.frame = next.frame;
        self.karts.clone_from(&next.karts);
        let mix = |from: i64, to: i64| from + (to - from) * i64::from(share) / 256;
        for (kart, was) in self.karts.iter_mut().zip(&previous.karts) {
            (kart.distance, kart.offset) =
                (mix(was.distance, kart.distance), mix(was.offset, kart.offset));
            (kart.speed, kart.slide) = (mix(was.speed, kart.speed), mix(was.slide, kart.slide));
        }
    }

    /// A glitch: flips a bit, chosen by `n`, of one kart's distance. It moves by up to 3 m.
    pub fn flip_bit(&mut self, n: u64) {
        let seats = self.karts.len() as u64;
        self.karts[(n % seats) as usize].distance ^= 1 << (n / seats % 16);
    }

    /// Wrong physics, if called after every step: the first kart gains a millimetre.
    pub fn nudge(&mut self) {
        self.karts[0].distance += METRE / 1000;
    }
}
