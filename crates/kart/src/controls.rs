//! What a player does in one frame.

use skidline_sync::Input;

/// The button, and a stick for the races whose [rules](crate::Rules::stick_bits) have one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Controls {
    /// Whether the button is down.
    pub button: bool,
    /// Its lowest bits are the buttons of any [guests](crate::Pick::guests). In a race with a stick it stands for another
    /// game's analog one: it steers nothing, but the race's dice depend on it.
    pub stick: u32,
}

impl Controls {
    /// The same with the button of the seat's own `player`, who is 0, or of its guest of that number, down or up.
    pub fn with(self, player: u8, is_down: bool) -> Controls {
        Controls::from_bits(self.to_bits() & !(1 << player) | u64::from(is_down) << player)
    }

    /// Whether that player's is down.
    pub fn is_down(self, player: u8) -> bool {
        self.to_bits() >> player & 1 == 1
    }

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
