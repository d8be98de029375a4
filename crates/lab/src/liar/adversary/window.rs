//! When a rule is in force.

use skidline_sync::Time;

use super::{Turn, millis};
use crate::scenario::Rule;

/// When it last opened.
#[derive(Default)]
pub(super) struct Window(Option<Time>);

impl Window {
    pub fn is_open(&self, rule: &Rule, now: Time) -> bool {
        self.0.is_some_and(|opened| rule.for_ms.is_none_or(|ms| now - opened < millis(ms)))
    }

    /// Opens it if it is due, and says whether it was.
    pub fn try_open(&mut self, rule: &Rule, turn: &Turn) -> bool {
        let due = match self.0 {
            None => turn.on_for >= Some(millis(rule.from_ms)),
            Some(opened) => rule.every_ms.is_some_and(|ms| turn.now - opened >= millis(ms)),
        };
        if due {
            self.0 = Some(turn.now);
        }
        due
    }
}
