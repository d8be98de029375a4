//! The bolster: what lies on the cushion while the node takes two beats at a time.
//!
//! It is a frame, for what comes while the node sleeps and for the longer gap that a lost datagram leaves.

use crate::base::time::FRAME;

const ONE_FRAME: i64 = FRAME.as_micros() as i64;
/// The most that it changes in a beat. The machine needs relief soon, and no refresh is missed for this.
const EASE: i64 = 1_000;

#[derive(Debug, Default)]
pub struct Bolster {
    pub is_wanted: bool,
    /// Together with the cushion, in microseconds.
    total: Option<i64>,
}

impl Bolster {
    /// Takes a beat's `cushion`, and gives how far the screen is behind. If that is in `whole` frames, one wake-up does for
    /// the screen and the node.
    pub fn ease(&mut self, cushion: i64, whole: bool) -> i64 {
        let padded = cushion + ONE_FRAME;
        let wanted = match (self.is_wanted, whole) {
            (false, _) => cushion,
            (true, false) => padded,
            (true, true) => (padded + ONE_FRAME - 1).div_euclid(ONE_FRAME) * ONE_FRAME,
        };
        let total = self.total.unwrap_or(cushion);
        let total = total + (wanted - total).clamp(-EASE, EASE);
        // A long stall's cushion goes at once, and a screen that stayed so far behind would keep its seat out.
        let total = total.clamp(cushion, cushion + 2 * ONE_FRAME);
        self.total = (total > cushion).then_some(total);
        total
    }
}
