//! Keeping a wrong state until the certified one of the same frame is here to go with it.

use std::sync::Arc;

use crate::protocol::snapshot::Snapshot;
use crate::{Divergence, Frame};

#[derive(Debug, Default)]
pub struct DivergenceReport {
    wrong: Option<Arc<Snapshot>>,
    last: Option<Divergence>,
}

impl DivergenceReport {
    /// The frame whose certified state it is waiting for.
    pub fn awaits(&self) -> Option<Frame> {
        self.wrong.as_ref().map(|wrong| wrong.checkpoint.frame)
    }

    pub fn last(&self) -> Option<&Divergence> {
        self.last.as_ref()
    }

    pub(super) fn keep(&mut self, own: Arc<Snapshot>) -> Option<Divergence> {
        if self.awaits() >= Some(own.checkpoint.frame) {
            return None;
        }
        let displaced = self.close(None);
        self.wrong = Some(own);
        displaced
    }

    pub(super) fn close(&mut self, right: Option<&Snapshot>) -> Option<Divergence> {
        let wrong = self.wrong.take()?;
        // Other inputs can lead to the same state, which leaves nothing to compare.
        if right.is_some_and(|right| right.checkpoint.state == wrong.checkpoint.state) {
            return None;
        }
        let (own, certified) = (wrong.saved().into(), right.map(|right| right.saved().into()));
        self.last = Some(Divergence { frame: wrong.checkpoint.frame, own, certified });
        self.last.clone()
    }
}
