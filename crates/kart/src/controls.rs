//! What a player does in one frame.

use skidline_sync::Input;

/// The button, and a stick for the races whose [rules](crate::Rules::stick_bits) have one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Controls {
    /// Whether the button is down.
    pub button: bool,
    /// It stands for another game's analog stick: it steers nothing, but the race's dice depend on it.
    pub stick: u32,
}

impl Controls {
    /// The part of the stick that a race with `bits` of them reads.
    pub(crate) fn stick_within(self, bits: u32) -> u32 {
        self.stick & u32::MAX.unbounded_shr(u32::BITS.saturating_sub(bits))
    }
}

impl From<bool> for Controls {
    fn from(button: bool) -> Controls {
        Controls { button, stick: 0 }
    }
}

/// The button is the lowest bit, and the stick is above it.
impl Input for Controls {
    const BUTTONS: u64 = 1;

    fn to_bits(self) -> u64 {
        u64::from(self.stick) << 1 | u64::from(self.button)
    }

    fn from_bits(bits: u64) -> Controls {
        Controls { button: bits & 1 == 1, stick: (bits >> 1) as u32 }
    }
}
