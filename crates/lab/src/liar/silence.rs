//! `withhold` and `lag_switch`: saying nothing, or saying it late.

use std::time::Duration;

use skidline_sync::Seats;

use super::{Cheat, Letter, Turn};
use crate::scenario::Fault;

pub(super) struct Withhold;

impl Cheat for Withhold {
    fn rewrite(&mut self, turn: &mut Turn, letter: &mut Letter) {
        if turn.victims.contains(letter.to) {
            turn.attempt();
            *letter = Letter::new(letter.to, Vec::new());
        }
    }
}

pub(super) struct LagSwitch {
    hold: Duration,
    /// Everyone, unless the fault names its victims.
    aimed_at: Seats,
}

impl LagSwitch {
    pub fn new(fault: &Fault) -> LagSwitch {
        let aimed_at = if fault.others.is_some() { fault.others() } else { Seats::ALL };
        LagSwitch { hold: fault.span(), aimed_at }
    }
}

impl Cheat for LagSwitch {
    fn rewrite(&mut self, turn: &mut Turn, letter: &mut Letter) {
        let into_second = Duration::new(0, turn.on_for.unwrap_or_default().subsec_nanos());
        if into_second < self.hold && self.aimed_at.contains(letter.to) {
            turn.attempt();
            letter.hold_until = letter.hold_until.max(Some(turn.now + (self.hold - into_second)));
        }
    }
}
