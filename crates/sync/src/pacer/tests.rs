//! Ways in for the tests of a whole node.

use super::*;

impl Pacer {
    pub fn clock_mut(&mut self) -> &mut Clock {
        &mut self.clock
    }

    /// Lets `span` pass without counting as a pause.
    pub fn allow(&mut self, span: Duration) {
        self.stopwatch.expect(self.now() + span);
    }

    /// Makes it seem to have begun so much sooner.
    pub fn age(&mut self, span: Duration) {
        self.created = self.created - span;
    }

    pub fn skip_beat(&mut self) {
        self.beat = self.beat.next();
    }
}
