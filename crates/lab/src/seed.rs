//! Seeds. Each use of chance has its own named stream, so that one use never disturbs another.

use rand::{RngExt, SeedableRng};

/// The generator behind every draw. Its output is the same on all machines.
pub type Dice = rand_xoshiro::Xoshiro256PlusPlus;

/// The root of some randomness.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Seed(pub u64);

impl Seed {
    /// The seed of race `index` in a run with this seed.
    ///
    /// Race 0 has the run's own, so any race can be run again alone by giving its seed to a new run.
    pub fn of_race(self, index: usize) -> Seed {
        const STRIDE: u64 = 0x9e37_79b9_7f4a_7c15;
        // Kept to 63 bits so that it can be written down wherever integers are signed.
        Seed(self.0.wrapping_add(STRIDE.wrapping_mul(index as u64)) & (u64::MAX >> 1))
    }

    /// Bytes for the `index`th use of `purpose`.
    pub fn bytes<const N: usize>(self, purpose: &str, index: usize) -> [u8; N] {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&self.0.to_le_bytes()).update(&(index as u64).to_le_bytes());
        let mut bytes = [0; N];
        hasher.update(purpose.as_bytes()).finalize_xof().fill(&mut bytes);
        bytes
    }

    /// An unrelated seed for the `index`th use of `purpose`.
    pub fn derive(self, purpose: &str, index: usize) -> Seed {
        Seed(u64::from_le_bytes(self.bytes(purpose, index)))
    }

    /// A generator for the `index`th use of `purpose`.
    pub fn dice(self, purpose: &str, index: usize) -> Dice {
        Dice::from_seed(self.bytes(purpose, index))
    }
}

/// An exponential draw with this mean, rounded up.
pub(crate) fn exponential(dice: &mut Dice, mean: f64) -> u64 {
    (-mean * (1.0 - dice.random::<f64>()).ln()) as u64 + 1
}
