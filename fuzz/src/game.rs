//! The cheapest game whose state depends on every input, and whose snapshot has several pieces.

use skidline_sync::{Frame, Game, Seat};

pub const SAVED_BYTES: usize = 1100;

pub struct Stir {
    pub seats: usize,
    pub last: Frame,
}

impl Game for Stir {
    /// The last frame simulated, and all inputs stirred together.
    type State = (Frame, u64);
    type Input = u64;

    fn start(&mut self) -> Self::State {
        (Frame::START, 0)
    }

    fn step(&mut self, state: &mut Self::State, frame: Frame, inputs: &[Option<u64>]) {
        assert_eq!(frame, state.0 + 1);
        let stir = |sum: u64, input: &Option<u64>| sum.wrapping_mul(31) ^ input.unwrap_or(7);
        *state = (frame, inputs.iter().fold(state.1, stir));
    }

    fn save(&self, state: &Self::State, out: &mut Vec<u8>) {
        out.extend(state.0.0.to_le_bytes().into_iter().chain(state.1.to_le_bytes()));
        out.resize(SAVED_BYTES, 0);
    }

    fn load(&self, bytes: &[u8]) -> Option<Self::State> {
        let (frame, rest) = bytes.split_first_chunk()?;
        let state = (Frame(i32::from_le_bytes(*frame)), u64::from_le_bytes(*rest.first_chunk()?));
        let mut saved = Vec::new();
        self.save(&state, &mut saved);
        assert_eq!(saved, bytes, "it was given a snapshot that no game saved");
        Some(state)
    }

    fn ranking(&self, state: &Self::State) -> Option<Vec<Seat>> {
        (state.0 >= self.last).then(|| (0..self.seats).filter_map(Seat::new).collect())
    }
}
