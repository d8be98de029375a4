//! A way in for the tests of a whole node.

use super::*;

impl SimulationProxy {
    /// The notices that have yet to be sent.
    pub fn notices(&self) -> impl Iterator<Item = &Event<u64>> {
        self.cues
            .items
            .iter()
            .filter_map(|cue| if let Cue::Notice(it) = cue { Some(it) } else { None })
    }
}
